#include "router/link_stations.h"

#include <utility>

#include "base/search.h"
#include "net/ip_packet.h"

namespace zanmere {

bool LinkStationTracker::poll_stations(std::span<const ForwardingCounters> workers,
                                       PortGroup& ports) {
  if (unlisted_addresses_.empty()) return false;
  std::vector<DropSample> samples;
  for (const ForwardingCounters& counters : workers) counters.drop_sampler.append_samples(samples);
  const std::set previous_times = std::exchange(sample_times_, {});
  std::vector<Address> candidates;
  for (const DropSample& sample : samples) {
    if (sample.reason != DropReason::kSourceNotOwned || !sample.is_from_inside) continue;
    sample_times_.insert(sample.time_since_epoch);
    // A sample can be truncated, so only its fixed IP header is read.
    const ByteView header = sample.get_bytes();
    const Address source = get_ipv6_bit(header) != 0 ? load_address(Family::kIpv6, &header[8])
                                                     : load_address(Family::kIpv4, &header[12]);
    if (!previous_times.contains(sample.time_since_epoch) && unlisted_addresses_.contains(source))
      candidates.push_back(source);
  }
  const std::vector stations = ports.survey_inside_stations(candidates);
  return std::exchange(stations_, stations) != stations;
}

RangeSet LinkStationTracker::get_unused_addresses() const {
  return unlisted_addresses_ - RangeSet(transform_elements(stations_, [](const Address& address) {
           return make_prefix(address, get_bit_count(address.family));
         }));
}

}  // namespace zanmere
