#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/time.h"
#include "net/address_sampler.h"
#include "net/range_set.h"
#include "net/route_survey.h"

namespace zanmere {

/// Finds the parts of the member's network that get tagged packets but have no route to the inside.
/// Fixed samples would miss a small part, so it follows the destinations of the packets themselves.
class DestinationTracker {
 public:
  /// The workers add the destinations of some tagged packets to it.
  [[nodiscard]] AddressSampler& get_sampler() { return sampler_; }

  /// Returns the addresses whose routes are to be surveyed at `now`.
  [[nodiscard]] const std::vector<Address>& select_destinations(BootTime now);
  /// Takes the result of a survey, which may repeat the previous one.
  void record_routes(const DestinationRoutes& routes);
  /// Returns null if no address is unrouted. The pointer changes only if the addresses do.
  [[nodiscard]] const std::shared_ptr<const RangeSet>& get_unrouted_addresses() const {
    return unrouted_addresses_;
  }
  /// The same for the addresses whose last survey has found a route.
  [[nodiscard]] const std::shared_ptr<const RangeSet>& get_routed_addresses() const {
    return routed_addresses_;
  }

 private:
  struct Destination {
    /// Absent until it has been surveyed.
    std::optional<bool> is_routed;
    BootTime sample_time;
    BootTime selection_time;
  };

  void update_addresses(bool is_routed, std::shared_ptr<const RangeSet>& addresses) const;

  AddressSampler sampler_;
  std::map<Address, Destination> destinations_;
  std::vector<Address> selection_;
  BootTime next_selection_time_;
  std::shared_ptr<const RangeSet> unrouted_addresses_;
  std::shared_ptr<const RangeSet> routed_addresses_;
};

}  // namespace zanmere
