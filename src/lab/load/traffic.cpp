#include "lab/load/traffic.h"

#include <algorithm>
#include <boost/random/discrete_distribution.hpp>
#include <cmath>
#include <numeric>

#include "base/error.h"

namespace zanmere {
namespace {

double compute_zipf_weight(std::size_t index, double exponent) {
  return std::pow(static_cast<double>(index + 1), -exponent);
}

template <typename Value>
Uint128 draw_value(const RangeList<Value>& ranges, TrafficRandom& random) {
  const Range<Value>& range = *std::next(ranges.begin(), random() % ranges.size());
  const Uint128 high_bits = random();
  const Uint128 offset = high_bits << 64 | random();
  const Uint128 size = Uint128{range.last} - range.first + 1;  // Wraps to 0 for ::/0.
  return range.first + (size == 0 ? offset : offset % size);
}

/// The networks that can be one end of a flow of one family, most popular first.
class Ranking {
 public:
  Ranking(std::span<const TrafficNetwork> networks, std::span<const std::uint32_t> order,
          bool TrafficNetwork::*role, Family family) {
    std::vector<double> weights;
    for (const std::uint32_t index : order) {
      const RangeSet& owned = networks[index].owned;
      const bool lacks_family = family == Family::kIpv4 ? owned.get_ipv4_ranges().empty()
                                                        : owned.get_ipv6_ranges().empty();
      if (lacks_family || !(networks[index].*role)) continue;
      weights.push_back(compute_zipf_weight(indexes_.size(), kNetworkZipfExponent));
      indexes_.push_back(index);
    }
    distribution_.param({weights.begin(), weights.end()});
  }

  [[nodiscard]] const std::vector<std::uint32_t>& get_indexes() const { return indexes_; }

  /// Returns each network once, and afterwards draws from the Zipf distribution.
  std::uint32_t draw_index(TrafficRandom& random) {
    return indexes_[draw_count_ < indexes_.size() ? draw_count_++ : distribution_(random)];
  }

 private:
  std::vector<std::uint32_t> indexes_;
  boost::random::discrete_distribution<std::size_t> distribution_;
  std::size_t draw_count_ = 0;
};

/// Draws the flows of one address family.
class FlowSampler {
 public:
  FlowSampler(std::span<const TrafficNetwork> networks, std::span<const std::uint32_t> source_order,
              std::span<const std::uint32_t> destination_order, Family family)
      : networks_(networks),
        family_(family),
        sources_(networks, source_order, &TrafficNetwork::is_source, family),
        destinations_(networks, destination_order, &TrafficNetwork::is_destination, family) {}

  [[nodiscard]] bool has_flows() const {
    const auto& sources = sources_.get_indexes();
    const auto& destinations = destinations_.get_indexes();
    return !sources.empty() && !destinations.empty() &&
           (sources.size() > 1 || sources != destinations);
  }

  /// Requires `has_flows()`.
  TrafficFlow draw_flow(TrafficRandom& random) {
    TrafficFlow flow{.source_index = sources_.draw_index(random),
                     .destination_index = destinations_.draw_index(random)};
    while (flow.source_index == flow.destination_index) {
      if (sources_.get_indexes().size() > 1) {
        flow.source_index = sources_.draw_index(random);
      } else {
        flow.destination_index = destinations_.draw_index(random);
      }
    }
    flow.source = draw_address(networks_[flow.source_index].owned, family_, random);
    flow.destination = draw_address(networks_[flow.destination_index].owned, family_, random);
    return flow;
  }

 private:
  std::span<const TrafficNetwork> networks_;
  Family family_;
  Ranking sources_;
  Ranking destinations_;
};

std::vector<std::uint32_t> draw_permutation(std::size_t size, TrafficRandom& random) {
  std::vector<std::uint32_t> indexes(size);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::shuffle(indexes.begin(), indexes.end(), random);
  return indexes;
}

}  // namespace

std::size_t draw_packet_size(SizeMix mix, TrafficRandom& random) {
  static constexpr std::uint16_t kImixSizes[] = {64, 64,  64,  64,  64,  64,
                                                 64, 576, 576, 576, 576, 1400};
  if (mix == SizeMix::kSmall) return kMinTestPacketSize;
  if (mix == SizeMix::kLarge) return random() % 10 < 3 ? kMinTestPacketSize : kMaxTestPacketSize;
  if (mix == SizeMix::kImix) return kImixSizes[random() % std::size(kImixSizes)];
  return kMinTestPacketSize + random() % (kMaxTestPacketSize - kMinTestPacketSize + 1);
}

Address draw_address(const RangeSet& ranges, Family family, TrafficRandom& random) {
  return {family, family == Family::kIpv4 ? draw_value(ranges.get_ipv4_ranges(), random)
                                          : draw_value(ranges.get_ipv6_ranges(), random)};
}

std::vector<TrafficFlow> generate_flows(std::span<const TrafficNetwork> networks,
                                        std::size_t flow_count, std::uint64_t random_seed,
                                        double flow_exponent) {
  TrafficRandom random(random_seed);
  const auto source_order = draw_permutation(networks.size(), random);
  const auto destination_order = draw_permutation(networks.size(), random);
  FlowSampler ipv4(networks, source_order, destination_order, Family::kIpv4);
  FlowSampler ipv6(networks, source_order, destination_order, Family::kIpv6);
  if (!ipv4.has_flows() && !ipv6.has_flows()) {
    throw InputError("traffic needs a source and another destination with a common address family");
  }

  std::vector<TrafficFlow> flows;
  double total_weight = 0;
  double ipv6_weight = 0;
  for (std::size_t index = 0; index < flow_count; ++index) {
    const double weight = compute_zipf_weight(index, flow_exponent);
    total_weight += weight;
    // A random choice would let the few heaviest flows move the share by several percent.
    const bool is_below_share = ipv6_weight + weight / 2 < kIpv6Share * total_weight;
    const bool is_ipv6 = !ipv4.has_flows() || (ipv6.has_flows() && is_below_share);
    if (is_ipv6) ipv6_weight += weight;
    flows.emplace_back((is_ipv6 ? ipv6 : ipv4).draw_flow(random)).weight = weight;
  }
  for (TrafficFlow& flow : flows) flow.weight /= total_weight;
  return flows;
}

}  // namespace zanmere
