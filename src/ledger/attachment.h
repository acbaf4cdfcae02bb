#pragma once

#include <optional>
#include <string>

#include "alliance/state.h"

namespace zanmere {

/// The first grant replaces the protected ranges and the stages that `state` has as a root. Returns
/// what an administrator must do first, if the grant of `parent` to its participant `child` would
/// cut off a member or lower an enforced address.
[[nodiscard]] std::optional<std::string> describe_attachment_conflict(const AllianceState& state,
                                                                      const AllianceState& parent,
                                                                      const Participant& child);

}  // namespace zanmere
