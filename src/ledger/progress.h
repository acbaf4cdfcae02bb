#pragma once

#include <map>
#include <optional>
#include <string>

#include "ledger/ledger.h"

// The rules by which a saved revision becomes confirmed and then settled.

namespace zanmere {

/// The most that a router has acknowledged. It stays true after the router disconnects or restarts.
struct RouterPosition {
  Revision applied_revision = 0;
  /// The newest revision that the router had applied after learning of its confirmation.
  Revision confirmed_revision = 0;
};

/// By signing key.
using RouterPositions = std::map<PublicKey, RouterPosition>;

/// Returns the newest revision that at least half of the witnesses of each earlier one, back to the
/// last confirmed one, have applied. No majority can then attest an earlier revision.
[[nodiscard]] Revision compute_confirmed_revision(const Ledger& ledger,
                                                  const RouterPositions& positions);

/// Returns the newest revision whose confirmation every router has applied, or that is settled.
[[nodiscard]] Revision compute_settled_revision(const Ledger& ledger,
                                                const RouterPositions& positions);

/// Returns whether `revision` is settled in this alliance and below `participant`, or below every
/// participant if that is absent, and no revoked router there can still use an earlier one.
[[nodiscard]] bool is_settled_below(const Ledger& ledger, Revision revision,
                                    std::optional<ParticipantId> participant = std::nullopt);

/// Returns what the change saved as `revision` waits for, or `std::nullopt` if it is complete.
[[nodiscard]] std::optional<std::string> describe_wait(const Ledger& ledger,
                                                       const RouterPositions& positions,
                                                       Revision revision, Completion completion);

}  // namespace zanmere
