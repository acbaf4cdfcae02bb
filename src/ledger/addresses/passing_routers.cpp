#include "ledger/addresses/passing_routers.h"

#include <algorithm>

#include "base/error.h"
#include "base/search.h"
#include "ledger/addresses/claims.h"
#include "net/covering_prefixes.h"

namespace zanmere {
namespace {

// A revocation or a removal must never be refused, so the records yield at these limits.
constexpr std::size_t kMaxPassingRouterCount = 1'024;
constexpr std::size_t kMaxPassingRangeCount = 100'000;

bool records_all_losses(const AllianceState& state) {
  return state.active_version >= kPassingRangesVersion;
}

/// The record of a removed child stands for the unknown routers below it.
bool is_child_record(const PassingRouter& record) { return record.key == PublicKey{}; }

RangeSet subtract_enforced_ranges(const AllianceState& state, const RangeSet& ranges) {
  return (ranges & state.stages.unenforced) | (ranges - state.protected_ranges);
}

/// Returns the addresses that `child` still reports as unenforceable after it has lost them.
RangeSet select_lost_ranges(const AllianceState& state, const Participant& child) {
  if (child.reported_unenforceable.empty() || !records_all_losses(state)) return {};
  return child.reported_unenforceable - child.owned - child.pending - child.withheld -
         child.receivable;
}

void append_record(AllianceState& next, PassingRouter record) {
  record.revocation_revision = next.version.revision;
  append_bounded(next.passing_routers, std::move(record), kMaxPassingRouterCount);
}

/// A registered router has at most one record. It gets a new identifier with each loss, so that the
/// acknowledgement of an earlier loss does not end it.
void record_registered_router(AllianceState& next, const Participant& member, const Router& router,
                              RangeSet lost) {
  std::erase_if(next.passing_routers, [&](const PassingRouter& record) {
    if (record.key == router.descriptor.signing_key) lost = lost | record.ranges;
    return record.key == router.descriptor.signing_key;
  });
  append_record(next, {.id = RouterId{++next.last_identifier},
                       .name = router.descriptor.name,
                       .key = router.descriptor.signing_key,
                       .participant = member.name,
                       .ranges = std::move(lost)});
}

/// Merges the ranges of the largest records into covering prefixes, which block more addresses.
void limit_recorded_ranges(std::vector<PassingRouter>& records) {
  const auto count_ranges = [](const PassingRouter& record) {
    return record.ranges.get_range_count();
  };
  std::size_t range_count = 0;
  for (const PassingRouter& record : records) range_count += count_ranges(record);
  while (range_count > kMaxPassingRangeCount) {
    PassingRouter& largest = *std::ranges::max_element(records, {}, count_ranges);
    range_count -= count_ranges(largest);
    largest.ranges = RangeSet(compute_covering_prefixes(largest.ranges, count_ranges(largest) / 2));
    range_count += count_ranges(largest);
  }
}

std::string describe_child_cause(std::string_view name) {
  return fmt::format(
      "a member in or below alliance {0} had it on trial, and may have a router with "
      "pass_until_enrolled that has not learned of its loss; let that router and its registries "
      "reach this one, or take it out of service and run `router forget {0}`",
      name);
}

std::string describe_cause(const AllianceState& state, const PassingRouter& record) {
  if (is_child_record(record)) return describe_child_cause(record.name);
  return fmt::format(
      "router {0} of {1} sets pass_until_enrolled, and has not learned that {2}; let it reach the "
      "registry, or take it out of service and run `router forget {0}`",
      record.name, record.participant,
      state.find_router(record.key) ? "its member has lost addresses" : "it is revoked");
}

[[noreturn]] void refuse_enforcement(const RangeSet& ranges, const Participant& participant,
                                     const std::string& cause) {
  throw InputError("{} cannot be {} {}: {}", describe_ranges(ranges),
                   participant.kind == ParticipantKind::kMember ? "enforced for" : "delegated to",
                   participant.name, cause);
}

}  // namespace

bool has_passing_router(const AllianceState& state, const Participant& member) {
  return std::ranges::any_of(member.routers, &Router::passes_until_enrolled) ||
         (member.kind == ParticipantKind::kMember &&
          find_by(state.passing_routers, &PassingRouter::participant, member.name) != nullptr);
}

RangeSet select_passing_ranges(const AllianceState& state, const RangeSet& scope) {
  const RangeSet ranges = collect_passing_ranges(state);
  return ranges.empty() ? ranges : ranges & scope;
}

RangeSet collect_passing_ranges(const AllianceState& state) {
  RangeSet ranges = merge_field(state.passing_routers, &PassingRouter::ranges);
  for (const Participant& child : state.participants) {
    if (!child.reported_unenforceable.empty()) ranges = ranges | select_lost_ranges(state, child);
  }
  return ranges;
}

RangeSet select_delayed_enforcement(const AllianceState& state, const RangeSet& ranges) {
  if (!records_all_losses(state)) return {};
  RangeSet blocked = merge_field(state.passing_routers, &PassingRouter::ranges);
  for (const Participant& holder : state.participants) {
    if (has_passing_router(state, holder)) blocked = blocked | get_held_ranges(holder);
    if (!holder.reported_unenforceable.empty()) blocked = blocked | holder.reported_unenforceable;
  }
  return blocked.empty() ? blocked : subtract_enforced_ranges(state, blocked & ranges);
}

std::string find_passing_name(const AllianceState& state, const RangeSet& ranges) {
  for (const PassingRouter& record : state.passing_routers) {
    if (record.ranges.overlaps(ranges)) return record.name;
  }
  for (const Participant& child : state.participants) {
    if (select_lost_ranges(state, child).overlaps(ranges)) return child.name;
  }
  return {};
}

void refuse_passing_ranges(const AllianceState& state, const Participant& participant,
                           const RangeSet& ranges) {
  for (const PassingRouter& record : state.passing_routers) {
    if (record.ranges.overlaps(ranges))
      refuse_enforcement(record.ranges & ranges, participant, describe_cause(state, record));
  }
  for (const Participant& child : state.participants) {
    if (child.reported_unenforceable.empty()) continue;
    if (const RangeSet lost = select_lost_ranges(state, child) & ranges; !lost.empty())
      refuse_enforcement(lost, participant, describe_child_cause(child.name));
  }
}

void refuse_foreign_passing_ranges(const AllianceState& state, const Participant& child,
                                   const RangeSet& ranges) {
  RangeSet foreign = ranges - select_lost_ranges(state, child);
  for (const PassingRouter& record : state.passing_routers) {
    if (is_child_record(record) && record.name == child.name) foreign = foreign - record.ranges;
  }
  refuse_passing_ranges(state, child, foreign);
}

void validate_enforceable(const AllianceState& state, const Participant& member,
                          const RangeSet& ranges) {
  if (ranges.empty()) return;
  refuse_passing_ranges(state, member, ranges);
  if (!has_passing_router(state, member)) return;
  const Router* router = find_by(member.routers, &Router::passes_until_enrolled, true);
  if (router == nullptr) {
    const auto* record = find_by(state.passing_routers, &PassingRouter::participant, member.name);
    refuse_enforcement(ranges, member, describe_cause(state, *record));
  }
  throw InputError(
      "{} cannot be enforced for {} while its router {} sets pass_until_enrolled; remove that "
      "setting and reload the router",
      describe_ranges(ranges), member.name, router->descriptor.name);
}

void record_revoked_router(AllianceState& next, const Participant& member, const Router& router) {
  if (!router.passes_until_enrolled || next.active_version < kProtocolVersion4) return;
  append_record(next,
                {router.id, router.descriptor.name, router.descriptor.signing_key, member.name});
}

void restore_passing_router(AllianceState& next, Router& router) {
  std::erase_if(next.passing_routers, [&](const PassingRouter& record) {
    if (record.key != router.descriptor.signing_key) return false;
    router.passes_until_enrolled = true;
    return record.ranges.empty() || !records_all_losses(next);
  });
}

void record_removed_participant(AllianceState& next, const Participant& participant) {
  for (const Router& router : participant.routers) record_revoked_router(next, participant, router);
  if (!participant.reported_unenforceable.empty() && records_all_losses(next)) {
    append_record(next, {.id = RouterId{++next.last_identifier},
                         .name = participant.name,
                         .ranges = participant.reported_unenforceable});
  }
  // A later change of the same request must already see the addresses.
  std::size_t range_count = 0;
  for (auto record = next.passing_routers.rbegin(); record != next.passing_routers.rend();
       ++record) {
    if (record->participant == participant.name && participant.kind == ParticipantKind::kMember)
      record->ranges = record->ranges | get_held_ranges(participant);
    if (!records_all_losses(next) &&
        range_count + record->ranges.get_range_count() > kMaxPassingRangeCount)
      record->ranges = {};
    range_count += record->ranges.get_range_count();
  }
}

void record_lost_ranges(const AllianceState& previous, AllianceState& next) {
  if (!records_all_losses(next)) return;
  for (Participant& participant : next.participants) {
    if (participant.kind == ParticipantKind::kAlliance) {
      // The reports of a child that is added again replace its record.
      std::erase_if(next.passing_routers, [&](const PassingRouter& record) {
        if (!is_child_record(record) || record.name != participant.name) return false;
        participant.reported_unenforceable = participant.reported_unenforceable | record.ranges;
        return true;
      });
    }
    // A member that leaves takes its addresses out of the federation.
    if (!has_passing_router(next, participant) || !participant.departure_requests.empty()) continue;
    const Participant* before = previous.find_participant(participant.id);
    if (before == nullptr ||
        (before->owned == participant.owned && before->pending == participant.pending &&
         before->withheld == participant.withheld))
      continue;
    const RangeSet lost =
        subtract_enforced_ranges(previous, get_held_ranges(*before) - get_held_ranges(participant));
    if (lost.empty()) continue;
    for (PassingRouter& record : next.passing_routers) {
      if (record.participant == participant.name) record.ranges = record.ranges | lost;
    }
    for (const Router& router : participant.routers) {
      if (router.passes_until_enrolled) record_registered_router(next, participant, router, lost);
    }
  }
  limit_recorded_ranges(next.passing_routers);
}

bool forget_passing_router(AllianceState& next, std::string_view name) {
  const auto has_name = [&](const PassingRouter& record) { return record.name == name; };
  if (std::erase_if(next.passing_routers, has_name) > 0) return true;
  Participant* child = find_by(next.participants, &Participant::name, name);
  const RangeSet lost = child != nullptr ? select_lost_ranges(next, *child) : RangeSet();
  if (lost.empty()) return false;
  child->reported_unenforceable = child->reported_unenforceable - lost;
  return true;
}

RangeSet restrict_unenforceable_ranges(const Participant& child, const RangeSet& reported) {
  if (reported.empty()) return {};
  return reported - (reported - child.owned - child.pending - child.withheld - child.receivable -
                     child.reported_unenforceable);
}

}  // namespace zanmere
