#include "rules/forwarding_snapshot.h"

namespace zanmere {
namespace {

// Converting the start time with present offsets keeps it right if the clock was wrong at the
// start. The reference keeps a clock that steps back, within the tolerance, from lowering it.
WallTime compute_restart_timestamp(const ForwardingSnapshot& snapshot, Instant now) {
  const Authorization& authorization = snapshot.authorization;
  const Duration offset = std::max(
      now.get_wall_offset(),
      authorization.reference_wall_offset.value_or(Duration::min()) + authorization.reference_step);
  return WallTime(snapshot.process_start_time.time_since_epoch() + offset + kTimestampTolerance);
}

bool has_reachable_peer(const ForwardingTable& table, Side side) {
  bool has_peers = false;
  for (const Peer& peer : table.get_peers()) {
    if (peer.side != side || peer.is_sibling() || peer.is_direct()) continue;
    if (peer.state->reachability != Reachability::kUnreachable) return true;
    has_peers = true;
  }
  return !has_peers;
}

}  // namespace

std::string_view ForwardingSnapshot::get_unready_reason(Instant now) const {
  const std::optional<DropReason> tag_drop_reason = find_tag_drop_reason(authorization, now);
  if (authorization.is_removed) return "removed from the alliance";
  if (!host_fault.empty()) return host_fault;
  if (inside_routes.are_all_lost) return "the routes into the member's network are lost";
  const AddressTable& addresses = table->get_addresses();
  if (addresses.get_options().pass_until_enrolled &&
      addresses.get_own_protection() == Protection::kEnforced) {
    return "pass_until_enrolled is set, but the member's addresses are enforced";
  }
  if (tag_drop_reason == DropReason::kNoLease) return "no lease";
  if (tag_drop_reason) return "the clock disagrees with the replicas and witnesses";
  if (!table->get_unready_reason().empty()) return table->get_unready_reason();
  if (now.boot <= process_start_time + kRouterStartDelay + authorization.reference_step)
    return "started too recently";
  if (is_shutting_down) return "shutting down";
  if (!table->is_border()) return has_reachable_peer(*table, Side::kUpper) ? "" : "no peer answers";
  if (authorization.is_renewal_overdue(now)) return "the lease renewal is overdue";
  if (!has_reachable_peer(*table, Side::kLower)) return "no peer on the lower side answers";
  if (!has_reachable_peer(*table, Side::kUpper)) return "no peer on the upper side answers";
  return {};
}

bool ForwardingSnapshot::can_forward(Instant now) const {
  return can_deliver && !find_tag_drop_reason(authorization, now) &&
         table->get_unready_reason().empty() && has_reachable_peer(*table, Side::kUpper);
}

HeaderChecker::HeaderChecker(const ForwardingSnapshot& snapshot, Instant now,
                             WallTime tag_time) noexcept
    : table_(*snapshot.table),
      now_(tag_time),
      tag_drop_reason_(find_tag_drop_reason(snapshot.authorization, now)),
      restart_timestamp_(compute_restart_timestamp(snapshot, now)),
      clock_step_count_(snapshot.authorization.clock_history.step_count),
      repeated_timestamp_end_(clock_step_count_ == 0
                                  ? WallTime::min()
                                  : snapshot.authorization.clock_history.repeated_time_end +
                                        kMaxTagClockError + kTimestampTolerance),
      nonce_(snapshot.get_nonce()),
      has_earlier_lease_{now.boot < snapshot.authorization.epoch_key_deadlines[0],
                         now.boot < snapshot.authorization.epoch_key_deadlines[1]} {}

}  // namespace zanmere
