#pragma once

#include "alliance/change.h"

namespace zanmere {

/// `changes` lead from `previous` to `next` by the rules before `kProtocolVersion4`. Throws
/// `InputError` if those rules would harm addresses that the changes do not name. Only the leader
/// makes this check, because a log entry must keep its result.
void refuse_uncorrected_effects(const AllianceState& previous, const AllianceState& next,
                                const std::vector<Change>& changes);

}  // namespace zanmere
