#pragma once

#include "alliance/state.h"

namespace zanmere {

/// Returns whether `participant` of `state` owns all of `addresses`, outside any transfer. Only
/// then may its signal affect the packets to them. A right to send from them does not suffice.
[[nodiscard]] bool is_sole_owner(const AllianceState& state, const Participant& participant,
                                 const RangeSet& addresses);

}  // namespace zanmere
