#pragma once

#include <boost/random/mersenne_twister.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "net/range_set.h"

// The traffic model: which flows exist, how often each one sends, and how large its packets are.

namespace zanmere {

using TrafficRandom = boost::random::mt19937_64;

/// Share of the packets that are IPv6, if a source and a destination own both families.
constexpr double kIpv6Share = 0.3;
constexpr double kNetworkZipfExponent = 1.0;
constexpr std::size_t kDefaultFlowCount = 65'536;
/// The largest of `kDefaultFlowCount` flows then carries 2.4% of the packets.
constexpr double kDefaultFlowExponent = 0.8;

constexpr std::size_t kMinTestPacketSize = 64;
constexpr std::size_t kMaxTestPacketSize = 1400;

enum class SizeMix : std::uint8_t {
  kImix,     ///< 64, 576 and 1,400 bytes at 7:4:1.
  kSmall,    ///< 64 bytes.
  kLarge,    ///< 64 and 1,400 bytes at 3:7, for a mean of 1,000 bytes.
  kUniform,  ///< Uniform in 64..1,400 bytes.
};

[[nodiscard]] std::size_t draw_packet_size(SizeMix mix, TrafficRandom& random);

/// A member, or any other owner of addresses, as an end of flows.
struct TrafficNetwork {
  RangeSet owned;
  bool is_source = true;
  bool is_destination = true;
};

struct TrafficFlow {
  Address source;
  Address destination;
  /// Indexes into the networks that `generate_flows` was given.
  std::uint32_t source_index = 0;
  std::uint32_t destination_index = 0;
  /// Share of all packets. The weights of all flows sum to 1.
  double weight = 0;
};

/// Returns a random address of `family` in `ranges`, which must have one.
[[nodiscard]] Address draw_address(const RangeSet& ranges, Family family, TrafficRandom& random);

/// Returns `flow_count` flows between distinct networks, by descending weight. Flow weights,
/// sources and destinations follow Zipf distributions, and the lightest flows go round the networks
/// so that each has traffic. Equal arguments give equal flows on every host.
/// Throws `InputError` if no source has a destination in one of its address families.
[[nodiscard]] std::vector<TrafficFlow> generate_flows(std::span<const TrafficNetwork> networks,
                                                      std::size_t flow_count,
                                                      std::uint64_t random_seed,
                                                      double flow_exponent = kDefaultFlowExponent);

}  // namespace zanmere
