#pragma once

#include "net/route_survey.h"
#include "rules/forwarding_snapshot.h"

namespace zanmere {

/// Returns a few addresses of each family that are spread over the prefixes of `addresses`.
[[nodiscard]] std::vector<Address> select_sample_addresses(const RangeSet& addresses);

/// Decides from successive surveys whether delivered packets reach the member's network.
///
/// Unused prefixes look like lost routes. A family without routes therefore only goes to a sibling,
/// which is harmless. The router is unready only if it has had routes, and has lost all of them.
class InsideRouteTracker {
 public:
  /// Forgets the earlier surveys if that changes the samples.
  void set_own_addresses(const RangeSet& addresses);
  [[nodiscard]] const std::vector<Address>& get_samples() const { return samples_; }

  [[nodiscard]] InsideRoutes evaluate_survey(const RouteSurvey& survey);

 private:
  std::vector<Address> samples_;
  /// By `Family`.
  std::array<std::uint32_t, 2> max_inside_counts_{};
  bool has_had_routes_ = false;
};

}  // namespace zanmere
