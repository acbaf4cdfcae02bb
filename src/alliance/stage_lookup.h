#pragma once

#include "alliance/state.h"

namespace zanmere {

/// Returns the lowest stage of the protected addresses in `ranges`, if there is one.
[[nodiscard]] std::optional<Stage> find_lowest_stage(const AllianceState& state,
                                                     const RangeSet& ranges);

/// The same for the addresses that `participant` owns or is about to own.
[[nodiscard]] std::optional<Stage> find_lowest_stage(const AllianceState& state,
                                                     const Participant& participant);

}  // namespace zanmere
