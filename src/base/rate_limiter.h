#pragma once

#include <algorithm>
#include <map>

#include "base/time.h"

namespace zanmere {

/// `burst_count` events at once, and then one per `interval`. The default limits nothing.
struct RateLimit {
  int burst_count = 1;
  Duration interval{};

  /// Counts an event and returns true, unless it exceeds the limit. `refill_time` is the state of
  /// the token bucket: when it is full again.
  [[nodiscard]] bool take_token(BootTime& refill_time, BootTime now) const noexcept {
    const BootTime next_refill_time = std::max(refill_time, now) + interval;
    if (next_refill_time > now + burst_count * interval) return false;
    refill_time = next_refill_time;
    return true;
  }
};

/// One token bucket per key. It stores only the buckets that are not full.
template <typename Key>
class RateLimiter {
 public:
  /// Counts an event of `key` and returns true, unless the event exceeds `limit`.
  [[nodiscard]] bool take_token(const Key& key, const RateLimit& limit, BootTime now) {
    if (!refill_times_.contains(key))
      std::erase_if(refill_times_, [&](const auto& entry) { return entry.second <= now; });
    return limit.take_token(refill_times_.try_emplace(key, now).first->second, now);
  }

 private:
  /// When each bucket is full again.
  std::map<Key, BootTime> refill_times_;
};

}  // namespace zanmere
