#include "forwarding/results.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// By `DeviceKind`.
constexpr std::array kDeviceNames{"tagged", "untagged", "peer"};

std::string summarize_values(std::vector<double> values, double unit) {
  std::ranges::sort(values);
  return fmt::format("{:.2f} ({:.2f})", values[values.size() / 2] / unit, values.front() / unit);
}

std::string summarize_saturation(const DeviceResult& device) {
  const bool is_lower_bound = 2 * device.limited_round_count > device.saturation_pps.size();
  return (is_lower_bound ? "over " : "") + summarize_values(device.saturation_pps, 1e6);
}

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
          {"violation_count", trial.violation_count},
          {"bottleneck", to_string(trial.bottleneck)},
          {"has_passed", trial.has_passed()}};
}

Json describe_measurements(std::span<const Measurement> measurements) {
  Json rows = Json::array();
  for (const auto& [workload, role, worker_count, devices] : measurements) {
    const Trial& trial = devices.front().rate.trial;
    Json row{{"workload", workload},
             {"role", to_string(role)},
             {"workers", worker_count},
             {"cpu_cores", trial.cpu_cores},
             {"loss_ratio", trial.loss_ratio},
             {"spoofed_count", trial.spoofed_count},
             {"p99_us", trial.p99_latency / 1us},
             {"trial_seconds", trial.duration / 1.0s}};
    if (!devices.front().saturation_pps.empty()) row["peer_pps"] = nullptr;
    for (std::size_t index = 0; index < devices.size(); ++index) {
      const std::string name = kDeviceNames.at(index);
      const auto& [rate, saturation_pps, limited_round_count] = devices[index];
      row[name + "_pps"] = std::llround(rate.trial.offered_pps);
      row[name + "_validity"] = get_validity(rate);
      row[name + "_limited_round_count"] = limited_round_count;
      for (const double pps : saturation_pps)
        row[name + "_saturation_pps"].push_back(std::llround(pps));
    }
    rows.push_back(row);
  }
  return rows;
}

Table tabulate_rates(std::span<const Measurement> measurements) {
  Table table{{"WORKLOAD", "ROLE", "WORKERS", "CORES", "TAGGED MPPS", "UNTAGGED MPPS", "IPSEC MPPS",
               "LOSS", "SPOOFED", "P99 US"}};
  for (const auto& [workload, role, worker_count, devices] : measurements) {
    const Trial& trial = devices.front().rate.trial;
    table.push_back({workload, std::string(to_string(role)), fmt::to_string(worker_count),
                     fmt::format("{:.2f}", trial.cpu_cores), format_rate(devices[0].rate),
                     format_rate(devices[1].rate),
                     devices.size() > 2 ? format_rate(devices[2].rate) : "-",
                     fmt::format("{:.4f}%", trial.loss_ratio * 100),
                     fmt::to_string(trial.spoofed_count), fmt::to_string(trial.p99_latency / 1us)});
  }
  return table;
}

Table tabulate_saturation(std::span<const Measurement> measurements) {
  Table table{{"SATURATION: MEDIAN (WORST)", "TAGGED MPPS", "UNTAGGED MPPS", "RATIO", "IPSEC MPPS",
               "RATIO"}};
  for (const auto& [workload, role, worker_count, devices] : measurements) {
    const std::vector<double>& tagged_pps = devices.front().saturation_pps;
    if (tagged_pps.empty()) continue;
    std::vector row{fmt::format("{} {} x{}", workload, to_string(role), worker_count),
                    summarize_saturation(devices.front())};
    for (const DeviceResult& other : std::span(devices).subspan(1)) {
      std::vector<double> ratios;
      std::ranges::transform(tagged_pps, other.saturation_pps, std::back_inserter(ratios),
                             std::divides());
      row.insert(row.end(), {summarize_saturation(other), summarize_values(ratios, 1)});
    }
    row.resize(table.front().size(), "-");
    table.push_back(row);
  }
  return table;
}

}  // namespace zanmere
