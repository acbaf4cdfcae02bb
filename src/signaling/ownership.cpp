#include "signaling/ownership.h"

namespace zanmere {

bool is_sole_owner(const AllianceState& state, const Participant& participant,
                   const RangeSet& addresses) {
  if (participant.admission_revision != 0 || participant.receivable.overlaps(addresses))
    return false;
  if (participant.kind != ParticipantKind::kEdge) return (addresses - participant.owned).empty();
  return state.delegation && (addresses - state.protected_ranges).empty() &&
         !state.delegation->ranges.overlaps(addresses);
}

}  // namespace zanmere
