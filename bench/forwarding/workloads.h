#pragma once

#include <string>
#include <vector>

#include "forwarding/role_testbed.h"

namespace zanmere {

/// Returns the standard workloads. `plain` appears twice, with 1 and with 8 workers.
[[nodiscard]] std::vector<Workload> list_workloads();

struct Measurement {
  std::string workload;
  Role role = Role::kIngress;
  /// Below the workload's if the machine has too few CPUs.
  std::size_t worker_count = 0;
  RateResult tagged;
  RateResult untagged;
};

struct Campaign {
  std::vector<Role> roles;
  AddressPlan plan;
  std::uint64_t seed = 0;
  /// Skips the long trials.
  bool is_quick = false;
};

/// Measures the router and the untagged baseline, alternately, in each role and each of `variants`
/// of one workload. Takes under 8 minutes, or under 30 s if the campaign is quick.
[[nodiscard]] std::vector<Measurement> measure_workload(const std::vector<Workload>& variants,
                                                        const Campaign& campaign);

}  // namespace zanmere
