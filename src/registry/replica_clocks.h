#pragma once

#include <algorithm>
#include <map>

#include "alliance/state.h"
#include "base/time.h"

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

 private:
  static constexpr std::chrono::seconds kMaxDelay{5};

  /// By slot: the replica's wall clock minus this replica's boot clock.
  std::map<std::size_t, Duration> offsets_;
};

}  // namespace zanmere
