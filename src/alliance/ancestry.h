#pragma once

#include "alliance/certificate.h"

// Whether one state descends from another. Replicas that have lost more disks than a registry
// tolerates can certify two histories of one incarnation. The revisions of one leader are linear,
// so two states that have the same `Branch` at a revision share that revision and all before it.

namespace zanmere {

/// A state can neither confirm nor exclude a revision from before this many branches.
constexpr std::size_t kMaxBranchCount = 128;

[[nodiscard]] HistoryPosition get_position(const AllianceState& state);
[[nodiscard]] HistoryPosition get_position(const StateCertificate& certificate);

/// Records that the revision of `state` belongs to `branch`.
void record_branch(AllianceState& state, BranchId branch);

/// Returns whether `position` is known to be that of `state` or of an earlier revision of it, in
/// the same incarnation.
[[nodiscard]] bool descends_from(const AllianceState& state, const HistoryPosition& position);

/// Returns whether the revision of `position` is known to be another in the history of `state`.
/// Returns false for a later revision and for another incarnation.
[[nodiscard]] bool diverges_from(const AllianceState& state, const HistoryPosition& position);

}  // namespace zanmere
