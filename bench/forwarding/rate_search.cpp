#include "forwarding/rate_search.h"

#include <algorithm>

#include "platform/clock.h"

namespace zanmere {
namespace {

constexpr double kInitialRatePps = 200'000;
constexpr double kRampFactor = 3;
/// A device that loses more than this is saturated. A smaller loss can be a stall of the machine.
constexpr double kSaturatedLossRatio = 0.2;
/// The first step down is 5% and each further one is 1.25 times as large, up to 25%.
constexpr double kFirstStep = 0.05;
constexpr double kStepGrowth = 1.25;
constexpr double kMaxStep = 0.25;
/// The median latency, as a share of the trial's duration, that 2% of overload causes.
constexpr double kMaxQueueShare = 0.01;

/// Returns the part of the test harness that kept `trial` from showing the device's limit.
Bottleneck find_harness_bottleneck(const Trial& trial) {
  return trial.has_passed() || trial.bottleneck == Bottleneck::kSink ? trial.bottleneck
                                                                     : Bottleneck::kNone;
}

RateResult descend_rate(const TrialRunner& run_trial, double rate_pps, Bottleneck bottleneck,
                        Duration trial_duration, BootTime deadline) {
  for (double step = kFirstStep;; step = std::min(step * kStepGrowth, kMaxStep)) {
    const Trial trial = run_trial(rate_pps, trial_duration);
    if (trial.has_passed() || trial.violation_count > 0 ||
        read_clocks().boot + trial_duration > deadline) {
      return {trial, bottleneck};
    }
    bottleneck = find_harness_bottleneck(trial);
    rate_pps *= 1 - step;
  }
}

}  // namespace

double Trial::get_delivered_pps() const {
  return offered_pps * (1 - loss_ratio) * duration / (duration + p99_latency);
}

bool Trial::has_passed() const {
  return !is_aborted && loss_ratio < kMaxLossRatio && violation_count == 0 &&
         reordered_count == 0 && median_latency < duration * kMaxQueueShare;
}

RateResult find_rate(const TrialRunner& run_trial, Duration trial_duration, BootTime deadline) {
  double capacity_pps = 0;
  for (double rate_pps = kInitialRatePps;; rate_pps *= kRampFactor) {
    const Trial trial = run_trial(rate_pps, trial_duration / 2);
    if (trial.violation_count > 0 || trial.get_delivered_pps() == 0) return {trial};
    capacity_pps = std::max(capacity_pps, trial.get_delivered_pps());
    if (trial.get_delivered_pps() < rate_pps * (1 - kSaturatedLossRatio)) {
      return descend_rate(run_trial, capacity_pps, find_harness_bottleneck(trial), trial_duration,
                          deadline);
    }
  }
}

RateResult confirm_rate(const TrialRunner& run_trial, const RateResult& estimate,
                        BootTime deadline) {
  if (estimate.trial.violation_count > 0) return estimate;
  return descend_rate(run_trial, estimate.trial.offered_pps, estimate.bottleneck,
                      kLongTrialDuration, deadline);
}

}  // namespace zanmere
