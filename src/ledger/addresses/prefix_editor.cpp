#include "ledger/addresses/prefix_editor.h"

#include <algorithm>

#include "alliance/state_limits.h"
#include "base/error.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/departures.h"
#include "ledger/addresses/imports.h"
#include "ledger/addresses/nesting.h"
#include "ledger/addresses/ownership.h"
#include "ledger/addresses/transfer_restrictions.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

void require_listed(const PrefixList& list, const PrefixList& prefixes,
                    const std::string& list_name) {
  const PrefixList missing = prefixes.subtract_elements(list);
  if (!missing.empty())
    throw InputError("{} is not among the {}", to_string(*missing.begin()), list_name);
}

void validate_delegated(const AllianceState& state, const Delegation& delegation,
                        const PrefixList& prefixes, bool is_initial) {
  for (const Prefix& prefix : prefixes) {
    if (!is_assignable(delegation, prefix)) {
      throw InputError(
          "prefix {} is not delegated to alliance {}, or its delegation is not yet settled",
          to_string(prefix), state.name);
    }
  }
  // Routing tables have prefixes that other networks' more-specific ones cover completely. They
  // are accepted in a new alliance's initial table, and beside a prefix that has an effect.
  const RangeSet ranges(prefixes);
  if (!is_initial &&
      (ranges & state.protected_ranges) - delegation.ranges - delegation.pending == ranges) {
    throw InputError("every address of prefix {} belongs to another alliance",
                     to_string(*prefixes.begin()));
  }
}

/// The parent may already have moved the addresses, and would discard the change.
void refuse_departing_ranges(const AllianceState& state, const RangeSet& ranges) {
  const RangeSet departing = state.delegation ? ranges & state.delegation->departing : RangeSet();
  if (departing.empty()) return;
  throw InputError(
      "{} is moving out of alliance {}; repeat the command when that transfer has ended or is "
      "cancelled",
      describe_ranges(departing), state.name);
}

void check_exclusion_count(const AllianceState& next) {
  check_limit(collect_exclusions(next).get_range_count(), kMaxReportedExclusionCount,
              "excluded ranges");
}

void add_unchecked_exclusions(Participant& member, const PrefixList& prefixes) {
  if (const PrefixList uncovered = select_uncovered(member, prefixes); !uncovered.empty())
    throw InputError("{} is not inside a prefix of {}", to_string(*uncovered.begin()), member.name);
  member.exclusions = member.exclusions.add_elements(prefixes);
}

void add_exclusions(const AllianceState& next, Participant& member, const PrefixList& prefixes) {
  add_unchecked_exclusions(member, prefixes);
  check_exclusion_count(next);
}

void remove_exclusions(const AllianceState& next, Participant& member, const PrefixList& prefixes) {
  // A transfer carries the excluded addresses, so it merges adjacent and nested exclusions.
  PrefixList parts;
  if (tracks_holders(next)) {
    parts = prefixes.subtract_elements(member.exclusions);
    parts = parts.subtract_elements(
        (RangeSet(parts) - RangeSet(member.exclusions)).select_overlapping(parts));
  }
  require_listed(member.exclusions, prefixes.subtract_elements(parts),
                 "exclusions of " + member.name);
  member.exclusions =
      subtract_ranges(member.exclusions.subtract_elements(prefixes), RangeSet(parts));
}

void remove_prefixes(const AllianceState& previous, AllianceState& next, Participant& member,
                     const PrefixList& prefixes) {
  require_listed(member.prefixes, prefixes.subtract_elements(member.incoming_prefixes),
                 "prefixes of " + member.name);
  const PrefixList exclusions = member.exclusions;
  withdraw_prefixes(next, member, prefixes);
  // A later change of the same request may cover them again.
  if (next.active_version >= kProtocolVersion4) member.exclusions = exclusions;
  const RangeSet in_transition =
      RangeSet(prefixes) & merge_field(next.transitions, &Transition::ranges);
  cancel_trial_start(next, find_claim(previous, member.id, in_transition) -
                               find_claim(next, member.id, in_transition));
}

/// Withdraws `prefixes` so that their traffic continues natively.
void prune_prefixes(const AllianceState& previous, AllianceState& next, Participant& participant,
                    const PrefixList& prefixes) {
  // The members below a child alliance have drained their own prefixes (see disconnection.h).
  if (participant.kind != ParticipantKind::kMember) {
    participant.native_prefixes = participant.native_prefixes.add_elements(prefixes);
    return remove_prefixes(previous, next, participant, prefixes);
  }
  require_listed(participant.prefixes, prefixes, "prefixes of " + participant.name);
  const RangeSet lost =
      find_lost_ranges(next, participant.id, prefixes.add_elements(participant.draining_prefixes));
  const PrefixList draining = lost.select_overlapping(prefixes);
  validate_backlog(previous, draining.size());
  refuse_departing_ranges(next, lost);
  record_exclusion_origin(participant, lost, /*is_import=*/true);
  add_exclusions(next, participant,
                 PrefixList((lost - RangeSet(participant.exclusions)).to_prefixes()));
  participant.draining_prefixes = participant.draining_prefixes.add_elements(draining);
  // The others lie in a prefix that stays.
  remove_prefixes(previous, next, participant, prefixes.subtract_elements(draining));
}

/// Only the alliance of a holder knows the members that are nested in its prefix.
void request_share_check(AllianceState& next, Participant& sender, const PrefixList& prefixes,
                         const RangeSet& sharable) {
  sender.shared_prefixes = sender.shared_prefixes.add_elements(prefixes);
  sender.unchecked_shares = sender.unchecked_shares | (sharable - sender.shared);
  sender.nested_shares =
      (sender.nested_shares - select_unnamed_ranges(sender.nested_shares, prefixes, sharable)) |
      (RangeSet(prefixes) - sharable);
  for (Participant& child : next.participants) {
    if (child.kind != ParticipantKind::kAlliance) continue;
    RangeSet ranges = sharable & get_held_ranges(child);
    if (!ranges.empty()) child.share_check_revision = next.version.revision;
    // For excluded addresses, no change of `sendable` waits until the sender has its right.
    if (child.id == sender.id) ranges = sharable;
    start_transition(next, {.ranges = std::move(ranges), .participant = child.id});
  }
}

/// The parent may already have moved an outgoing prefix, and would not wait for a new sender.
void refuse_outgoing_share(const AllianceState& state, const RangeSet& ranges) {
  if (!state.delegation || !has_holder_tracking_parent(state)) return;
  const Delegation& delegation = *state.delegation;
  const RangeSet departed =
      (ranges & delegation.receivable) - delegation.ranges - delegation.incoming;
  const RangeSet departing = ((ranges & delegation.outgoing) | departed) - delegation.shared;
  if (departing.empty()) return;
  throw InputError(
      "{} is being transferred out of alliance {}; share it with this alliance in the parent first",
      describe_ranges(departing), state.name);
}

void share_prefixes(AllianceState& next, Participant& sender, const PrefixList& prefixes) {
  const RangeSet ranges(prefixes);
  RangeSet sharable = find_owned_ranges(next, ranges);
  if (next.delegation) sharable = sharable | (next.delegation->sendable & ranges);
  if (tracks_holders(next)) {
    sharable = find_sharable_ranges(next, prefixes);
    refuse_outgoing_share(next, sharable - sender.shared);
    request_share_check(next, sender, prefixes, sharable);
  }
  for (const Prefix& prefix : prefixes) {
    if (sharable.overlaps(RangeSet(prefix))) continue;
    throw InputError("no participant of alliance {} owns {}{}", next.name, to_string(prefix),
                     next.delegation ? "; share it with this alliance in the parent first" : "");
  }
  sender.shared = sender.shared | sharable;
  check_limit(merge_field(next.participants, &Participant::shared).get_range_count(),
              kMaxRequestedRangeCount, "shared ranges");
}

void unshare_prefixes(Participant& sender, const PrefixList& prefixes) {
  for (const Prefix& prefix : prefixes) {
    if (!sender.shared.overlaps(RangeSet(prefix)))
      throw InputError("{} is not shared with {}", to_string(prefix), sender.name);
  }
  sender.shared = sender.shared - RangeSet(prefixes);
}

/// Returns those `prefixes` whose transfer would bring addresses to `receiver`.
PrefixList select_transferable_prefixes(const AllianceState& next, const Participant& receiver,
                                        const PrefixList& prefixes) {
  const RangeSet ranges = predict_claim(next, prefixes);
  for (const Participant& other : next.participants) {
    if (other.id == receiver.id) continue;
    const RangeSet contested = ranges & predict_claim(next, other.incoming_prefixes);
    if (contested.empty()) continue;
    throw InputError("{} is being transferred to {}; `prefix remove` cancels that",
                     describe_ranges(contested), other.name);
  }
  RangeSet available = find_owned_ranges(next, ranges) - collect_draining_ranges(next);
  if (next.delegation) available = available | (next.delegation->receivable & ranges);
  const PrefixList unavailable = prefixes.subtract_elements(available.select_overlapping(prefixes));
  if (unavailable.empty()) return (available - receiver.owned).select_overlapping(prefixes);
  const Prefix& prefix = *unavailable.begin();
  throw InputError("no participant of alliance {} owns {}; {}", next.name, to_string(prefix),
                   next.delegation && !next.delegation->ranges.overlaps(RangeSet(prefix))
                       ? "transfer it to this alliance in the parent first"
                       : "use `prefix add`");
}

void transfer_prefixes(AllianceState& next, Participant& receiver, const PrefixList& prefixes,
                       bool prepares_only) {
  const PrefixList incoming = select_transferable_prefixes(next, receiver, prefixes);
  receiver.incoming_prefixes = receiver.incoming_prefixes.add_elements(incoming);
  check_limit(receiver.incoming_prefixes.size(), kMaxRequestedRangeCount, "incoming prefixes");
  const RangeSet ranges = predict_claim(next, incoming);
  // No right changes for excluded addresses, but a child may report them as another member's.
  for (const Participant& holder : next.participants) {
    start_transition(next, {.ranges = ranges & holder.withheld, .participant = holder.id});
    if (tracks_holders(next) && holder.kind == ParticipantKind::kAlliance &&
        holder.id != receiver.id) {
      start_transition(next, {.ranges = (ranges & holder.owned) - receiver.receivable,
                              .participant = holder.id,
                              .action = AddressAction::kCheckTransfer});
    }
  }
  if (receiver.kind != ParticipantKind::kMember) return;

  validate_enforceable(next, receiver, (ranges & next.protected_ranges) - next.stages.unenforced);
  // The non-members inside the prefixes are still there after the transfer.
  RangeSet excluded = ranges - next.protected_ranges;
  if (tracks_holders(next)) excluded = excluded - find_held_ranges(next, excluded);
  if (next.delegation && has_holder_tracking_parent(next))
    excluded = excluded & next.delegation->incoming;
  add_exclusions(next, receiver, PrefixList(excluded.to_prefixes()));
  if (prepares_only) return;
  start_transition(next, {.end = TransitionEnd::kRouterStart,
                          .ranges = RangeSet(incoming),
                          .participant = receiver.id,
                          .action = AddressAction::kAcceptTransfer});
}

/// Returns the part of `ranges` that a receiver outside the alliance may use.
RangeSet select_offered_ranges(const AllianceState& state, const RangeSet& ranges) {
  const RangeSet outgoing = state.delegation ? ranges & state.delegation->outgoing : RangeSet();
  if (outgoing.empty()) return {};
  const TransferRestrictions restrictions = collect_transfer_restrictions(state);
  const RangeSet nested = RangeSet(restrictions.nested_prefixes) -
                          (restrictions.nested_blocked - restrictions.nested_shared);
  return outgoing - (restrictions.blocked - restrictions.shared - nested);
}

RangeSet select_addresses(const AllianceState& state, const Participant* participant,
                          const std::vector<Prefix>& prefixes) {
  RangeSet held = state.delegation ? state.delegation->ranges : state.protected_ranges;
  if (participant != nullptr) held = participant->owned | participant->pending;
  const std::string holder = participant != nullptr ? participant->name : "alliance " + state.name;
  for (const Prefix& prefix : prefixes) {
    if (!held.overlaps(RangeSet(prefix)))
      throw InputError("{} owns no address of {}", holder, to_string(prefix));
  }
  // An excluded address returns to the stage that its holder has then.
  RangeSet excluded = merge_field(state.participants, &Participant::withheld);
  if (state.delegation) excluded = excluded | state.delegation->withheld;
  if (participant != nullptr) excluded = participant->withheld;
  if (!prefixes.empty()) return (held | excluded) & RangeSet(prefixes);
  if (participant == nullptr) throw InputError("the request names no participant and no prefix");
  if (held.empty()) throw InputError("{} owns no address", holder);
  return held | excluded;
}

}  // namespace

PrefixList sort_prefixes(std::vector<Prefix> prefixes) {
  std::ranges::sort(prefixes);
  prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
  return PrefixList(prefixes);
}

RangeSet find_sharable_ranges(const AllianceState& state, const PrefixList& prefixes) {
  const RangeSet ranges(prefixes);
  const RangeSet external = find_external_rights(state, ranges);
  // A prefix with another alliance's addresses is no aggregate of the participants nested in it.
  const PrefixList local = prefixes.subtract_elements(external.select_overlapping(prefixes))
                               .subtract_elements(select_foreign_prefixes(state, prefixes));
  const RangeSet named = resolve_nesting(state, prefixes, ranges).named;
  RangeSet sharable = named | resolve_nesting(state, local, ranges).aggregated;
  if (!state.delegation || external.empty()) return sharable;
  const Delegation& delegation = *state.delegation;
  RangeSet unnamed = select_unnamed_ranges(delegation.nested_shares & external, prefixes, external);
  for (const Participant& holder : state.participants) {
    if (named.empty()) break;
    RangeSet held = named & get_held_ranges(holder);
    // A child's block can also cover the prefix of another alliance that was shared above.
    if (holder.kind != ParticipantKind::kMember) held = held - delegation.nested_shares;
    unnamed = unnamed | select_unnamed_ranges(external, prefixes, held);
  }
  if (has_holder_tracking_parent(state)) {
    // The parent has shared only other prefixes inside such a prefix.
    const RangeSet unshared = (ranges & state.protected_ranges) - delegation.ranges -
                              delegation.withheld - external - delegation.nested_shares;
    const PrefixList covering = unshared.select_overlapping(prefixes);
    unnamed = unnamed | (RangeSet(covering) - RangeSet(prefixes.subtract_elements(covering)) -
                         delegation.incoming);
  }
  return sharable | (external - unnamed);
}

void add_prefixes(const AllianceState& previous, const AllianceState& next,
                  Participant& participant, const std::vector<Prefix>& prefixes) {
  const PrefixList added = sort_prefixes(prefixes).subtract_elements(participant.prefixes);
  if (next.delegation && !added.empty())
    validate_delegated(next, *next.delegation, added, previous.version.revision == 0);
  if (next.delegation && !next.delegation->departing.empty())
    refuse_departing_ranges(next, predict_claim(next, added));
  participant.prefixes = participant.prefixes.add_elements(added);
  if (!participant.draining_prefixes.empty()) {
    participant.draining_prefixes =
        participant.draining_prefixes.subtract_elements(sort_prefixes(prefixes));
  }
  participant.incoming_prefixes = participant.incoming_prefixes.subtract_elements(added);
  participant.accepted = participant.accepted & RangeSet(participant.incoming_prefixes);
}

void update_prefixes(const AllianceState& previous, AllianceState& next, Participant& participant,
                     const UpdatePrefixes& change) {
  if (change.action == PrefixAction::kAdd || change.action >= PrefixAction::kPrepareTransfer)
    refuse_leaving_member(participant);
  if (change.action != PrefixAction::kRemove && change.action != PrefixAction::kUnshare)
    validate_backlog(previous, change.prefixes.size());
  if (change.action == PrefixAction::kAdd)
    return add_prefixes(previous, next, participant, change.prefixes);
  const PrefixList prefixes = sort_prefixes(change.prefixes);
  if (change.action == PrefixAction::kPassNatively && records_imports(next)) {
    participant.native_prefixes =
        participant.native_prefixes.add_elements(prefixes.subtract_elements(participant.prefixes));
    return;
  }
  if (change.action == PrefixAction::kExclude || change.action == PrefixAction::kInclude)
    refuse_departing_ranges(next, RangeSet(prefixes) & get_held_ranges(participant));
  switch (change.action) {
    case PrefixAction::kRemove: {
      if (change.is_import) return prune_prefixes(previous, next, participant, prefixes);
      const PrefixList native = select_common(prefixes, participant.native_prefixes);
      participant.native_prefixes = participant.native_prefixes.subtract_elements(native);
      return remove_prefixes(
          previous, next, participant,
          prefixes.subtract_elements(native.subtract_elements(participant.incoming_prefixes)));
    }
    case PrefixAction::kExclude:
      record_exclusion_origin(participant, RangeSet(prefixes), change.is_import);
      if (change.is_import) return add_unchecked_exclusions(participant, prefixes);
      return add_exclusions(next, participant, prefixes);
    case PrefixAction::kInclude:
      // The addresses return to their target stage, which only the root knows.
      refuse_passing_ranges(next, participant, RangeSet(prefixes));
      if (!change.is_import) return remove_exclusions(next, participant, prefixes);
      participant.exclusions = subtract_ranges(
          participant.exclusions, RangeSet(prefixes) & participant.imported_exclusions);
      return;
    case PrefixAction::kShare:
      return share_prefixes(next, participant, prefixes);
    case PrefixAction::kUnshare:
      return unshare_prefixes(participant, prefixes);
    case PrefixAction::kPrepareTransfer:
    case PrefixAction::kTransfer:
      return transfer_prefixes(next, participant, prefixes,
                               change.action == PrefixAction::kPrepareTransfer);
    default:
      throw InputError("unknown prefix action {}", static_cast<int>(change.action));
  }
}

void check_imported_exclusions(const AllianceState& next, const std::vector<Change>& changes) {
  const auto imports_exclusions = [](const Change& change) {
    const auto* update = std::get_if<UpdatePrefixes>(&change);
    return update != nullptr && update->is_import && update->action == PrefixAction::kExclude;
  };
  if (std::ranges::any_of(changes, imports_exclusions)) check_exclusion_count(next);
}

void remove_uncovered_exclusions(const AllianceState& previous, AllianceState& next) {
  if (next.active_version < kProtocolVersion4) return;
  for (Participant& member : next.participants) {
    const Participant* before =
        member.exclusions.empty() ? nullptr : previous.find_participant(member.id);
    if (before == nullptr || (before->prefixes == member.prefixes &&
                              before->incoming_prefixes == member.incoming_prefixes))
      continue;
    trim_exclusions(member);
  }
}

void release_prefix(AllianceState& next, const Prefix& prefix) {
  const RangeSet released = next.orphaned & RangeSet(prefix);
  if (released.empty()) {
    throw InputError("{} has no withdrawn address in alliance {}; remove the prefix there first",
                     to_string(prefix), next.name);
  }
  const auto covers_prefix = [&](const Participant& participant) {
    return RangeSet(participant.prefixes).contains(prefix);
  };
  if (next.delegation && std::ranges::none_of(next.participants, covers_prefix)) {
    throw InputError("no prefix in alliance {} covers {}, and only the root can stop protecting it",
                     next.name, to_string(prefix));
  }
  next.orphaned = next.orphaned - released;

  // An enforced participant must not get a part that is open to spoofing.
  const bool uses_holders = tracks_holders(next);
  const StageMap stages = uses_holders ? compute_detached_target(next) : next.stages;
  RangeSet unenforced = released & stages.unenforced;
  if (uses_holders) unenforced = unenforced | (released - next.protected_ranges);
  if (unenforced.empty() && !uses_holders) return;
  const auto claims = resolve_claims(next, next, uses_holders ? released : unenforced);
  for (auto claim = claims.begin(); const Participant& holder : next.participants) {
    const RangeSet& gained = claim++->ranges;
    if (gained.empty()) continue;
    validate_enforceable(next, holder, gained - unenforced);
    if (uses_holders && holder.kind == ParticipantKind::kAlliance) {
      refuse_passing_ranges(next, holder, gained);
      // The member's own alliance chooses the stage (see `respond_to_grant`).
      start_transition(next, {.ranges = gained & unenforced, .participant = holder.id});
    } else if (!(holder.owned - stages.unenforced).empty()) {
      refuse_passing_ranges(next, holder, gained);
      perform_action(next, AddressAction::kEnforce, gained & unenforced);
    }
  }
}

void set_stage(AllianceState& next, const Participant* participant, const SetStage& change) {
  const RangeSet ranges = select_addresses(next, participant, change.prefixes);
  check_limit(ranges.get_range_count(), kMaxRequestedRangeCount, "address ranges in one request");
  validate_backlog(next, ranges.get_range_count());
  // This is the remedy for a member without a running router, which a move makes unnecessary.
  if (change.stage == Stage::kAnnounced)
    return perform_action(next, AddressAction::kStopTagging, ranges);
  refuse_departing_ranges(next, ranges);
  if (change.stage == Stage::kTrial) return perform_action(next, AddressAction::kRelax, ranges);
  if (change.stage != Stage::kEnforced)
    throw InputError("unknown stage {}", static_cast<int>(change.stage));
  for (const Participant& owner : next.participants) {
    if (ranges.overlaps(owner.owned)) refuse_leaving_member(owner);
    const RangeSet unenforceable = ranges & find_unenforceable_ranges(next, owner);
    validate_enforceable(next, owner, unenforceable);
    if (unenforceable.empty()) continue;
    throw InputError(
        "{} cannot be enforced: {} {}", describe_ranges(unenforceable), owner.name,
        owner.kind == ParticipantKind::kMember
            ? "has not started its trial"
            : "has a member that has not started its trial, or that sets pass_until_enrolled");
  }
  // Only that alliance knows whether the receiver sets `pass_until_enrolled`.
  if (const RangeSet outgoing = select_offered_ranges(next, ranges & next.stages.unenforced);
      !outgoing.empty()) {
    throw InputError(
        "{} is being transferred out of alliance {}; enforce it in the alliance where the transfer "
        "began",
        describe_ranges(outgoing), next.name);
  }
  perform_action(next, AddressAction::kEnforce, ranges);
}

}  // namespace zanmere
