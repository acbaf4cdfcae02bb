#include "alliance/ancestry.h"

#include "base/search.h"

namespace zanmere {
namespace {

/// Returns the branch of `version` in the history of `state`, if `state` records it.
std::optional<BranchId> find_branch(const AllianceState& state, Version version) {
  if (version.incarnation != state.version.incarnation || version > state.version)
    return std::nullopt;
  const auto next =
      std::ranges::upper_bound(state.branches, version.revision, {}, &Branch::first_revision);
  if (next != state.branches.begin()) return std::prev(next)->id;
  return state.branches.size() < kMaxBranchCount ? std::optional(BranchId{}) : std::nullopt;
}

}  // namespace

HistoryPosition get_position(const AllianceState& state) {
  return {state.version, state.branches.empty() ? BranchId{} : state.branches.back().id};
}

HistoryPosition get_position(const StateCertificate& certificate) {
  return {certificate.version, certificate.branch};
}

void record_branch(AllianceState& state, BranchId branch) {
  if (get_position(state).branch != branch)
    append_bounded(state.branches, {state.version.revision, branch}, kMaxBranchCount);
}

bool descends_from(const AllianceState& state, const HistoryPosition& position) {
  return find_branch(state, position.version) == position.branch;
}

bool diverges_from(const AllianceState& state, const HistoryPosition& position) {
  return find_branch(state, position.version).value_or(position.branch) != position.branch;
}

}  // namespace zanmere
