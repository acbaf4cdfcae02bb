#pragma once

#include <functional>

#include "lab/load/scenario.h"
#include "lab/load/statistics.h"

namespace zanmere {

constexpr std::chrono::milliseconds kObservationInterval{5};

/// Receives the time since the start and the counts so far. Returns false to end the run early.
using LoadObserver = std::function<bool(Duration elapsed, const DeliveryCounts& counts)>;

struct LoadReport {
  LoadStatistics statistics;
  /// The time over which the packets were sent.
  Duration duration{};

  [[nodiscard]] double get_offered_pps() const;
};

/// Generates traffic in this process and checks it in a forked one. Calls `observe` every
/// `kObservationInterval`. Throws `std::system_error` if an exit of the scenario cannot be bound.
[[nodiscard]] LoadReport run_load(const LoadScenario& scenario, const LoadOptions& options,
                                  const LoadObserver& observe);

}  // namespace zanmere
