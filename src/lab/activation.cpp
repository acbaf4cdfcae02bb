#include "lab/activation.h"

#include <boost/range/adaptor/reversed.hpp>

#include "base/error.h"
#include "lab/registries.h"
#include "lab/topology.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

/// An activation changes the stages of excluded addresses (see `start_stage_alignment`).
void wait_for_stage_alignment(const Lab& lab, const Registries& registries) {
  const auto is_settled = [](AllianceState state) {
    std::erase_if(state.transitions, [](const Transition& transition) {
      return transition.end == TransitionEnd::kRouterStart;
    });
    return has_holder_tracking_parent(state) && collect_unsettled_ranges(state).empty();
  };
  for (const auto& [alliance, state] : registries.read_states(lab.manifest.alliances)) {
    if (!state.delegation) continue;
    registries.wait_for_state(alliance, state.delegation->assignable - state.protected_ranges,
                              is_settled, "waits until the activation is in force everywhere");
  }
}

}  // namespace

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
  wait_for_stage_alignment(lab, registries);
  report_progress(fmt::format("activated protocol version {}", kNewestVersion));
} catch (const InputError& error) {
  report_progress(fmt::format("the lab keeps its protocol version: {}", error.what()));
}

}  // namespace zanmere
