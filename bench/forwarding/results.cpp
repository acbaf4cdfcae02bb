#include "forwarding/results.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

std::string format_rate(const RateResult& result) {
  const std::string validity = get_validity(result);
  return fmt::format("{:.3f}{}", result.trial.offered_pps / 1e6,
                     validity == "valid" ? "" : " (invalid: " + validity + ")");
}

}  // namespace

std::string get_validity(const RateResult& result) {
  if (result.trial.violation_count > 0) return "violation";
  if (result.trial.bottleneck != Bottleneck::kNone) return to_string(result.trial.bottleneck);
  if (!result.trial.has_passed()) return "loss";
  return result.bottleneck == Bottleneck::kNone ? "valid" : to_string(result.bottleneck);
}

Json describe_trial(const Trial& trial) {
  return {{"offered_pps", std::llround(trial.offered_pps)},
          {"delivered_pps", std::llround(trial.get_delivered_pps())},
          {"loss_ratio", trial.loss_ratio},
          {"cpu_cores", trial.cpu_cores},
          {"p99_us", trial.p99_latency / 1us},
          {"violation_count", trial.violation_count}};
}

Json describe_measurements(std::span<const Measurement> measurements) {
  Json rows = Json::array();
  for (const auto& [workload, role, worker_count, tagged, untagged] : measurements) {
    rows.push_back({{"workload", workload},
                    {"role", to_string(role)},
                    {"workers", worker_count},
                    {"cpu_cores", tagged.trial.cpu_cores},
                    {"tagged_pps", std::llround(tagged.trial.offered_pps)},
                    {"untagged_pps", std::llround(untagged.trial.offered_pps)},
                    {"loss_ratio", tagged.trial.loss_ratio},
                    {"spoofed_count", tagged.trial.spoofed_count},
                    {"p99_us", tagged.trial.p99_latency / 1us},
                    {"trial_seconds", tagged.trial.duration / 1.0s},
                    {"tagged_validity", get_validity(tagged)},
                    {"untagged_validity", get_validity(untagged)}});
  }
  return rows;
}

Table tabulate_measurements(std::span<const Measurement> measurements) {
  Table table{{"WORKLOAD", "ROLE", "WORKERS", "CORES", "TAGGED MPPS", "UNTAGGED MPPS", "RATIO",
               "LOSS", "SPOOFED", "P99 US"}};
  for (const auto& [workload, role, worker_count, tagged, untagged] : measurements) {
    table.push_back({workload, std::string(to_string(role)), fmt::to_string(worker_count),
                     fmt::format("{:.2f}", tagged.trial.cpu_cores), format_rate(tagged),
                     format_rate(untagged),
                     fmt::format("{:.2f}", tagged.trial.offered_pps / untagged.trial.offered_pps),
                     fmt::format("{:.4f}%", tagged.trial.loss_ratio * 100),
                     fmt::to_string(tagged.trial.spoofed_count),
                     fmt::to_string(tagged.trial.p99_latency / 1us)});
  }
  return table;
}

}  // namespace zanmere
