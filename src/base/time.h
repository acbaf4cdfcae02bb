#pragma once

#include <chrono>

namespace zanmere {

using Duration = std::chrono::nanoseconds;

/// Time since 1970-01-01 UTC. It can step in either direction.
using WallTime = std::chrono::sys_time<Duration>;

/// Tag type of `CLOCK_BOOTTIME`, which never steps and includes suspension.
struct BootClock {
  using duration = Duration;
};
using BootTime = std::chrono::time_point<BootClock>;

/// One reading of both clocks. Protocol logic takes it as a parameter and reads no clock.
struct Instant {
  BootTime boot;
  WallTime wall;

  /// Returns wall time minus boot time, which changes only when the wall clock steps.
  [[nodiscard]] Duration get_wall_offset() const noexcept {
    return wall.time_since_epoch() - boot.time_since_epoch();
  }
};

}  // namespace zanmere
