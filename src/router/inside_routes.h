#pragma once

#include <set>

#include "net/route_survey.h"
#include "rules/forwarding_snapshot.h"

namespace zanmere {

/// Returns a few addresses of each family that are spread over the prefixes of `addresses`.
[[nodiscard]] std::vector<Address> select_sample_addresses(const RangeSet& addresses);

/// Decides from successive surveys whether delivered packets reach the member's network.
///
/// Unused prefixes look like lost routes. A family without routes therefore only goes to a sibling,
/// which is harmless. The router is unready only if it has had routes, and has lost all of them.
/// That ends as soon as no sibling is ready, because the operator may have changed the routes of
/// all.
class InsideRouteTracker {
 public:
  /// Forgets the earlier surveys if that changes the samples.
  void set_own_addresses(const RangeSet& addresses);
  [[nodiscard]] const std::vector<Address>& get_samples() const { return samples_; }
  /// The samples of each family whose probes an edge router has answered with Time Exceeded.
  [[nodiscard]] const std::set<Address>& get_answered_samples() const { return answered_samples_; }
  void set_answered_samples(std::set<Address> samples) { answered_samples_ = std::move(samples); }

  [[nodiscard]] InsideRoutes evaluate_survey(const RouteSurvey& survey,
                                             bool has_ready_sibling = true, BootTime now = {});

 private:
  /// Returns whether the edge router has stopped answering the probes of `family`.
  bool have_answers_stopped(Family family, std::uint32_t expired_count);

  std::vector<Address> samples_;
  /// By `Family`.
  std::array<std::uint32_t, 2> max_inside_counts_{};
  std::set<Address> answered_samples_;
  /// Absent if the router has had no routes, or if their loss no longer makes it unready.
  std::optional<BootTime> last_routed_time_;
  bool has_lacked_ready_sibling_ = false;
};

}  // namespace zanmere
