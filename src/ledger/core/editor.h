#pragma once

#include "ledger/core/ledger.h"

namespace zanmere {

enum class ParentStatus : std::uint8_t { kRemoved, kListed, kUnreachable };

/// Those of `ranges` that `member` holds unenforced were relaxed by its own administrator.
struct SelfRelaxation {
  ParticipantId member{};
  RangeSet ranges;

  bool operator==(const SelfRelaxation&) const = default;
};

/// What the leader adds to a request so that every replica computes the same result.
struct ChangeContext {
  WallTime time;
  Secret entropy{};
  /// The witnesses that are not connected to the leader.
  std::vector<RouterId> absent_witnesses;
  /// False in the log entries of version 0.1, which saved names that differ only in letter case.
  bool checks_name_case = false;
  /// For a request with new address space: the children in or below which a registry is silent.
  std::vector<ParticipantId> unreachable_children;
  /// For `DetachParent`: what the parent's leader says about this alliance.
  ParentStatus parent_status = ParentStatus::kRemoved;
  /// For the activation of `kProtocolVersion4`, whose log entry has the preceding version. No
  /// release that lacks the field applies that entry.
  Since<kRollingUpgradeVersion> since_version_3;
  std::vector<SelfRelaxation> self_relaxations;
  Since<kProtocolVersion4> since_version_4;
  /// See `list_cancelled_prefixes`.
  PrefixList cancelled_prefixes;
};

/// Returns a copy of `state` with the next revision number.
[[nodiscard]] AllianceState begin_revision(const AllianceState& state);

/// Returns the next revision of `ledger.state`, with `changes` made and ownership not yet updated.
/// Throws `InputError` if one of them is invalid.
[[nodiscard]] AllianceState edit_state(const Ledger& ledger, const std::vector<Change>& changes,
                                       const ChangeContext& context);

}  // namespace zanmere
