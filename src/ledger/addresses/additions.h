#pragma once

#include "ledger/core/editor.h"

// What follows from the prefixes that one request registers, taken together.

namespace zanmere {

/// Returns whether `changes` make the root `state` enforce unprotected addresses at once. Their
/// traffic is then dropped until every alliance has applied that.
[[nodiscard]] bool enforces_new_addresses(const AllianceState& state,
                                          const std::vector<Change>& changes);

/// Checks the `AdditionOptions` of `changes`, which lead from `previous` to `next`, and requests
/// the stages that they ask for. Throws `InputError`.
void apply_additions(const AllianceState& previous, AllianceState& next,
                     const std::vector<Change>& changes, const ChangeContext& context);

}  // namespace zanmere
