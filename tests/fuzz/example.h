#pragma once

#include "simulation/federation.h"

namespace zanmere::fuzz {

/// A simulated federation that is the same in every run. None of its hosts is started.
struct Example {
  simulation::EventCounts event_counts;
  simulation::Scheduler scheduler{0, false, event_counts};
  simulation::Federation federation{scheduler};
  simulation::Alliance& root = federation.alliances[0];
  simulation::Alliance& child = federation.alliances[1];
  /// A border of `child`, and so a witness of both alliances.
  simulation::RouterHost& border = federation.routers[0];

  /// Returns one encoded control message of each type, and one request with each type of change.
  [[nodiscard]] std::vector<Bytes> make_messages() const;
};

}  // namespace zanmere::fuzz
