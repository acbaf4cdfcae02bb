#include "ledger/progress/progress.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/search.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/transfer_restrictions.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

using Names = std::set<std::string_view>;

Names list_unsettled_children(const Ledger& ledger, Revision revision,
                              std::optional<ParticipantId> participant) {
  Names names;
  for (const Participant& child : ledger.state.participants) {
    const auto progress = ledger.children.find(child.id);
    if (progress != ledger.children.end() && participant.value_or(child.id) == child.id &&
        progress->second.settled_grant < std::min(revision, child.grant_revision)) {
      names.insert(child.name);
    }
  }
  return names;
}

bool awaits_revoked_router(const Ledger& ledger, Revision revision) {
  return ledger.oldest_leased_revision < std::min(revision, ledger.revocation_revision);
}

std::string format_names(const Names& names) {
  constexpr std::size_t kMaxListedCount = 16;
  if (names.size() <= kMaxListedCount) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more",
                     fmt::join(names.begin(), std::next(names.begin(), kMaxListedCount), ", "),
                     names.size() - kMaxListedCount);
}

std::string describe_confirmation(const Ledger& ledger, const RouterPositions& positions,
                                  Revision revision) {
  Names names;
  for (const WitnessSet& set : ledger.witness_sets) {
    for (const Witness& witness : set.witnesses) {
      if (!witness.is_switched_off &&
          get_or_default(positions, witness.key).applied_revision < revision)
        names.insert(witness.name);
    }
  }
  if (names.empty()) return "the registry to record the confirmation";
  return "confirmation by witnesses " + format_names(names);
}

std::string describe_settlement(const Ledger& ledger, const RouterPositions& positions,
                                Revision revision, std::optional<ParticipantId> participant) {
  if (awaits_revoked_router(ledger, revision)) return "the lease expiry of revoked routers";
  if (ledger.settled_revision >= revision) {
    return "settlement in and below alliances " +
           format_names(list_unsettled_children(ledger, revision, participant));
  }
  Names names;
  visit_routers(ledger.state, [&](const Router& router) {
    if (get_or_default(positions, router.descriptor.signing_key).confirmed_revision < revision) {
      names.insert(router.descriptor.name);
    }
  });
  if (names.empty()) return "the registry to record the settlement";
  return "acknowledgement or lease expiry of routers " + format_names(names);
}

std::string describe_transition(const Ledger& ledger, const RouterPositions& positions,
                                const Transition& transition) {
  const AllianceState& state = ledger.state;
  if (transition.end == TransitionEnd::kAcknowledgement && state.parent)
    return fmt::format("alliance {} to apply the change", state.parent->name);
  if (!is_settled_below(ledger, transition.version.revision, transition.participant))
    return describe_settlement(ledger, positions, transition.version.revision,
                               transition.participant);
  if (transition.action == AddressAction::kEnforce) {
    const std::string name = find_passing_name(state, transition.ranges);
    return fmt::format("a router with pass_until_enrolled that may carry {} {}",
                       describe_ranges(transition.ranges),
                       name.empty() ? "to remove that setting"
                                    : "to reach its registry, or for `router forget " + name + "`");
  }
  const Participant* member =
      state.find_participant(transition.participant.value_or(ParticipantId{}));
  if (transition.end == TransitionEnd::kRouterStart && member != nullptr)
    return fmt::format("a router of {} to connect and become ready", member->name);
  return transition.is_owner_switch() ? "the switch to the new owner" : "the packets in flight";
}

std::string describe_unfinished_request(const Ledger& ledger, const RouterPositions& positions,
                                        const UnfinishedRequest& request) {
  const AllianceState& state = ledger.state;
  for (const Quarantine& quarantine : state.quarantines) {
    if (quarantine.ranges.overlaps(request.unsettled))
      return describe_settlement(ledger, positions, quarantine.revision, quarantine.previous_owner);
  }
  for (const Transition& transition : state.transitions) {
    if (transition.ranges.overlaps(request.unsettled))
      return describe_transition(ledger, positions, transition);
  }
  const std::string& parent = state.parent ? state.parent->name : state.name;
  if (const RangeSet blocked = select_blocked_ranges(state, request.incoming); !blocked.empty()) {
    return fmt::format(
        "an administrator to keep what the transfer of {} would cut off below its present owner: "
        "nested and withdrawn prefixes with `prefix add`, and further senders with `prefix share`; "
        "or to withdraw a longer prefix that no member has with `prefix remove`",
        describe_ranges(blocked));
  }
  if (request.unsettled.empty() && !request.incoming.empty()) {
    return fmt::format(
        "an administrator in or above alliance {1} to complete `prefix transfer` for exactly {0}",
        describe_ranges(request.incoming), parent);
  }
  if (request.unsettled.empty())
    return fmt::format("an administrator in or above alliance {1} to end the exclusion of {0}",
                       describe_ranges(request.unprotected), parent);
  return fmt::format(
      "the settlement of {} in the rest of the federation; `prefix list` in alliance {} shows more",
      describe_ranges(request.unsettled), parent);
}

/// Returns what the `StartDeparture` that made `revision` waits for, if there is one.
std::optional<std::string> describe_departure(const Ledger& ledger,
                                              const RouterPositions& positions, Revision revision) {
  const auto is_requested = [&](const Participant& member) {
    return std::ranges::count(member.departure_requests, revision) > 0;
  };
  for (const Removal& removal : ledger.removals) {
    if (is_requested(removal.participant))
      return describe_confirmation(ledger, positions, removal.revision);
  }
  const auto member = std::ranges::find_if(ledger.state.participants, is_requested);
  if (member == ledger.state.participants.end()) return std::nullopt;
  if (member->has_left())
    return describe_settlement(ledger, positions, member->departure_revision, member->id);
  return describe_unfinished_request(ledger, positions,
                                     {.unsettled = (get_held_ranges(*member) | member->receivable) &
                                                   collect_unsettled_ranges(ledger.state)});
}

/// Until a child that `revision` has added again attaches, its members validate by an outdated
/// grant, unless it has detached.
std::optional<std::string> describe_admission(const AllianceState& state,
                                              const RouterPositions& positions, Revision revision) {
  const auto is_detached = [&](const Router& border) {
    return get_or_default(positions, border.descriptor.signing_key).is_detached;
  };
  for (const Participant& child : state.participants) {
    if (child.admission_revision != revision || std::ranges::any_of(child.routers, is_detached))
      continue;
    return fmt::format(
        "the registry of alliance {} to apply the current address space, or for `alliance attach` "
        "there if it has detached",
        child.name);
  }
  return std::nullopt;
}

}  // namespace

bool is_settled_below(const Ledger& ledger, Revision revision,
                      std::optional<ParticipantId> participant) {
  return ledger.settled_revision >= revision && !awaits_revoked_router(ledger, revision) &&
         list_unsettled_children(ledger, revision, participant).empty();
}

std::string describe_missing_delegation(const AllianceState& state) {
  return fmt::format("a delegation from alliance {}, whose active version must not exceed {}",
                     state.parent->name, state.active_version);
}

std::optional<std::string> describe_settlement_wait(const Ledger& ledger,
                                                    const RouterPositions& positions,
                                                    Revision revision) {
  if (ledger.confirmed_revision < revision)
    return describe_confirmation(ledger, positions, revision);
  if (ledger.settled_revision >= revision) return std::nullopt;
  return describe_settlement(ledger, positions, revision, {});
}

std::optional<std::string> describe_wait(const Ledger& ledger, const RouterPositions& positions,
                                         Revision revision, Completion completion) {
  const AllianceState& state = ledger.state;
  if (completion == Completion::kSaved) return std::nullopt;
  if (ledger.confirmed_revision < revision)
    return describe_confirmation(ledger, positions, revision);
  if (auto wait = describe_departure(ledger, positions, revision)) return wait;
  if (completion == Completion::kConfirmed) return std::nullopt;
  for (const PendingTransfer& transfer : ledger.pending_transfers) {
    if (transfer.revision != revision || !transfer.is_cancelled) continue;
    return fmt::format(
        "an administrator to transfer {} again with a new idempotency key, because a later change "
        "has cancelled this transfer",
        describe_ranges(RangeSet(transfer.prefixes)));
  }

  for (const Quarantine& quarantine : state.quarantines) {
    const auto is_waiting = [&](const Participant& participant) {
      return !(participant.pending & quarantine.ranges).empty();
    };
    if (quarantine.revision <= revision && std::ranges::any_of(state.participants, is_waiting)) {
      return describe_settlement(ledger, positions, quarantine.revision, quarantine.previous_owner);
    }
  }
  if (const auto* request =
          find_by(state.unfinished_requests, &UnfinishedRequest::revision, revision))
    return describe_unfinished_request(ledger, positions, *request);
  if (completion >= Completion::kSettled && ledger.settled_revision < revision)
    return describe_settlement(ledger, positions, revision, {});
  if (completion == Completion::kAdmitted) return describe_admission(state, positions, revision);
  if (completion != Completion::kAttached) return std::nullopt;
  if (!state.parent) {
    return "an administrator to run `alliance attach` with a new idempotency key, because the "
           "alliance has detached since";
  }
  if (ledger.settled_grant != Version{}) return std::nullopt;
  if (ledger.unsettled_grants.empty()) return describe_missing_delegation(state);
  return describe_settlement(ledger, positions, ledger.unsettled_grants.front().revision, {});
}

}  // namespace zanmere
