#pragma once

#include "path/neighbor.h"

// A member router of release 0.2.0 delivers a resent packet while a sibling is down only if every
// sender reports a fence for that sibling. Later releases ignore these reports.

namespace zanmere {

/// Returns whether `receiver` is one of a member's several routers, and may run release 0.2.0.
[[nodiscard]] bool may_need_fence(const ForwardingTable& table, const Neighbor& receiver) noexcept;

/// Returns the fence of a failed sibling of `receiver`, or an empty report. Successive values of
/// `acknowledgement_count` take those siblings round-robin.
[[nodiscard]] SiblingReport make_fence_report(const Neighbor& receiver,
                                              unsigned acknowledgement_count) noexcept;

}  // namespace zanmere
