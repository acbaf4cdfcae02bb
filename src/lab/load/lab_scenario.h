#pragma once

#include <set>
#include <string>
#include <vector>

#include "lab/load/scenario.h"
#include "lab/manifest.h"

namespace zanmere {

/// Each element of the lists is a member name, or an alliance path for all members below it.
struct TrafficSelection {
  std::vector<std::string> sources{"/"};
  std::vector<std::string> destinations{"/"};
  std::vector<std::string> exclusions;
  std::size_t flow_count = kDefaultFlowCount;
  double flow_exponent = kDefaultFlowExponent;
};

struct LabScenario {
  LoadScenario scenario;
  /// By network index.
  std::vector<std::string> member_names;
  /// The hosts of the selected members.
  std::set<Address> member_hosts;
};

/// Returns traffic between the addresses that the registries say the selected members own. The
/// flood targets the first and the last hop of the largest flows, with the keys of local routers.
/// Throws `InputError` if an element of `selection` matches no member of the lab.
[[nodiscard]] LabScenario make_lab_scenario(const Lab& lab, const TrafficSelection& selection,
                                            std::uint64_t random_seed);

}  // namespace zanmere
