#include "forwarding/rate_search.h"

#include <gtest/gtest.h>

#include "forwarding/results.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Models a device behind a 50 ms queue, and a generator with a limited rate.
TrialRunner make_model(double device_pps, double generator_pps) {
  return [=](double rate_pps, Duration duration) {
    const double offered_pps = std::min(rate_pps, generator_pps);
    const auto backlog =
        std::chrono::round<Duration>(std::max(offered_pps / device_pps - 1, 0.0) * duration);
    const Duration queued = std::min<Duration>(backlog, 50ms);
    return Trial{
        .duration = duration,
        .offered_pps = offered_pps,
        .loss_ratio = 1.0 * (backlog - queued) / (duration + backlog),
        .median_latency = std::min(backlog / 2, queued),
        .p99_latency = queued,
        .bottleneck = rate_pps > generator_pps ? Bottleneck::kGenerator : Bottleneck::kNone};
  };
}

TEST(FindRateTest, DoesNotCreditTheDeviceWithItsQueue) {
  for (const double capacity_pps : {1e5, 1.9e6, 2.1e6, 3e7}) {
    const RateResult result = find_rate(make_model(capacity_pps, 1e9), 200ms, BootTime::max());
    EXPECT_EQ(get_validity(result), "valid");
    EXPECT_LE(result.trial.offered_pps, 1.02 * capacity_pps);
    EXPECT_GE(result.trial.offered_pps, 0.9 * capacity_pps);
  }
}

TEST(FindRateTest, MarksARateThatTheGeneratorLimited) {
  const TrialRunner model = make_model(5e6, 1.5e6);
  const RateResult estimate = find_rate(model, 200ms, BootTime::max());
  const RateResult result = confirm_rate(model, estimate, BootTime::max());
  EXPECT_EQ(get_validity(result), "generator");
  EXPECT_EQ(result.trial.offered_pps, 1.5e6);
  EXPECT_EQ(result.trial.duration, kLongTrialDuration);
}

TEST(ConfirmRateTest, DoesNotAcceptAnAbortedTrial) {
  const auto run_trial = [](double rate_pps, Duration duration) {
    return Trial{.duration = duration, .offered_pps = rate_pps, .is_aborted = rate_pps > 9e5};
  };
  EXPECT_LE(confirm_rate(run_trial, {{.offered_pps = 1e6}}, BootTime::max()).trial.offered_pps,
            9e5);
}

TEST(FindRateTest, ReportsAWrongDeliveryInsteadOfSteppingPastIt) {
  const auto run_trial = [](double rate_pps, Duration duration) {
    return Trial{.duration = duration, .offered_pps = rate_pps, .violation_count = rate_pps > 1e6};
  };
  EXPECT_EQ(get_validity(find_rate(run_trial, 200ms, BootTime::max())), "violation");
}

}  // namespace
}  // namespace zanmere
