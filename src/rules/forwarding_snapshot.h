#pragma once

#include <memory>
#include <string>

#include "rules/forwarding_table.h"
#include "rules/rules.h"
#include "tag/header.h"
#include "tag/stamp.h"

namespace zanmere {

class AddressSampler;
class FilterTable;

/// Whether the kernel or the edge router behind a member router reaches the member's network.
struct InsideRoutes {
  /// By `Family`. A sibling delivers the tagged packets of such a family.
  std::array<bool, 2> is_missing{};
  /// Makes the router unready. It does not withdraw, because only its sessions restore the routes.
  bool are_all_lost = false;
  /// A sibling also delivers the tagged packets for these addresses. Null if there are none.
  std::shared_ptr<const RangeSet> unrouted_addresses;
  /// Takes the destinations of some tagged packets. Null if nothing surveys their routes.
  AddressSampler* destination_sampler = nullptr;
  /// They have a route, although `is_missing` may cover them. This router delivers their packets if
  /// a sibling has delegated them. Null if there are none, or if the survey cannot tell.
  std::shared_ptr<const RangeSet> routed_addresses;

  [[nodiscard]] bool is_any_missing() const noexcept { return is_missing[0] || is_missing[1]; }
  bool operator==(const InsideRoutes&) const = default;
};

/// Everything that the packet path reads. The control thread replaces it as a whole.
struct ForwardingSnapshot {
  std::shared_ptr<const ForwardingTable> table;
  Authorization authorization;
  BootTime process_start_time;
  /// Must be random, and differ for each process.
  ReceiverNonce first_nonce = 1;
  bool is_shutting_down = false;
  /// Why the host cannot carry the member's traffic; empty if it can.
  std::string host_fault;
  /// False if that fault is known to lose the packets that the router delivers.
  bool can_deliver = true;
  InsideRoutes inside_routes;
  /// Whether the router has withdrawn from routing. It may be null. It is no part of the snapshot,
  /// because it must change even while a hung worker blocks the control thread.
  const std::atomic<bool>* is_withdrawn = nullptr;
  /// Null while the router holds no filter.
  std::shared_ptr<const FilterTable> filters;
  /// Changes with each snapshot.
  std::uint64_t serial_number = 0;

  /// The nonce changes with each clock step, so that no datagram from before it becomes valid
  /// again.
  [[nodiscard]] ReceiverNonce get_nonce() const noexcept {
    return first_nonce + authorization.clock_history.step_count;
  }
  /// The result is valid as long as `table`.
  [[nodiscard]] Rules make_rules(Instant now) const noexcept {
    return {table->get_addresses(), authorization, now, is_withdrawn != nullptr && *is_withdrawn};
  }
  /// Returns why peers should not send through this router, or an empty string.
  [[nodiscard]] std::string_view get_unready_reason(Instant now) const;
  /// Returns whether a member router can carry the packets that its neighbours route to it. Unlike
  /// readiness, this holds while it starts and stops.
  [[nodiscard]] bool can_forward(Instant now) const;
};

/// The checks of a tagged datagram that precede its tag, for one snapshot at one instant.
class HeaderChecker {
 public:
  /// Timestamps are compared with `tag_time`, and the lease and the clock are checked against
  /// `now`.
  HeaderChecker(const ForwardingSnapshot& snapshot, Instant now, WallTime tag_time) noexcept;

  struct ClaimedSender {
    /// Null if the datagram must be dropped, for `drop_reason`.
    const Peer* sender = nullptr;
    DropReason drop_reason{};
  };

  /// Returns whether the lease and `timestamp` pass `check_header`, whatever the datagram's type.
  [[nodiscard]] bool accepts_timestamp(WallTime timestamp) const noexcept {
    return timestamp >= min_timestamp_ && timestamp <= now_ + kTimestampTolerance;
  }
  /// Checks the lease and the timestamp, and returns the peer whose key must verify the tag.
  [[nodiscard]] ClaimedSender check_header(const TagHeader& header) const noexcept {
    const WallTime timestamp = header.get_timestamp();
    if (tag_drop_reason_ && header.carries_packets()) return {nullptr, *tag_drop_reason_};
    if (timestamp < now_ - kTimestampTolerance) return {nullptr, DropReason::kExpiredTimestamp};
    if (timestamp > now_ + kTimestampTolerance) return {nullptr, DropReason::kFutureTimestamp};
    if (timestamp <= restart_timestamp_ && header.carries_packets())
      return {nullptr, DropReason::kBeforeRestart};
    const Side side = header.has_flag(TagHeader::kForEdge) ? Side::kLower : Side::kUpper;
    const Peer* peer = table_.find_peer(side, RouterId{header.sender_id.value()});
    if (peer != nullptr && peer->uses_nonces && header.carries_packets() &&
        !header.has_flag(TagHeader::kHasDataKey) && !has_earlier_lease_[static_cast<int>(side)])
      return {nullptr, DropReason::kBeforeRestart};
    return {peer, DropReason::kUnknownPeer};
  }
  /// Returns whether the previous process could have delivered a packet with `stamp`.
  [[nodiscard]] bool is_before_restart(Stamp stamp) const noexcept {
    return stamp.get_slot(compute_time_slot(now_)) <= compute_time_slot(restart_timestamp_);
  }
  /// Returns whether the datagram was also valid before the reference time stepped back.
  [[nodiscard]] bool may_precede_clock_step(const TagHeader& header) const noexcept {
    return header.get_timestamp() < repeated_timestamp_end_ &&
           !header.has_flag(TagHeader::kHasDataKey);
  }
  [[nodiscard]] ReceiverNonce get_nonce() const noexcept { return nonce_; }
  [[nodiscard]] std::uint32_t get_clock_step_count() const noexcept { return clock_step_count_; }
  [[nodiscard]] std::optional<DropReason> get_tag_drop_reason() const noexcept {
    return tag_drop_reason_;
  }

 private:
  const ForwardingTable& table_;
  WallTime now_;
  std::optional<DropReason> tag_drop_reason_;
  /// The newest timestamp that the previous process could have accepted.
  WallTime restart_timestamp_;
  std::uint32_t clock_step_count_;
  WallTime repeated_timestamp_end_;
  ReceiverNonce nonce_;
  /// By `Side`. See `Authorization::epoch_key_deadlines`.
  std::array<bool, 2> has_earlier_lease_;
  WallTime min_timestamp_ = tag_drop_reason_ ? WallTime::max()
                                             : std::max<WallTime>(now_ - kTimestampTolerance,
                                                                  restart_timestamp_ + Duration(1));
};

}  // namespace zanmere
