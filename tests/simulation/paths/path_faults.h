#pragma once

#include "simulation/paths/path_network.h"

namespace zanmere::simulation {

struct Fault {
  const char* name;
  /// Starts the fault at a border.
  void (*start)(PathNetwork&, PathRouter&);
  /// The delay is at most two round trips and 100 ms, and otherwise `max_delay_ms`.
  bool is_process_fault = false;
  int max_delay_ms = 999;
};

template <typename Predicate>
void drop_datagrams(PathNetwork& network, Predicate is_dropped) {
  network.faults.emplace_back([=](Transmission& transmission) {
    if (is_dropped(transmission)) transmission.delays.clear();
  });
}

/// Returns each kind of fault of a border or a path that leaves another path.
[[nodiscard]] std::vector<Fault> list_border_faults();

}  // namespace zanmere::simulation
