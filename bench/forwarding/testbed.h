#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "forwarding/rate_search.h"
#include "lab/load/run.h"

namespace zanmere {

/// A running device under test and the load to offer to it.
struct Testbed {
  /// Identifies the testbed in the log of trials.
  std::string name;
  LoadScenario scenario;
  LoadOptions options;
  /// The processes whose CPU time counts.
  std::vector<pid_t> processes;

  /// Logs the trial to standard error. A long trial is aborted once its lost and queued packets
  /// have exceeded its loss budget for a whole second.
  Trial run_trial(double rate_pps, Duration duration) const;

  /// Finds the rate with short trials, and confirms it if `time_limit` allows a long one. With
  /// `fixed_rate_pps`, it tries only that rate.
  [[nodiscard]] RateResult measure_rate(Duration time_limit,
                                        std::optional<double> fixed_rate_pps) const;

  /// Returns a trial that offers 1.1 to 1.6 times what the device forwards. A higher overload would
  /// measure how fast the device discards the excess.
  [[nodiscard]] RateResult measure_saturation(double estimate_pps, Duration duration) const;

  /// Returns once a low rate arrives without loss. Throws `std::runtime_error` after a timeout.
  void wait_until_forwarding() const;
};

}  // namespace zanmere
