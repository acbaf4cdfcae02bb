#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace zanmere {

/// Limits the reading of a queue to twice the rate at which it was filled. After a stall, a router
/// would otherwise send its backlog in one burst, which overflows links that others' packets share
/// (journal/design/overload.md).
class BacklogPacer {
 public:
  /// `queue_delay` is how long the last datagram of the batch waited.
  void record_batch(Duration queue_delay, BootTime now) noexcept {
    const BootTime arrival_time = now - queue_delay;
    const Duration fill_duration = arrival_time - std::exchange(arrival_time_, arrival_time);
    next_read_time_ = std::max(next_read_time_, now - kMaxInterval) +
                      std::min({fill_duration / 2, queue_delay / 2, kMaxInterval});
  }

  [[nodiscard]] BootTime get_next_read_time() const noexcept { return next_read_time_; }

 private:
  /// Limits the interval between batches, and equally the unused time that later batches may spend.
  /// So a single gap between arrivals delays nothing.
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(20);

  BootTime arrival_time_;
  BootTime next_read_time_;
};

}  // namespace zanmere
