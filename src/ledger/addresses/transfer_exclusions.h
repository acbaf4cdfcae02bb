#pragma once

#include "alliance/state.h"

// A transfer keeps the exclusions that are in effect when the prefix moves, and gives effect to no
// other. Each function requires `kProtocolVersion4`, and a state whose holders are still those
// before the move.

namespace zanmere {

/// Gives a member the exclusions that another alliance has in its incoming prefixes. They must be
/// reported before the parent moves the prefixes.
void copy_external_exclusions(const AllianceState& state, Participant& receiver);

/// Returns the part of `ranges` for which the child alliance `receiver` has yet to report that an
/// exclusion of the present holder has begun or ended.
[[nodiscard]] RangeSet find_unreported_exclusions(const AllianceState& state,
                                                  const Participant& receiver,
                                                  const RangeSet& ranges);

/// Makes the exclusions of `receiver` within `moved` those of the present holder.
void replace_exclusions(const AllianceState& state, Participant& receiver, const RangeSet& moved);

}  // namespace zanmere
