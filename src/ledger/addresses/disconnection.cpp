#include "ledger/addresses/disconnection.h"

#include "base/error.h"
#include "base/search.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/prefix_editor.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

constexpr std::size_t kMaxListedPrefixCount = 16;

/// Returns the part of `scope` that a member in or below `participant` can own or wait for.
RangeSet select_granted_ranges(const AllianceState& state, const Participant& participant,
                               const RangeSet& scope) {
  return (scope & participant.owned) | (scope & select_new_addresses(state, participant));
}

/// Registers, withdraws and excludes the prefixes of the guarded `changes`, without any validation,
/// and returns their addresses.
RangeSet apply_guarded_changes(AllianceState& state, const std::vector<Change>& changes) {
  std::vector<RangeSet> sets;
  for (const auto& [name, action, listed, options] : list_prefix_updates(changes)) {
    // The exclusions of an import have no options of their own.
    if (!options.refuses_disconnection && (action != PrefixAction::kExclude || sets.empty()))
      continue;
    Participant* participant = find_by(state.participants, &Participant::name, name);
    if (participant == nullptr)
      participant = &state.participants.emplace_back(
          Participant{ParticipantId{++state.last_identifier}, name});
    const PrefixList edited = sort_prefixes(listed);
    PrefixList& prefixes =
        action == PrefixAction::kExclude ? participant->exclusions : participant->prefixes;
    prefixes = action == PrefixAction::kRemove ? prefixes.subtract_elements(edited)
                                               : prefixes.add_elements(edited);
    sets.emplace_back(edited);
  }
  return merge_sets(sets);
}

/// Calls `visit` with each child alliance and the prefixes that a guarded change removes from it.
void visit_guarded_removals(const AllianceState& state, const std::vector<Change>& changes,
                            const auto& visit) {
  if (!tracks_holders(state)) return;
  for (const auto& [name, action, prefixes, options] : list_prefix_updates(changes)) {
    if (action != PrefixAction::kRemove || !options.refuses_disconnection) continue;
    const Participant* child = state.find_participant(name);
    if (child != nullptr && child->kind == ParticipantKind::kAlliance)
      visit(*child, sort_prefixes(prefixes));
  }
}

}  // namespace

AddressUsage find_local_usage(const Ledger& ledger, const RangeSet& addresses) {
  // Another alliance would enforce the addresses behind a `PassingRouter`.
  AddressUsage usage{.used = select_passing_ranges(ledger.state, addresses)};
  for (const Participant& participant : ledger.state.participants) {
    const RangeSet owned = select_granted_ranges(ledger.state, participant, addresses);
    // The parent may have moved these already.
    if (!participant.accepted.empty()) usage.used = usage.used | (participant.accepted & addresses);
    if (participant.kind == ParticipantKind::kMember) {
      usage.used = usage.used | owned | (participant.pending & addresses);
    } else if (!owned.empty() && ledger.children.contains(participant.id)) {
      usage.unanswered_children.emplace(participant.id, owned);
    }
  }
  return usage;
}

RangeSet find_guarded_losses(const Ledger& ledger, const std::vector<Change>& changes) try {
  if (ledger.children.empty()) return {};
  AllianceState next = ledger.state;
  const AddressUsage usage = find_local_usage(ledger, apply_guarded_changes(next, changes));
  RangeSet losses;
  for (const auto& [child, owned] : usage.unanswered_children) {
    losses = losses | (owned - find_claim(next, child, owned)) |
             (owned & RangeSet(next.find_participant(child)->exclusions));
  }
  return losses;
} catch (const InputError&) {
  return {};
}

PrefixList list_cancelled_prefixes(const AllianceState& state, const std::vector<Change>& changes) {
  PrefixList cancelled;
  visit_guarded_removals(state, changes, [&](const Participant& child, const PrefixList& prefixes) {
    cancelled = cancelled.add_elements(
        prefixes.subtract_elements(prefixes.subtract_elements(child.incoming_prefixes)));
  });
  return cancelled;
}

void refuse_late_cancellation(const AllianceState& state, const std::vector<Change>& changes,
                              const PrefixList& examined_prefixes) {
  visit_guarded_removals(state, changes, [&](const Participant& child, const PrefixList& prefixes) {
    const PrefixList examined =
        prefixes.subtract_elements(prefixes.subtract_elements(examined_prefixes));
    const PrefixList moved = examined.subtract_elements(examined.subtract_elements(child.prefixes));
    if (!moved.empty())
      throw InputError("the transfer of {} to {} has just completed", to_string(*moved.begin()),
                       child.name);
    if (!state.delegation || child.accepted.empty()) return;
    const RangeSet accepted = predict_claim(state, prefixes.subtract_elements(child.prefixes)) &
                              child.accepted & state.delegation->incoming;
    if (accepted.empty()) return;
    throw InputError(
        "a member below {} has accepted {}, which may have moved already; first cancel the "
        "transfer "
        "in the parent, or add --disconnect-members",
        child.name, describe_ranges(accepted));
  });
}

void refuse_disconnection(const AllianceState& state, const AddressUsage& usage) {
  for (const Participant& child : state.participants) {
    if (const RangeSet used = select_granted_ranges(state, child, usage.used); !used.empty()) {
      throw InputError(
          "members in or below alliance {0} own {1}, and would be cut off; first register their "
          "prefixes with `prefix add {0}`, move them with `prefix transfer` or withdraw them "
          "there, or add --disconnect-members (a removed member counts until its routers with "
          "pass_until_enrolled have reached their registry, or `router forget` has run there)",
          child.name, describe_ranges(used, kMaxListedPrefixCount));
    }
    if (usage.unanswered_children.contains(child.id)) {
      throw InputError(
          "a registry in or below alliance {} is unreachable, and its members may own {}; repeat "
          "the command when it has returned, or add --disconnect-members",
          child.name, describe_ranges(usage.unanswered_children.at(child.id)));
    }
  }
}

}  // namespace zanmere
