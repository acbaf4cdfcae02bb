#pragma once

#include <functional>

#include "ledger/addresses/claims.h"

// The root decides which addresses are protected, and in which stage.

namespace zanmere {

/// The limit on `count_ranges`. Every router of the federation holds these ranges.
constexpr std::size_t kMaxUnenforcedRangeCount = 4 * kMaxRequestedRangeCount;

[[nodiscard]] std::size_t count_ranges(const StageMap& stages);

/// Returns whether `action` has no other effect than on stages.
[[nodiscard]] bool concerns_stages(AddressAction action);

/// Applies an `action` that concerns stages to `target`, and ignores any other.
void set_target_stage(StageMap& target, const RangeSet& protected_ranges, AddressAction action,
                      const RangeSet& ranges);

/// Calls `set_target_stage` for the transitions of `state` in order, each with the addresses that
/// `select_ranges` returns for it.
void apply_transitions(StageMap& target, const AllianceState& state,
                       const std::function<RangeSet(const Transition&)>& select_ranges);

/// Returns the part of the newly `excluded` addresses that must keep its owner, because a router
/// may still tag its packets or require a tag. The root lowers it to announced, and the other
/// alliances follow its grants.
[[nodiscard]] RangeSet select_draining_ranges(const AllianceState& state, const RangeSet& excluded);

/// Protects the addresses that participants are entitled to, which their `owned` must hold, and
/// keeps protecting old ones until no router has them as owned. Then moves each address whose last
/// step is settled everywhere one stage towards its target.
void update_protection(AllianceState& root, const std::vector<Claim>& claims);

}  // namespace zanmere
