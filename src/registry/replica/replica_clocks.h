#pragma once

#include <algorithm>
#include <map>

#include "alliance/state.h"
#include "base/time.h"
#include "lease/lease.h"

namespace zanmere {

/// The clocks of the two other replicas, which keep a wrong clock of this one from having an
/// effect.
class ReplicaClocks {
 public:
  /// `time` has this replica's boot clock and the wall clock of the replica in `slot`.
  void record_time(std::size_t slot, Instant time) { offsets_[slot] = time.get_wall_offset(); }

  /// Returns the median of the three clocks or, if only two are known, the later.
  [[nodiscard]] WallTime get_median_time(Instant now) const {
    std::vector<WallTime> times{now.wall};
    for (const auto& [slot, offset] : offsets_)
      times.emplace_back(now.boot.time_since_epoch() + offset);
    std::ranges::sort(times);
    return times[times.size() / 2];
  }

  /// Returns this replica's time, unless both others contradict it. Theirs lag by a message's
  /// delay.
  [[nodiscard]] WallTime get_corrected_time(Instant now) const {
    const WallTime median_time = get_median_time(now);
    const bool is_contradicted =
        offsets_.size() == kReplicaCount - 1 && abs(median_time - now.wall) > kMaxDelay;
    return is_contradicted ? median_time : now.wall;
  }

  /// Returns the highest offset that two of the known clocks reach. No single clock can raise it,
  /// and neither can a delayed message.
  [[nodiscard]] std::optional<Duration> find_shared_offset(Instant now) const {
    if (offsets_.empty()) return std::nullopt;
    const auto [lower, higher] = std::minmax(offsets_.begin()->second, offsets_.rbegin()->second);
    return offsets_.size() == 1 ? std::min(now.get_wall_offset(), higher)
                                : std::clamp(now.get_wall_offset(), lower, higher);
  }

 private:
  static constexpr std::chrono::seconds kMaxDelay{5};

  /// By slot: the replica's wall clock minus this replica's boot clock.
  std::map<std::size_t, Duration> offsets_;
};

/// How far the replicas' time had run before this replica's clock stepped back. A router with an
/// empty or old disk has no other sign of such a step.
class ReplicaClockHistory {
 public:
  ReplicaClockHistory() = default;
  /// `previous_time` is the highest time that earlier processes can have reached.
  explicit ReplicaClockHistory(WallTime previous_time) : highest_time_(previous_time) {}

  void update_history(const ReplicaClocks& clocks, Instant now) {
    const std::optional<Duration> offset = clocks.find_shared_offset(now);
    // The previous offset has applied until some time since the last call.
    if (offset_)
      highest_time_ = std::max(highest_time_, WallTime(now.boot.time_since_epoch() + *offset_));
    if (highest_time_ > now.wall + kMaxOrdinarySkew) repeated_time_end_ = highest_time_;
    if (offset && (!offset_ || abs(*offset - *offset_) > kMaxIgnoredChange)) offset_ = offset;
  }
  /// Returns the last `ReplicaClocks::find_shared_offset`, without its small changes.
  [[nodiscard]] std::optional<Duration> get_offset() const { return offset_; }
  [[nodiscard]] WallTime get_repeated_time_end() const { return repeated_time_end_; }

 private:
  /// Each other change of the offset is written to disk.
  static constexpr Duration kMaxIgnoredChange = kMaxOrdinarySkew / 4;

  std::optional<Duration> offset_;
  WallTime highest_time_;
  WallTime repeated_time_end_;
};

}  // namespace zanmere
