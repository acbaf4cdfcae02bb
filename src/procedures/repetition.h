#pragma once

#include "alliance/change.h"

// Configuration management runs each command again. A command whose changes the state already has
// therefore succeeds without a request. Any other goes to the registry, which saves or refuses it.

namespace zanmere {

/// Returns the addresses that `has_changes` needs of the state, or `std::nullopt` for all.
[[nodiscard]] std::optional<RangeSet> find_change_scope(const std::vector<Change>& changes);

/// Returns whether `state` is already what each of `changes` asks for. The changes may still have
/// to be confirmed or settled.
[[nodiscard]] bool has_changes(const AllianceState& state, const std::vector<Change>& changes);

/// Returns whether `change` takes something away. The state also lacks a mistyped name or prefix,
/// so such a change is a repetition only if `repeats_removal` holds for a saved one.
[[nodiscard]] bool is_removal(const Change& change);
[[nodiscard]] bool repeats_removal(const Change& change, const Change& saved);

}  // namespace zanmere
