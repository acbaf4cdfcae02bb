#pragma once

#include <string>

#include "base/time.h"
#include "lab/manifest.h"

// Both functions throw `InputError` for a refusal and `IncompleteError` after `timeout`.

namespace zanmere {

/// Adds `alliance` to a running lab, with the members and any lower alliances of `members_file`,
/// and runs its nodes. It has no parent until `attach_alliance`.
void create_alliance(const Path& directory, const std::string& alliance, const Path& members_file,
                     Duration timeout);

/// Adds a running `alliance`, new or removed, to its parent, delegates its participants' prefixes
/// to it and waits until it enforces the federation's protected set.
void attach_alliance(const Path& directory, const std::string& alliance, Duration timeout);

}  // namespace zanmere
