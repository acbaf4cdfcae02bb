#pragma once

#include "ledger/core/ledger.h"

// A `StartDeparture` has three steps, each of which waits until the previous one is settled: the
// member's addresses become announced, the state tells its routers to pass traffic natively, and
// the member is removed. Witnesses relay states, so the second step also reaches a router that has
// no connection to the registry.

namespace zanmere {

/// Throws `InputError` if `member` could not leave even after its addresses have become announced.
void validate_departure_start(const Participant& member);

/// `member` belongs to `next`.
void start_departure(AllianceState& next, Participant& member);

/// Throws `InputError` if `member` is leaving, because a change would then undo its departure.
void refuse_leaving_member(const Participant& member);

/// Requires that no router tags or drops the traffic of `member` any more.
void validate_departure(const AllianceState& state, const Participant& member);

/// Marks the revoked keys of `member`, which may be null, as those of departed routers.
void record_departure(Ledger& ledger, const Participant* member);

/// Updates `Participant::self_relaxed` for the `changes` that have made `next`, and enforces those
/// addresses of an expelled member. A member could otherwise keep its traffic accepted.
void track_self_relaxation(const AllianceState& previous, AllianceState& next,
                           const PublicKey& actor_key, const std::vector<Change>& changes);

/// Commits one step of a departure as a new revision. Returns false if none is due.
bool advance_departures(Ledger& ledger);

}  // namespace zanmere
