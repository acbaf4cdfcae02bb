#pragma once

#include <algorithm>
#include <map>

#include "base/time.h"

namespace zanmere {

/// `burst_count` events at once, and then one per `interval`. The default limits nothing.
struct RateLimit {
  int burst_count = 1;
  Duration interval{};
};

/// One token bucket per key. It stores only the buckets that are not full.
template <typename Key>
class RateLimiter {
 public:
  /// Counts an event of `key` and returns true, unless the event exceeds `limit`.
  [[nodiscard]] bool take_token(const Key& key, const RateLimit& limit, BootTime now) {
    if (!refill_times_.contains(key))
      std::erase_if(refill_times_, [&](const auto& entry) { return entry.second <= now; });
    BootTime& refill_time = refill_times_.try_emplace(key, now).first->second;
    const BootTime next_refill_time = std::max(refill_time, now) + limit.interval;
    if (next_refill_time > now + limit.burst_count * limit.interval) return false;
    refill_time = next_refill_time;
    return true;
  }

 private:
  /// When each bucket is full again.
  std::map<Key, BootTime> refill_times_;
};

}  // namespace zanmere
