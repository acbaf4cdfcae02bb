#pragma once

#include <set>

#include "diagnosis/forwarding_counters.h"
#include "net/port.h"
#include "net/range_set.h"

namespace zanmere {

/// Finds the addresses of a DPDK router's links that the edge router has, although the
/// configuration does not name them. That router may send no ARP or neighbour discovery for hours,
/// so the source of each sampled drop is solicited too.
class LinkStationTracker {
 public:
  /// Sets the addresses of the links that the configuration does not give to the edge router.
  void set_unlisted_addresses(const RangeSet& addresses) { unlisted_addresses_ = addresses; }
  /// Returns whether the result of `get_unused_addresses` may have changed.
  bool poll_stations(std::span<const ForwardingCounters> workers, PortGroup& ports);
  /// Returns `RuleOptions::unused_link_addresses`.
  [[nodiscard]] RangeSet get_unused_addresses() const;

 private:
  RangeSet unlisted_addresses_;
  std::vector<Address> stations_;
  /// Of the samples at the previous poll.
  std::set<Duration> sample_times_;
};

}  // namespace zanmere
