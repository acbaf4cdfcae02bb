#pragma once

#include "ledger/editor.h"

namespace zanmere {

/// Returns whether `changes` register prefixes on trial. The leader must then preview them, because
/// the ledger itself does not refuse a trial of enforced addresses.
[[nodiscard]] bool starts_trial(const std::vector<Change>& changes);

/// Throws the `InputError` with which the registry would refuse `changes` from an administrator of
/// the whole alliance. It is a `LimitError` if they exceed a limit.
void preview_changes(const Ledger& ledger, const std::vector<Change>& changes,
                     const ChangeContext& context = {.checks_name_case = true});

}  // namespace zanmere
