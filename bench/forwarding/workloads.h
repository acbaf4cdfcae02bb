#pragma once

#include <string>
#include <vector>

#include "forwarding/role_testbed.h"

namespace zanmere {

/// Returns the standard workloads. `plain` appears twice, with 1 and with 8 workers.
[[nodiscard]] std::vector<Workload> list_workloads();

struct DeviceResult {
  RateResult rate;
  /// What the device forwards when it is offered more, by round. Empty for UDP sockets.
  std::vector<double> saturation_pps;
  /// The rounds in which the generator or the sink was the bottleneck.
  std::size_t limited_round_count = 0;
};

struct Measurement {
  std::string workload;
  Role role = Role::kIngress;
  /// Below the workload's if the machine has too few CPUs.
  std::size_t worker_count = 0;
  /// By `DeviceKind`. The IPsec gateway is absent from most workloads.
  std::vector<DeviceResult> devices;
};

struct Campaign {
  std::vector<Role> roles;
  std::map<TableSize, AddressPlan> plans;
  std::uint64_t random_seed = 0;
  /// Skips the long trials.
  bool is_quick = false;
  /// If not set, only saturation is measured.
  bool has_rates = true;
};

/// Measures the router and the devices to compare it with in each role and each of `variants`
/// of one workload. Takes under 8 minutes, or under 30 s if the campaign is quick.
[[nodiscard]] std::vector<Measurement> measure_workload(const std::vector<Workload>& variants,
                                                        const Campaign& campaign);

}  // namespace zanmere
