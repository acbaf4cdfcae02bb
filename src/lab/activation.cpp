#include "lab/activation.h"

#include <boost/range/adaptor/reversed.hpp>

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
  // This includes the removed alliances, which could otherwise not be attached again.
  for (const std::string& alliance : boost::adaptors::reverse(lab.manifest.alliances)) {
    if (registries.read_state(alliance, RangeSet()).active_version == kNewestVersion) continue;
    registries.submit_changes(alliance, {ActivateVersion{kNewestVersion, /*is_forced=*/true}},
                              ChangeOutcome::kComplete);
  }
  report_progress(fmt::format("activated protocol version {}", kNewestVersion));
} catch (const InputError& error) {
  report_progress(fmt::format("the lab keeps its protocol version: {}", error.what()));
}

}  // namespace zanmere
