#pragma once

#include "lab/status.h"

namespace zanmere {

/// Raises each alliance of `lab` to this release's protocol version, children first. It reports a
/// refusal and then stops, because a router that the user has added may still have an earlier
/// release.
void activate_lab(const Lab& lab, Duration timeout, const ProgressReporter& report_progress);

}  // namespace zanmere
