#pragma once

#include "base/time.h"

namespace zanmere {

/// Keeps a border from relaying the traffic of a participant that no sibling reaches either. That
/// traffic would pass the link of every border, and displace the packets of other participants.
///
/// A relayed packet that no sibling can send comes back to its first border. While that happens,
/// only samples enter the ring, and the other packets wait.
class RelayLimiter {
 public:
  /// `relay_count` is the packet's, and `ring_size` the number of relays that complete the ring.
  [[nodiscard]] bool admit_relay(unsigned relay_count, unsigned ring_size, BootTime now) noexcept {
    if (relay_count >= ring_size) {
      failure_time_ = now;
      return false;
    }
    if (relay_count > 0 || now >= failure_time_ + kFailureDuration) return true;
    if (now < sample_time_ + kSampleInterval) return false;
    sample_time_ = now;
    return true;
  }

 private:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(50);
  /// Outlasts the loss of a few samples.
  static constexpr Duration kFailureDuration = 6 * kSampleInterval;

  /// When a packet last completed the ring.
  BootTime failure_time_ = BootTime::min();
  BootTime sample_time_;
};

}  // namespace zanmere
