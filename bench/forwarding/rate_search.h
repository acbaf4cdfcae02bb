#pragma once

#include <functional>
#include <optional>

#include "lab/load/statistics.h"

namespace zanmere {

/// Two rotations and a margin.
constexpr std::chrono::seconds kLongTrialDuration{22};

/// The outcome of offering one rate.
struct Trial {
  Duration duration{};
  /// What the generator did send, which may be less than the requested rate.
  double offered_pps = 0;
  double loss_ratio = 0;
  Duration median_latency{};
  Duration p99_latency{};
  /// CPU seconds of the device under test per second.
  double cpu_cores = 0;
  Bottleneck bottleneck = Bottleneck::kNone;
  std::uint64_t spoofed_count = 0;
  /// Spoofed, corrupt, misdelivered and duplicate packets.
  std::uint64_t violation_count = 0;
  /// Recovery from an overload reorders packets, so this only fails the trial.
  std::uint64_t reordered_count = 0;
  /// The trial ended before its requested duration.
  bool is_aborted = false;

  /// Includes the time in which the device emptied its queues.
  [[nodiscard]] double get_delivered_pps() const;
  /// A receive buffer can absorb the excess of a short trial, so a growing queue fails it too.
  [[nodiscard]] bool has_passed() const;
};

using TrialRunner = std::function<Trial(double rate_pps, Duration duration)>;

struct RateResult {
  /// The last trial, which has passed unless time ran out or a packet was a violation.
  Trial trial;
  /// What limited the trial at the next higher rate. Unless that is `kNone`, the measurement is
  /// invalid, and the rate is only a lower bound.
  Bottleneck bottleneck = Bottleneck::kNone;
};

/// Finds the highest rate that passes a trial of `trial_duration`. It saturates the device and then
/// steps down from the delivered rate. Unlike in a bisection, one stall of the machine then costs
/// one step. It stops stepping when another trial would end after `deadline`.
[[nodiscard]] RateResult find_rate(const TrialRunner& run_trial, Duration trial_duration,
                                   BootTime deadline);

/// Steps down from the rate of `estimate` until a trial of `kLongTrialDuration` passes.
[[nodiscard]] RateResult confirm_rate(const TrialRunner& run_trial, const RateResult& estimate,
                                      BootTime deadline);

}  // namespace zanmere
