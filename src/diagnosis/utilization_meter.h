#pragma once

#include "base/time.h"
#include "diagnosis/counter.h"

namespace zanmere {

/// Measures the time that one worker spends on packets. A poll that finds no input does not count,
/// so the result also has meaning for a worker that never sleeps.
class UtilizationMeter {
 public:
  /// For the worker's thread. The intervals must ascend and must not overlap.
  void record_busy_interval(BootTime start_time, BootTime end_time) noexcept {
    busy_ns_.add((end_time - start_time).count());
    if (end_time < window_start_time_ + kWindow) return;
    percentage_ = 100 * (get_busy_time() - earlier_busy_time_) / (end_time - window_start_time_);
    window_start_time_ = end_time;
    earlier_busy_time_ = get_busy_time();
  }

  /// For the worker's thread. Returns the busy percentage of the latest complete window.
  [[nodiscard]] std::uint8_t get_percentage(BootTime now) const noexcept {
    // Only a busy interval ends a window, so a much longer window was mostly idle.
    return now < window_start_time_ + 2 * kWindow ? percentage_ : 0;
  }

  /// Returns the total of all intervals. Thread-safe.
  [[nodiscard]] Duration get_busy_time() const noexcept { return Duration(busy_ns_.get_value()); }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds(100);

  Counter busy_ns_;
  BootTime window_start_time_;
  /// The total before the current window.
  Duration earlier_busy_time_{};
  std::uint8_t percentage_ = 0;
};

}  // namespace zanmere
