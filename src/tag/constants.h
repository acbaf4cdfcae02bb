#pragma once

#include <chrono>

namespace zanmere {

/// Lifetime of one epoch key.
constexpr std::chrono::milliseconds kRotationPeriod{10'000};

/// Maximum difference between a tag's timestamp and the receiver's wall clock.
constexpr std::chrono::milliseconds kTimestampTolerance{1'500};

}  // namespace zanmere
