#include "ledger/core/hierarchy.h"

#include <algorithm>

#include "alliance/access.h"
#include "alliance/state_limits.h"
#include "base/search.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/ownership.h"
#include "ledger/addresses/stages.h"
#include "ledger/addresses/transfer_restrictions.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

/// Corresponds to `kDelegatedSets`.
constexpr std::array kDelegatedDeltas{&ApplyGrant::ranges,
                                      &ApplyGrant::assignable,
                                      &ApplyGrant::sendable,
                                      &ApplyGrant::receivable,
                                      &ApplyGrant::edge_sendable,
                                      &ApplyGrant::unsettled,
                                      &ApplyGrant::withheld,
                                      &ApplyGrant::shared,
                                      &ApplyGrant::incoming,
                                      &ApplyGrant::outgoing,
                                      &ApplyGrant::nested_shares,
                                      &ApplyGrant::departing,
                                      &ApplyGrant::target_unenforced,
                                      &ApplyGrant::target_untagged,
                                      &ApplyGrant::pending};
/// Corresponds to `kDelegatedPrefixLists`.
constexpr std::array kPrefixListDeltas{&ApplyGrant::outgoing_prefixes,
                                       &ApplyGrant::edge_shared_prefixes};

/// What a child stores exactly as its parent grants it.
struct GrantedValues {
  RangeSet protected_ranges;
  StageMap stages;
  Delegation delegation;
};

/// Returns the values to which the deltas of the next grant are relative.
GrantedValues get_grant_base(const AllianceState& state) {
  if (!state.delegation) return {};
  return {state.protected_ranges, state.stages, *state.delegation};
}

bool are_exclusions_within_limits(const AllianceState& state, const Participant& child,
                                  const RangeSet& exclusions) {
  std::size_t total_count = exclusions.get_range_count();
  for (const Participant& sibling : state.participants) {
    if (&sibling != &child) total_count += sibling.reported_exclusions.get_range_count();
  }
  if (exclusions.get_range_count() > kMaxReportedExclusionCount) return false;
  if (total_count <= kMaxAcceptedExclusionCount) return true;
  // Siblings cannot use up a child's equal share of the limit, or keep it from ending exclusions.
  const std::size_t child_count =
      std::ranges::count(state.participants, child.kind, &Participant::kind);
  return tracks_holders(state) &&
         exclusions.get_range_count() <= std::max(kMaxAcceptedExclusionCount / child_count,
                                                  child.reported_exclusions.get_range_count());
}

bool are_requests_within_limits(const AllianceState& state,
                                const std::vector<AddressRequest>& requests) {
  StageMap target = state.delegation ? state.stages : state.target_stages;
  const std::size_t limit = std::max(kMaxUnenforcedRangeCount, count_ranges(target));
  for (const AddressRequest& request : requests)
    set_target_stage(target, state.protected_ranges, request.action, request.ranges);
  return count_ranges(target) <= limit;
}

/// Returns whether this alliance must first pass its own requests to its parent. Otherwise, the
/// requests of many children could make its report exceed a message.
bool must_delay_requests(const AllianceState& state, const std::vector<AddressRequest>& requests) {
  if (state.active_version < kReportBacklogVersion || !state.delegation) return false;
  std::size_t range_count = 0;
  for (const AddressRequest& request : requests) range_count += request.ranges.get_range_count();
  return exceeds_report_backlog(state, range_count);
}

/// Removes from `report` what has been applied, and what exceeds a limit.
void restrict_report(const AllianceState& state, const Participant& child,
                     const Version& recorded_grant, ChildReport& report) {
  std::erase_if(report.requests, [&](const AddressRequest& request) {
    return request.version <= child.request_version || request.version > report.child_version;
  });
  if (must_delay_requests(state, report.requests)) {
    // The settlement of a grant ends the check of a share or a transfer, so it must not overtake a
    // request that answers the check. The delay ends when the parent acknowledges, which needs no
    // settlement.
    if (!std::ranges::all_of(report.requests, concerns_stages, &AddressRequest::action))
      report.settled_grant = recorded_grant;
    report.requests.clear();
  }
  if (!are_requests_within_limits(state, report.requests)) report.requests.clear();
  if (!are_exclusions_within_limits(state, child, report.exclusions)) {
    report.exclusions = child.reported_exclusions;
    // An acknowledgement would tell an earlier child that its exclusions are in force.
    if (!tracks_holders(state)) report.requests.clear();
  }
  const bool records_losses = state.active_version >= kPassingRangesVersion;
  if (report.unenforceable.get_range_count() > kMaxRequestedRangeCount) {
    report.unenforceable = state.stages.unenforced & child.owned;
    if (records_losses)
      report.unenforceable = report.unenforceable | (child.reported_unenforceable - child.owned);
  }
  if (records_losses)
    report.unenforceable = restrict_unenforceable_ranges(child, report.unenforceable);
  const TransferRestrictions& restrictions = report.restrictions;
  if (restrictions.blocked.get_range_count() + restrictions.shared.get_range_count() +
          restrictions.nested_prefixes.size() + restrictions.nested_blocked.get_range_count() +
          restrictions.nested_shared.get_range_count() >
      kMaxRequestedRangeCount)
    report.restrictions = {.blocked = tracks_holders(state)
                                          ? derive_delegation(state, child).outgoing
                                          : child.receivable};
}

}  // namespace

bool are_valid_replica_keys(const AllianceState& state, const Participant& child,
                            const std::vector<PublicKey>& keys) {
  auto roles = list_client_roles(state);
  for (const PublicKey& key : child.replica_keys) roles.erase(key);
  return keys.size() == kReplicaCount && std::ranges::all_of(keys, [&](const PublicKey& key) {
           return roles.emplace(key, ClientRole::kChildReplica).second && key != state.recovery_key;
         });
}

ChildReport make_report(const Ledger& ledger) {
  const AllianceState& state = ledger.state;
  ChildReport report{.child_version = state.version,
                     .settled_grant = ledger.settled_grant,
                     .replica_keys = list_replica_keys(state.replicas),
                     .exclusions = collect_exclusions(state),
                     .unenforceable = collect_unenforceable_ranges(state),
                     .restrictions = collect_transfer_restrictions(state)};
  // Earlier rules apply the exclusion of a covering prefix to withdrawn addresses.
  if (state.delegation && !tracks_holders(state))
    report.exclusions = report.exclusions - (state.orphaned & state.delegation->ranges);
  for (const Transition& transition : state.transitions) {
    if (transition.end != TransitionEnd::kAcknowledgement ||
        (state.active_version >= kReportBacklogVersion && !is_unacknowledged(state, transition)))
      continue;
    report.requests.push_back(
        {transition.version, transition.action,
         transition.action == AddressAction::kNone ? RangeSet() : transition.ranges});
  }
  return report;
}

bool changes_state(const Participant& child, const ChildReport& report) {
  return report.replica_keys != child.replica_keys ||
         report.exclusions != child.reported_exclusions ||
         report.unenforceable != child.reported_unenforceable ||
         report.restrictions != child.reported_restrictions || !report.requests.empty();
}

std::optional<RecordReport> accept_report(const Ledger& ledger, RecordReport command) {
  const AllianceState& state = ledger.state;
  ChildReport& report = command.report;
  const Participant* child = state.find_participant(command.child);
  if (child == nullptr) return std::nullopt;
  if (report.replica_keys != child->replica_keys &&
      !are_valid_replica_keys(state, *child, report.replica_keys))
    return std::nullopt;
  const bool is_first = !ledger.children.contains(child->id);
  const ChildProgress progress = get_or_default(ledger.children, child->id);
  if (report.child_version < progress.child_version) return std::nullopt;

  const Version recorded_grant{state.version.incarnation, progress.settled_grant};
  restrict_report(state, *child, recorded_grant, report);
  const bool has_progress = report.settled_grant.incarnation == recorded_grant.incarnation &&
                            report.settled_grant > recorded_grant;
  if (!has_progress) report.settled_grant = recorded_grant;
  if (is_first || has_progress || changes_state(*child, report)) return command;
  return std::nullopt;
}

void apply_report(Ledger& ledger, const RecordReport& command) {
  const std::optional<RecordReport> accepted = accept_report(ledger, command);
  if (!accepted) return;
  const ChildReport& report = accepted->report;
  const Participant* before = ledger.state.find_participant(command.child);
  ledger.children[command.child] = {report.child_version, report.settled_grant.revision};
  // A child that was removed and added again must first replace the grant that it still has.
  const bool ends_admission = before->admission_revision != 0 &&
                              (command.report.settled_grant == Version{} ||
                               report.settled_grant.revision >= before->admission_revision);
  if (!ends_admission && !changes_state(*before, report)) return;
  AllianceState next = begin_revision(ledger.state);
  Participant& child = next.participants[before - ledger.state.participants.data()];
  if (ends_admission) child.admission_revision = 0;
  child.replica_keys = report.replica_keys;
  child.reported_exclusions = report.exclusions;
  child.reported_unenforceable = report.unenforceable;
  child.reported_restrictions = report.restrictions;
  for (const AddressRequest& request : report.requests) {
    child.request_version = std::max(child.request_version, request.version);
    apply_child_request(next, child, request.action, request.ranges);
  }
  commit_revision(ledger, std::move(next));
}

ApplyGrant make_grant(const AllianceState& state, const AllianceState& parent,
                      const Delegation& target) {
  const GrantedValues base = get_grant_base(state);
  ApplyGrant grant{
      .parent = parent.get_descriptor(),
      .base = state.get_grant_version(),
      .version = target.version,
      .protected_ranges = compute_delta(base.protected_ranges, parent.protected_ranges),
      .unenforced = compute_delta(base.stages.unenforced, parent.stages.unenforced),
      .untagged = compute_delta(base.stages.untagged, parent.stages.untagged),
      .request_version = target.request_version,
      .node_endpoints = target.node_endpoints,
      .parent_active_version = target.parent_active_version,
      .share_check_revision = target.share_check_revision,
      .has_ancestor_below_version_4 = target.has_ancestor_below_version_4};
  grant.has_target_stages = target.has_target_stages;
  for (auto delta = kDelegatedDeltas.begin(); const auto set : kDelegatedSets)
    grant.** delta++ = compute_delta(base.delegation.*set, target.*set);
  for (auto delta = kPrefixListDeltas.begin(); const auto list : kDelegatedPrefixLists) {
    grant.** delta++ = {(target.*list).subtract_elements(base.delegation.*list),
                        (base.delegation.*list).subtract_elements(target.*list)};
  }
  return grant;
}

AllianceState make_granted_state(const AllianceState& state, const ApplyGrant& grant) {
  auto [protected_ranges, stages, delegation] = get_grant_base(state);
  delegation.version = grant.version;
  delegation.request_version = grant.request_version;
  delegation.node_endpoints = grant.node_endpoints;
  delegation.parent_active_version = grant.parent_active_version;
  delegation.has_target_stages = grant.has_target_stages;
  delegation.share_check_revision = grant.share_check_revision;
  delegation.has_ancestor_below_version_4 = grant.has_ancestor_below_version_4;
  for (auto delta = kDelegatedDeltas.begin(); const auto set : kDelegatedSets)
    delegation.*set = apply_delta(delegation.*set, grant.**delta++);
  for (auto delta = kPrefixListDeltas.begin(); const auto list : kDelegatedPrefixLists) {
    const auto& [added, removed] = grant.**delta++;
    delegation.*list = (delegation.*list).subtract_elements(removed).add_elements(added);
  }
  AllianceState next = begin_revision(state);
  next.parent = grant.parent;
  next.protected_ranges = apply_delta(protected_ranges, grant.protected_ranges);
  next.stages = {apply_delta(stages.unenforced, grant.unenforced),
                 apply_delta(stages.untagged, grant.untagged)};
  next.target_stages = {};
  next.stopped_ranges = {};
  next.awaited_trials = {};
  next.delegation = std::move(delegation);
  return next;
}

void apply_grant(Ledger& ledger, const ApplyGrant& grant) {
  const AllianceState& state = ledger.state;
  if (!state.parent || state.parent->id != grant.parent.id ||
      state.get_grant_version() != grant.base)
    return;
  AllianceState next = make_granted_state(state, grant);
  ledger.unsettled_grants.push_back({grant.version, next.version.revision});
  commit_revision(ledger, std::move(next));
}

}  // namespace zanmere
