#pragma once

#include <bitset>

#include "path/neighbor.h"
#include "path/queue/wait_queue.h"
#include "path/rate/relay_limiter.h"

namespace zanmere {

/// While a route has traffic, it is checked, and its failed paths are probed, at this interval.
constexpr Duration kRouteCheckInterval = std::chrono::milliseconds(100);

/// The routers of another participant, or one sibling, and the packets that wait for them.
/// `NeighborTable` creates it.
class Route {
 public:
  /// Returns the routers for which this one has a sending key.
  [[nodiscard]] std::span<Neighbor* const> get_routers() const noexcept { return routers_; }
  [[nodiscard]] bool has_routers() const noexcept { return !routers_.empty(); }
  /// Returns the number of routers if `router` is none of them.
  [[nodiscard]] std::size_t find_index(const Neighbor* router) const noexcept {
    return std::ranges::find(routers_, router) - routers_.begin();
  }
  [[nodiscard]] bool is_sibling() const noexcept { return is_sibling_; }
  [[nodiscard]] bool is_member() const noexcept { return is_member_; }

  /// The selections require `has_routers()`, and must follow `Prober::check_route`.
  [[nodiscard]] const NextHopSelector& get_selector() const noexcept { return selector_; }
  [[nodiscard]] Neighbor& select_router(std::uint32_t flow_hash) const noexcept {
    return *routers_[selector_.select_router(flow_hash)];
  }
  /// Returns `avoided`, which may be null, only if no other router is as good.
  [[nodiscard]] Neighbor& select_other_router(std::uint32_t flow_hash,
                                              const Neighbor* avoided) const noexcept {
    return *routers_[selector_.select_other_router(flow_hash, find_index(avoided))];
  }
  /// Returns the sibling border through which the participant is clearly nearer, or null.
  [[nodiscard]] const Neighbor* get_detour() const noexcept { return detour_; }
  /// Returns whether the links to all ready routers had heavy loss, and no limit, at the last
  /// check.
  [[nodiscard]] bool has_heavy_loss() const noexcept { return has_heavy_loss_; }

  [[nodiscard]] BootTime get_next_check_time() const noexcept { return next_check_time_; }
  /// Returns whether a first transmission needs no more than `select_router` and a usable channel.
  [[nodiscard]] bool can_bypass_dispatcher(BootTime now) const noexcept {
    return now < bypass_end_time_;
  }
  /// Must follow each change of a router's health, weight, worker count or usable paths.
  void request_check() noexcept { next_check_time_ = bypass_end_time_ = {}; }
  /// Makes each packet pass the dispatcher until the next `update_selection`.
  void disable_bypass() noexcept {
    is_bypass_disabled_ = true;
    update_bypass();
  }
  /// Divides the flows among the routers as they are now. Returns whether one has gone down since
  /// the previous call.
  bool update_selection(const Neighbor* detour, BootTime now);
  /// Follows each packet that `sibling` relays to this border. A detour through it then ends.
  void record_sibling_relay(const Neighbor& sibling, BootTime now);
  /// Returns true at most once per `kRouteCheckInterval`, however often checks are requested.
  [[nodiscard]] bool try_start_probe_round(BootTime now) noexcept {
    if (now < next_probe_round_time_) return false;
    next_probe_round_time_ = now + kRouteCheckInterval;
    return true;
  }

  /// Follows the timeout that takes a channel to `router` down.
  ///
  /// The packets that a failed border has not acknowledged are resent one by one, as they time out.
  /// New packets of the same flows would overtake them through the other borders. A failure
  /// therefore starts a failover, during which those new packets pass through a queue.
  void record_failure(const Neighbor& router, BootTime now);
  /// Returns null unless a failover is in progress.
  [[nodiscard]] WaitQueue* find_failover_queue() const noexcept {
    return failover_ ? &failover_->queue : nullptr;
  }
  /// Returns whether the new packets of a flow must pass through the failover queue.
  [[nodiscard]] bool is_flow_in_failover(std::uint32_t flow_hash) const noexcept {
    return failover_ && failover_->failed_routers[failover_->selector.select_router(flow_hash)];
  }
  /// Returns whether the failover queue must still wait for resends. Requires a failover.
  [[nodiscard]] bool has_pending_resends(BootTime now) const noexcept;
  /// Requires that the failover queue is empty.
  void end_failover() noexcept { failover_.reset(); }

  /// Returns whether packets are in one of the queues, or a failover is in progress.
  [[nodiscard]] bool is_waiting() const noexcept { return !wait_queue.is_empty() || failover_; }
  /// Follows each packet that is lost, or finds no path.
  void record_loss(BootTime now) noexcept { loss_time_ = now; }
  /// Returns how many resend timeouts have passed since. Backlogs leave faster as this grows.
  [[nodiscard]] double count_lossless_timeouts(BootTime now) const noexcept;
  /// Returns the mean time between two packets of the route, from the round trip of `router`.
  [[nodiscard]] Duration estimate_packet_interval(const Neighbor& router) const noexcept;

  /// The packets that have no working path.
  WaitQueue wait_queue;
  RelayLimiter relay_limiter;
  /// When this worker last acknowledged packets from the participant.
  BootTime last_packet_time = BootTime::min();
  /// An ordinary packet needs only this and the next three fields.
  alignas(kCacheLineSize) std::int64_t unacknowledged_count = 0;

 private:
  friend class NeighborTable;

  struct Failover {
    /// The division of the flows before the failure.
    NextHopSelector selector;
    BootTime start_time;
    std::bitset<kMaxRoutersPerParticipant> failed_routers;
    WaitQueue queue;
  };

  /// Must follow each change of one of its inputs.
  void update_bypass() noexcept {
    const bool needs_dispatcher = is_bypass_disabled_ || is_waiting() || detour_ != nullptr ||
                                  has_limited_router_ || has_heavy_loss_;
    bypass_end_time_ = needs_dispatcher ? BootTime() : next_check_time_;
  }

  BootTime bypass_end_time_;
  std::vector<Neighbor*> routers_;
  NextHopSelector selector_;
  BootTime next_check_time_;
  const Neighbor* detour_ = nullptr;
  std::unique_ptr<Failover> failover_;
  BootTime next_probe_round_time_;
  BootTime next_detour_time_;
  BootTime loss_time_;
  /// The time of the first check, which probes all routers.
  BootTime start_time_ = BootTime::max();
  bool has_limited_router_ = false;
  bool has_heavy_loss_ = false;
  bool has_new_failure_ = false;
  bool is_bypass_disabled_ = false;
  bool is_sibling_ = false;
  bool is_member_ = false;
};

}  // namespace zanmere
