#pragma once

#include "ledger/editor.h"

namespace zanmere {

/// Throws the `InputError` with which `ledger` would refuse `changes` from an administrator of the
/// whole alliance. It is a `LimitError` if they exceed a limit.
void preview_changes(const Ledger& ledger, const std::vector<Change>& changes,
                     const ChangeContext& context = {.checks_name_case = true});

}  // namespace zanmere
