#include "forwarding/testbed.h"

#include <fmt/core.h>

#include "lab/load/forked_process.h"
#include "path/stream/path_quality.h"
#include "platform/clock.h"
#include "platform/random.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kArrivalTimeout = 50ms;
constexpr Duration kStartTimeout = 30s;
constexpr Duration kMinShortTrialDuration = 20ms;
constexpr Duration kMaxShortTrialDuration = 1s;
/// A search has time for this many short trials, less the gaps between them.
constexpr int kShortTrialCount = 18;
constexpr int kMaxSaturationTrialCount = 8;

Duration read_total_cpu_time(std::span<const pid_t> processes) {
  Duration sum{};
  for (const pid_t process : processes) sum += read_cpu_time(process);
  return sum;
}

LoadOptions make_trial_options(LoadOptions options, double rate_pps, Duration duration) {
  options.rate_pps = rate_pps;
  options.duration = duration;
  // Each generator thread is one more stream of each peer, and each busy thread disturbs the
  // device.
  for (ThreadPlacement* threads : {&options.generator, &options.sink}) {
    threads->thread_count =
        std::min<double>(threads->thread_count, 1 + rate_pps / threads->max_rate_pps);
  }
  options.arrival_timeout = kArrivalTimeout;
  // Otherwise the router would start the next trial with failed peers and an unknown path MTU.
  options.linger_duration = 2 * kMaxAcknowledgementDelay;
  options.random_seed = generate_random<std::uint64_t>();
  return options;
}

}  // namespace

Trial Testbed::run_trial(double rate_pps, Duration duration) const {
  const double loss_budget = kMaxLossRatio * rate_pps * (duration / 1.0s);
  Duration last_time_within_budget{};
  const auto can_pass = [&](Duration elapsed, const DeliveryCounts& counts) {
    if (counts.get_lost_count() <= loss_budget) last_time_within_budget = elapsed;
    return duration < kLongTrialDuration || elapsed - last_time_within_budget < 1s;
  };
  const Duration initial_cpu_time = read_total_cpu_time(processes);
  const LoadReport report =
      run_load(scenario, make_trial_options(options, rate_pps, duration), can_pass);

  const LoadStatistics& statistics = report.statistics;
  const auto [counts, latency] = statistics.compute_total();
  const Trial trial{
      .duration = report.duration,
      .offered_pps = report.get_offered_pps(),
      .loss_ratio = counts.get_loss_ratio(),
      .median_latency = latency.get_quantile(0.5),
      .p99_latency = latency.get_quantile(0.99),
      .cpu_cores = 1.0 * (read_total_cpu_time(processes) - initial_cpu_time) / report.duration,
      .bottleneck = find_bottleneck(statistics),
      .spoofed_count = statistics.spoofed_count,
      .violation_count = statistics.count_wrong_deliveries(),
      .reordered_count = statistics.reordered_count,
      .is_aborted = report.duration < duration};
  fmt::print(stderr,
             "{}: {:.3f} Mpps for {:.2f} s, loss {:.4f}%, p99 {} us, {:.2f} cores, "
             "{} wrong, {} reordered, bottleneck {}\n",
             name, trial.offered_pps / 1e6, trial.duration / 1.0s, trial.loss_ratio * 100,
             trial.p99_latency / 1us, trial.cpu_cores, statistics.count_wrong_deliveries(),
             statistics.reordered_count, to_string(trial.bottleneck));
  return trial;
}

RateResult Testbed::measure_rate(Duration time_limit, std::optional<double> fixed_rate_pps) const {
  const BootTime deadline = read_clocks().boot + time_limit;
  const TrialRunner runner = std::bind_front(&Testbed::run_trial, this);
  const Duration trial_duration =
      std::clamp(time_limit / kShortTrialCount, kMinShortTrialDuration, kMaxShortTrialDuration);
  if (fixed_rate_pps) {
    return {run_trial(*fixed_rate_pps,
                      time_limit > kLongTrialDuration ? kLongTrialDuration : trial_duration)};
  }
  const RateResult estimate = find_rate(runner, trial_duration, deadline);
  return time_limit > kLongTrialDuration ? confirm_rate(runner, estimate, deadline) : estimate;
}

RateResult Testbed::measure_saturation(double estimate_pps, Duration duration) const {
  double rate_pps = 1.25 * std::max(estimate_pps, 1e5);
  for (int trial_count = 1;; ++trial_count) {
    const Trial trial = run_trial(rate_pps, duration);
    const double overload = trial.offered_pps / trial.get_delivered_pps();
    const bool is_saturated = overload >= 1.1;
    if (trial.offered_pps < 0.8 * rate_pps || trial_count == kMaxSaturationTrialCount ||
        (is_saturated && overload <= 1.6)) {
      if (trial.bottleneck == Bottleneck::kSink) return {trial, Bottleneck::kSink};
      return {trial, is_saturated ? Bottleneck::kNone : Bottleneck::kGenerator};
    }
    rate_pps *= is_saturated ? 0.7 : 1.3;
  }
}

void Testbed::wait_until_forwarding() const {
  const BootTime deadline = read_clocks().boot + kStartTimeout;
  while (read_clocks().boot < deadline) {
    LoadOptions probe = make_trial_options(options, 10'000, 50ms);
    probe.flood_pps = 0;
    const LoadReport report = run_load(scenario, probe, [](auto...) { return true; });
    if (report.statistics.compute_total().counts.get_lost_count() == 0) return;
  }
  throw std::runtime_error(fmt::format("{} does not forward after {} s", name, kStartTimeout / 1s));
}

}  // namespace zanmere
