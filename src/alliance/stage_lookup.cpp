#include "alliance/stage_lookup.h"

#include "net/embedded_address.h"

namespace zanmere {

std::optional<Stage> find_lowest_stage(const AllianceState& state, const RangeSet& addresses) {
  const RangeSet ranges = addresses - get_stageless_addresses(state.protected_ranges);
  if (ranges.overlaps(state.stages.untagged)) return Stage::kAnnounced;
  if (ranges.overlaps(state.stages.unenforced)) return Stage::kTrial;
  if (ranges.overlaps(state.protected_ranges)) return Stage::kEnforced;
  return std::nullopt;
}

std::optional<Stage> find_lowest_stage(const AllianceState& state, const Participant& participant) {
  return find_lowest_stage(state, participant.owned | participant.pending);
}

}  // namespace zanmere
