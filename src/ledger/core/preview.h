#pragma once

#include "ledger/core/editor.h"

namespace zanmere {

/// Returns whether the leader must preview `changes`, because `preview_changes` has a check for
/// them that the ledger itself lacks.
[[nodiscard]] bool needs_preview(const AllianceState& state, const std::vector<Change>& changes);

/// Throws the `InputError` with which the registry would refuse `changes` from an administrator of
/// the whole alliance. It is a `LimitError` if they exceed a limit.
void preview_changes(const Ledger& ledger, const std::vector<Change>& changes,
                     const ChangeContext& context = {.checks_name_case = true});

}  // namespace zanmere
