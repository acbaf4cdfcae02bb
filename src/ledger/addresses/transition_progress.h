#pragma once

#include "ledger/core/command.h"

// When transitions end, and when the requests that started them are in force.

namespace zanmere {

[[nodiscard]] bool has_quarantine_ended(const Ledger& ledger, const Quarantine& quarantine);

/// Returns whether only the leader's timer, if it has one, keeps `transition` of `ledger.state`
/// from ending. Transitions that have an effect end after the earlier ones for the same addresses.
[[nodiscard]] bool is_transition_due(const Ledger& ledger, const Transition& transition);

/// Returns the next revision without the transitions that can end, and with their actions
/// performed, or `std::nullopt` if it would be the same. `observations` also changes the routers'
/// settings, and suspends trials.
[[nodiscard]] std::optional<AllianceState> end_transitions(const Ledger& ledger,
                                                           const RecordObservations& observations);

/// Returns whether a transfer keeps the grant that made `revision` from counting as settled. The
/// parent starts its grace period on that report, so every router must have the switch time by
/// then.
[[nodiscard]] bool awaits_owner_switch(const Ledger& ledger, Revision revision);

/// Records what `changes`, which have just made `state`, still wait for. Returns false for nothing.
bool track_request(AllianceState& state, const std::vector<Change>& changes);

/// Removes from the unfinished requests of `next` what has come into force.
void update_unfinished_requests(AllianceState& next);

}  // namespace zanmere
