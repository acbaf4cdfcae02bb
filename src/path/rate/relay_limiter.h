#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>

#include "alliance/state.h"

namespace zanmere {

/// Keeps a border from relaying the traffic of a participant that no sibling reaches either. That
/// traffic would pass the link of every border, and displace the packets of other participants.
///
/// A relayed packet that no sibling can send completes the ring of borders. While that happens,
/// only samples enter the ring, and the other packets are returned or wait.
class RelayLimiter {
 public:
  void record_completed_ring(BootTime now) noexcept { failure_time_ = now; }
  /// `relay_count` is the packet's.
  [[nodiscard]] bool admit_relay(unsigned relay_count, BootTime now) noexcept {
    return relay_count > 0 || now >= failure_time_ + kFailureDuration || take_sample(now);
  }
  /// Returns the number of the next sample, if that is due.
  [[nodiscard]] std::optional<unsigned> take_sample(BootTime now) noexcept {
    if (now < sample_time_ + kSampleInterval) return std::nullopt;
    sample_time_ = now;
    return sample_count_++;
  }

  /// Follows each packet that `sibling_id` relays to this border. It shows that the sibling's own
  /// paths to the participant have failed or are lossy.
  void record_sibling_relay(RouterId sibling_id, BootTime now) { relay_times_[sibling_id] = now; }
  /// Returns whether `sibling_id` has relayed a packet recently. Its samples take turns among
  /// `sibling_count` borders.
  [[nodiscard]] bool is_relaying(RouterId sibling_id, int sibling_count, BootTime now) const {
    const auto entry = relay_times_.find(sibling_id);
    return entry != relay_times_.end() &&
           now < entry->second + kFailureDuration + sibling_count * kSampleInterval;
  }

 private:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(50);
  /// Outlasts the loss of a few samples.
  static constexpr Duration kFailureDuration = 6 * kSampleInterval;

  /// When a packet last completed the ring.
  BootTime failure_time_ = BootTime::min();
  BootTime sample_time_;
  unsigned sample_count_ = 0;
  boost::container::flat_map<RouterId, BootTime> relay_times_;
};

}  // namespace zanmere
