#include "platform/clock.h"

#include <atomic>
#include <ctime>

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kMaxReadDuration{1};

std::atomic<Duration> clock_offset{};

Duration read_clock(clockid_t clock) noexcept {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Instant read_clocks() noexcept {
  // A pause between the two readings would look like a step of the wall clock.
  while (true) {
    const Duration start = read_clock(CLOCK_BOOTTIME);
    const Duration wall = read_clock(CLOCK_REALTIME) + clock_offset.load(std::memory_order_relaxed);
    const Duration boot = read_clock(CLOCK_BOOTTIME);
    if (boot - start <= kMaxReadDuration) return {BootTime(boot), WallTime(wall)};
  }
}

BootTime read_boot_clock() noexcept { return BootTime(read_clock(CLOCK_BOOTTIME)); }

void set_clock_offset(Duration offset) noexcept {
  clock_offset.store(offset, std::memory_order_relaxed);
}

}  // namespace zanmere
