#pragma once

#include "base/time.h"
#include "lab/manifest.h"
#include "lab/topology.h"

namespace zanmere {

/// Creates keys for `member`, delegates its prefixes where needed, adds it to its alliance and
/// runs its router. Without prefixes, it gets free ones. Returns once the change is
/// saved or, with `is_trial`, once its traffic is tagged. Joins may run concurrently, and a removed
/// member may join again.
///
/// Throws `InputError` for a refusal and `IncompleteError` after `timeout`. If the outcome is
/// unknown, the keys are kept, and repeating the call finishes the join.
LabNode join_member(const Path& directory, const MemberRecord& member, bool is_trial,
                    Duration timeout);

}  // namespace zanmere
