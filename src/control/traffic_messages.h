#pragma once

#include <string>
#include <vector>

#include "alliance/protocol_version.h"
#include "net/range_set.h"

// The control messages that find the traffic which the end of a trial would cut off. Append new
// fields only (see codec.h).

namespace zanmere {

constexpr ProtocolVersion kUnlistedTrafficVersion = 5;
/// A router's reply with this many entries fits `kMaxUnadmittedMessageSize`.
constexpr std::size_t kMaxUnlistedPrefixCount = 64;

/// Recent traffic that has passed a member's router only because its network is on trial.
struct UnlistedTraffic {
  /// A /24 or /48 with an address that is neither the member's nor a listed customer's.
  Prefix prefix;
  /// The router has seen it as a source on the inside, and as a destination on the outside.
  bool is_source = false;
  bool is_destination = false;
  /// The address is in the federation's address space.
  bool is_protected = false;
  /// The registries set these two.
  std::string router;
  bool is_below_child = false;

  bool operator==(const UnlistedTraffic&) const = default;
};

struct TrafficSurvey {
  std::vector<UnlistedTraffic> traffic;
  /// The names of the routers and child alliances that have not answered in time.
  std::vector<std::string> silent_nodes;

  bool operator==(const TrafficSurvey&) const = default;
};

/// Leader to a member's router or a child registry: asks for the `UnlistedTraffic` of the router,
/// or of the members in and below the child that have unenforced `addresses`.
struct TrafficRequest {
  Since<kUnlistedTrafficVersion> since_version_5;
  std::uint64_t query_id = 0;
  RangeSet addresses;
  /// How long a child may wait for its own participants.
  std::uint32_t timeout_ms = 0;
};

struct TrafficReply {
  Since<kUnlistedTrafficVersion> since_version_5;
  std::uint64_t query_id = 0;
  TrafficSurvey survey;
};

}  // namespace zanmere
