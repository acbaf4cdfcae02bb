#pragma once

#include <deque>

#include "forwarding/role_topology.h"
#include "router/worker.h"

namespace zanmere {

/// The baseline: the router's sockets, workers, bundling and batched I/O, with one destination
/// lookup per packet and nothing else. Its bundles have no header.
class UntaggedRouter {
 public:
  /// `neighbors` must outlive the router.
  UntaggedRouter(const DataPlaneConfig& config, std::span<const Neighbor> neighbors);

 private:
  /// A label is the index of a neighbor plus 1.
  RangeTable labels_;
  RouterSockets sockets_;
  std::vector<ForwardingCounters> counters_;
  std::deque<Worker> workers_;
};

}  // namespace zanmere
