#include "simulation/history.h"

namespace zanmere::simulation {

void History::record_state(const AllianceState& state) {
  require_that(states_.try_emplace(state.version, state).first->second == state,
               "P3: {} has two different states with revision {}", state.name,
               state.version.revision);
}

std::optional<Duration> History::get_confirmation_time(Revision revision) const {
  const auto entry = confirmation_times_.lower_bound(revision);
  return entry == confirmation_times_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace zanmere::simulation
