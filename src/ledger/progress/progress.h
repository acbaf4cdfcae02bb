#pragma once

#include <map>
#include <optional>
#include <string>

#include "ledger/core/ledger.h"

// The rules by which a saved revision becomes confirmed and then settled.

namespace zanmere {

/// The most that a router has acknowledged. It stays true after the router disconnects or restarts.
struct RouterPosition {
  Revision applied_revision = 0;
  /// The newest revision that the router had applied after learning of its confirmation.
  Revision confirmed_revision = 0;
  /// By its last report, the router is a border whose lower alliance has no grant.
  bool is_detached = false;
};

/// By signing key.
using RouterPositions = std::map<PublicKey, RouterPosition>;

/// Returns whether `revision` is settled in this alliance and below `participant`, or below every
/// participant if that is absent, and no revoked router there can still use an earlier one.
[[nodiscard]] bool is_settled_below(const Ledger& ledger, Revision revision,
                                    std::optional<ParticipantId> participant = std::nullopt);

/// Requires `state.parent`.
[[nodiscard]] std::string describe_missing_delegation(const AllianceState& state);

/// Returns what the settlement of `revision` in this alliance waits for, if anything.
[[nodiscard]] std::optional<std::string> describe_settlement_wait(const Ledger& ledger,
                                                                  const RouterPositions& positions,
                                                                  Revision revision);

/// Returns what the change saved as `revision` waits for, or `std::nullopt` if it is complete.
[[nodiscard]] std::optional<std::string> describe_wait(const Ledger& ledger,
                                                       const RouterPositions& positions,
                                                       Revision revision, Completion completion);

}  // namespace zanmere
