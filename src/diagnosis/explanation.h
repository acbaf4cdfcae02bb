#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/address.h"

namespace zanmere {

struct ForwardingSnapshot;

struct NextHop {
  std::string router;
  Endpoint endpoint;
};

/// What the router does with a packet that arrives in one particular way.
struct ExplainedArrival {
  /// "inside", "outside_bare" or "outside_tagged", which assumes a valid tag of the source's owner.
  std::string arrival;
  /// "drop", "tag", "deliver" or "upstream".
  std::string action;
  /// The metric label of a drop.
  std::optional<std::string> drop_reason;
  std::string rule;
  /// For "tag": the routers over which flows are now spread.
  std::vector<NextHop> next_hops;
};

struct Explanation {
  std::string source_owner;
  std::string destination_owner;
  std::vector<ExplainedArrival> arrivals;
};

/// Applies the packet path's own lookups and rules, and changes nothing.
/// Throws `InputError` if the addresses are of different families.
[[nodiscard]] Explanation explain_packet(const ForwardingSnapshot& snapshot, Instant now,
                                         const Address& source, const Address& destination);

}  // namespace zanmere
