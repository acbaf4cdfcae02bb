#include "lab/activation.h"

#include "base/error.h"
#include "lab/registries.h"
#include "lab/topology.h"

namespace zanmere {

void activate_lab(const Lab& lab, Duration timeout, const ProgressReporter& report_progress) try {
  const Registries registries(lab, timeout);
  // The root activates last, so its version is the lowest.
  if (registries.read_state(std::string(kRootAlliance), RangeSet()).active_version ==
      kNewestVersion)
    return;
  AllianceStates states = registries.read_states(lab.manifest.alliances, RangeSet());
  while (!states.empty()) {
    const auto entry = states.extract(std::prev(states.end()));
    if (entry.mapped().active_version == kNewestVersion) continue;
    registries.submit_changes(entry.key(), {ActivateVersion{kNewestVersion, /*is_forced=*/true}},
                              ChangeOutcome::kComplete);
  }
  report_progress(fmt::format("activated protocol version {}", kNewestVersion));
} catch (const InputError& error) {
  report_progress(fmt::format("the lab keeps its protocol version: {}", error.what()));
}

}  // namespace zanmere
