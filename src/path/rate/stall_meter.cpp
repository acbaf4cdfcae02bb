#include "path/rate/stall_meter.h"

#include <cmath>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// In seconds.
constexpr double kHalfLife = 2;
/// One stall raises the peak by at most this factor and this step, because a worker that has hung
/// once is punctual afterwards.
constexpr int kMaxRiseFactor = 8;
constexpr Duration kMaxRiseStep = 4ms;
/// A longer queue would let datagrams expire.
constexpr Duration kMaxDuration = 375ms;

}  // namespace

void StallMeter::record_stall(Duration duration, BootTime now) noexcept {
  const double elapsed = to_seconds(std::max(now, time_) - time_);
  time_ = std::max(now, time_);
  duration_ = std::chrono::floor<Duration>(duration_ * std::exp2(-elapsed / kHalfLife));
  duration_ = std::clamp(duration, duration_,
                         std::min(kMaxRiseFactor * duration_ + kMaxRiseStep, kMaxDuration));
}

}  // namespace zanmere
