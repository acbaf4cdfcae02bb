#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "path/rate/rate_controller.h"
#include "path/stream/block_pool.h"
#include "path/stream/growing_ring.h"

namespace zanmere {

/// Tells the traffic of one member from that of others, without naming the member.
using OriginKey = std::uint32_t;

/// The packets that wait for the rate limit of one channel. It serves their origins by deficit
/// round robin, so a light origin waits for at most one turn of the others.
///
/// A burst, or the backlog of a failure, loses nothing. Only a backlog that keeps growing is an
/// overload. The queue then stays short, and drops the packets of the origins that fill most of it.
class FairQueue {
 public:
  /// The length of the queue in an overload, between workers that do not stall.
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(20);

  struct Entry {
    /// The stamp and the packet.
    PooledBytes packet;
    BootTime time;
    std::uint32_t flow_hash = 0;
    std::uint8_t path_offset = 0;
  };

  [[nodiscard]] bool is_empty() const noexcept { return turns_.empty(); }
  [[nodiscard]] bool is_overloaded(BootTime now) const noexcept { return now < overload_end_time_; }
  [[nodiscard]] bool contains(OriginKey key) const noexcept { return indexes_.contains(key); }
  /// Returns when the oldest packet of the latest scan was added, or else `now`.
  [[nodiscard]] BootTime get_oldest_time(BootTime now) const noexcept {
    return is_empty() ? now : std::min(oldest_time_, now);
  }
  /// Returns whether the backlog exceeds the target delay, and `key` has at least an equal part.
  [[nodiscard]] bool is_excess(OriginKey key) const noexcept;

  /// A resend precedes the new packets of its origin.
  void add_packet(OriginKey key, const Entry& entry, bool is_resend);
  /// Removes the next packet, which the caller owns from then on. Requires `!is_empty()`.
  [[nodiscard]] Entry take_packet();

  /// Must precede each series of `take_packet`.
  void update_state(const RateController& rate, Duration round_trip, BootTime now);
  /// Removes a packet that must be dropped, if the current scan finds one. The caller owns it.
  [[nodiscard]] std::optional<Entry> take_dropped_packet(BootTime now);
  /// Starts or prolongs an overload. It must follow each drop.
  void record_drop(BootTime now) noexcept;

 private:
  struct Origin {
    OriginKey key = 0;
    std::int64_t deficit = 0;
    std::int64_t cost = 0;
    /// The resends, and then the new packets.
    std::array<GrowingRing<Entry>, 2> entries;

    [[nodiscard]] BootTime get_oldest_time() const noexcept;
  };

  Entry take_entry(Origin& origin, bool prefers_resend);
  /// Removes the origin whose turn it is.
  void remove_origin();

  /// Its elements are reused, so that a new origin allocates nothing.
  std::vector<Origin> origins_;
  std::vector<std::uint32_t> spare_indexes_;
  /// These two hold the indexes of the origins that have packets.
  boost::unordered_flat_map<OriginKey, std::uint32_t> indexes_;
  GrowingRing<std::uint32_t> turns_;
  std::int64_t cost_ = 0;
  std::int64_t target_cost_ = 0;
  /// `cost_` at the last check, and the time since which no check has seen it fall.
  std::int64_t checked_cost_ = 0;
  BootTime next_check_time_;
  BootTime growth_start_time_;
  BootTime overload_end_time_;
  /// When `update_state` last found packets.
  BootTime backlog_time_;
  /// A queue can have thousands of origins, so only a periodic scan visits them all. It updates
  /// `oldest_time_`, and `take_dropped_packet` continues it at `scanned_turn_count_`.
  BootTime next_scan_time_;
  BootTime oldest_time_;
  std::size_t scanned_turn_count_ = 0;
};

}  // namespace zanmere
