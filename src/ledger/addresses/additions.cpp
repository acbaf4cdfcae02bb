#include "ledger/addresses/additions.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/ownership.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

/// No registry has allocated a larger block to one network, in either family.
constexpr unsigned kMinUnforcedPrefixLength = 8;

std::vector<PrefixUpdateView> list_additions(const std::vector<Change>& changes) {
  std::vector<PrefixUpdateView> additions;
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    if (update.action == PrefixAction::kAdd) additions.push_back(update);
  }
  return additions;
}

void refuse_short_prefixes(const std::vector<Prefix>& prefixes) {
  for (const Prefix& prefix : prefixes) {
    if (prefix.length >= kMinUnforcedPrefixLength) continue;
    throw InputError(
        "prefix {} is shorter than /{}, and would cut off every non-member inside it; if that is "
        "intended, register it with `prefix add --force`",
        to_string(prefix), kMinUnforcedPrefixLength);
  }
}

/// `edited` is `participant` after the request, which may have ended the exclusions of an import.
void refuse_excluded_prefixes(const Participant* participant, const Participant* edited,
                              const RangeSet& ranges) {
  if (participant == nullptr || ranges.empty() ||
      !(ranges - get_excluded_ranges(*participant)).empty())
    return;
  if (edited != nullptr &&
      ranges.overlaps(participant->imported_exclusions - RangeSet(edited->exclusions)))
    return;
  throw InputError(
      "{} is excluded for {}{}, so it would stay unprotected; use `prefix include` there",
      describe_ranges(ranges), participant->name,
      participant->kind == ParticipantKind::kMember ? "" : " or below it");
}

void refuse_unreachable_children(const AllianceState& state, const ChangeContext& context) {
  std::vector<std::string_view> names;
  for (const ParticipantId id : context.unreachable_children) {
    if (const Participant* child = state.find_participant(id)) names.push_back(child->name);
  }
  if (names.empty()) return;
  throw InputError(
      "a registry in or below alliance {} is unreachable, and the traffic of new address space "
      "would be dropped until it returns; repeat the command then, or use --trial",
      fmt::join(names, ", "));
}

/// `claims` are those of `previous`, compared with the next revision.
void refuse_takeover(const AllianceState& previous, const std::vector<Claim>& claims,
                     const Participant& participant, const RangeSet& gained) {
  for (std::size_t index = 0; index < claims.size(); ++index) {
    if (!gained.overlaps(claims[index].ranges)) continue;
    const Participant& owner = previous.participants[index];
    const RangeSet taken = (gained & claims[index].ranges) - claims[index].changed_ranges -
                           previous.orphaned - get_excluded_ranges(owner);
    if (taken.empty()) continue;
    throw InputError(
        "{} would take {} from {}, and cut off {}; use `prefix transfer` to move addresses that "
        "are in use, or add --force",
        participant.name, describe_ranges(taken), owner.name,
        owner.kind == ParticipantKind::kMember ? "its hosts there" : "any of its members there");
  }
}

/// Returns the addresses of the alliance whose target stage may be another than enforced.
RangeSet find_weakened_ranges(const AllianceState& state) {
  if (!state.delegation) return state.target_stages.unenforced;
  RangeSet ranges =
      (state.stages.unenforced | state.delegation->unsettled) & state.delegation->ranges;
  for (const Transition& transition : state.transitions) {
    if (transition.end == TransitionEnd::kAcknowledgement) ranges = ranges | transition.ranges;
  }
  return ranges | collect_exclusions(state) | state.delegation->withheld;
}

void start_trial(AllianceState& next, const Participant& participant, const RangeSet& ranges) {
  const RangeSet unprotected = ranges - next.protected_ranges;
  const RangeSet announced = unprotected | (ranges & next.stages.untagged);
  const bool is_member = participant.kind == ParticipantKind::kMember;
  // The announcement also removes the addresses from the root's `stopped_ranges`.
  perform_action(next, AddressAction::kAnnounce,
                 is_member && tracks_holders(next) ? announced : unprotected);
  if (!is_member) return;
  start_transition(next, {.end = TransitionEnd::kRouterStart,
                          .ranges = announced,
                          .participant = participant.id,
                          .action = AddressAction::kStartTrial});
}

}  // namespace

bool enforces_new_addresses(const AllianceState& state, const std::vector<Change>& changes) {
  if (state.delegation) return false;
  return std::ranges::any_of(list_additions(changes), [&](const PrefixUpdateView& addition) {
    if (addition.options.is_trial) return false;
    const RangeSet added = RangeSet(addition.prefixes) - state.protected_ranges;
    const Participant* participant =
        added.empty() ? nullptr : state.find_participant(addition.participant);
    // A repeated request finds the participant's own exclusions unprotected.
    return !(participant == nullptr ? added : added - get_excluded_ranges(*participant)).empty();
  });
}

void apply_additions(const AllianceState& previous, AllianceState& next,
                     const std::vector<Change>& changes, const ChangeContext& context) {
  const std::vector<PrefixUpdateView> additions = list_additions(changes);
  if (additions.empty() || next.active_version < kLifeCycleVersion) return;
  const RangeSet weakened = find_weakened_ranges(previous);
  std::vector<RangeSet> scopes;
  for (const auto& [name, action, prefixes, options] : additions) {
    if (options.refuses_short_prefix) refuse_short_prefixes(prefixes);
    const RangeSet ranges(prefixes);
    const Participant* participant = next.find_participant(name);
    if (options.refuses_takeover)
      refuse_excluded_prefixes(previous.find_participant(name), participant, ranges);
    const bool is_unenforceable =
        tracks_holders(next) && participant != nullptr &&
        (has_passing_router(next, *participant) || !select_passing_ranges(next, ranges).empty());
    const bool checks_all = options.is_trial || options.refuses_takeover || is_unenforceable;
    scopes.push_back(checks_all ? ranges : ranges & weakened);
  }
  const RangeSet scope = merge_sets(scopes);
  const auto claims = resolve_claims(next, previous, scope);
  const auto previous_claims = resolve_claims(previous, next, scope);

  for (std::size_t index = 0; index < additions.size(); ++index) {
    if (scopes[index].empty()) continue;
    const Participant* participant = next.find_participant(additions[index].participant);
    if (participant == nullptr) continue;
    const Claim& claim = claims[participant - next.participants.data()];
    RangeSet gained = claim.changed_ranges & scopes[index];
    if (const Participant* before = previous.find_participant(participant->id))
      gained = gained -
               (previous_claims[before - previous.participants.data()].ranges - previous.orphaned);

    const AdditionOptions& options = additions[index].options;
    if (options.refuses_takeover) refuse_takeover(previous, previous_claims, *participant, gained);
    if (participant->kind != ParticipantKind::kMember)
      refuse_foreign_passing_ranges(next, *participant, gained);
    validate_enforceable(
        next, *participant,
        options.is_trial ? (gained & next.protected_ranges) - next.stages.unenforced : gained);
    if (options.is_trial) {
      RangeSet ranges = (claim.ranges & scopes[index]) - get_excluded_ranges(*participant);
      // `prefix include` must not enforce a part of a network on trial.
      if (tracks_holders(next)) ranges = ranges | gained;
      start_trial(next, *participant, ranges);
    } else {
      perform_action(next, AddressAction::kEnforce, gained & weakened);
    }
  }
  if (!context.unreachable_children.empty() && enforces_new_addresses(previous, changes))
    refuse_unreachable_children(next, context);
}

}  // namespace zanmere
