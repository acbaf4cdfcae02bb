#pragma once

#include <functional>
#include <vector>

#include "alliance/state.h"

// Which nodes are the witnesses of a state.

namespace zanmere {

/// With three borders that gives nine votes, of which two carriers have at most four.
constexpr std::size_t kMaxAuxiliaryVoteCount = 6;
constexpr std::size_t kMaxAuxiliaryWitnessesPerVote = 3;
/// No more primary witnesses are dropped, because a single one would be a quorum by itself.
constexpr std::size_t kMinPrimaryWitnessCount = 2;

/// From `kManyBordersVersion`, at most this many borders of one participant are witness servers.
/// Every router of the alliance connects to each server, and asks it for leases in an outage.
constexpr std::size_t kMaxServerCountPerParticipant = 5;

/// The replicas are the primary witnesses of a state that has auxiliary witnesses or
/// `keeps_replicas`, but no border that is a witness server.
[[nodiscard]] bool is_replica_witness(const Witness& witness);
/// Returns whether a replica of `state` has `name` whenever it is a witness.
[[nodiscard]] bool has_replica_witness_name(const AllianceState& state, std::string_view name);

/// Returns the borders to which routers connect: the primary witnesses and, up to each
/// participant's limit, dropped borders. A border that is not listed still answers a router with an
/// older state.
[[nodiscard]] std::vector<const Router*> list_witness_servers(const AllianceState& state);

/// Returns the addresses of the witness servers or, if there is none, `replicas`. `state` may be
/// older than their appointment.
[[nodiscard]] std::vector<ServerAddress> list_witness_addresses(const AllianceState& state,
                                                                const ReplicaSet& replicas);

/// Returns `selection` without the nodes that do not exist or exceed a limit, and with the
/// unstarted routers of `state`.
[[nodiscard]] WitnessSelection limit_selection(const AllianceState& state,
                                               const WitnessSelection& selection);

/// Makes the limited `selection` that of `state`. It can remove unstarted routers, but add none.
void apply_selection(AllianceState& state, const WitnessSelection& selection);

/// Marks the borders that `next` adds as unstarted if they would be a quorum, whose silence would
/// block every confirmation.
void record_unstarted_borders(const AllianceState& previous, AllianceState& next);

/// Returns the witnesses in the order of the participants. The result keeps the limits above,
/// whatever `selection` is. Without a selection, each primary witness has a vote of its own.
[[nodiscard]] std::vector<Witness> list_witnesses(const AllianceState& state,
                                                  const std::optional<WitnessSelection>& selection);
[[nodiscard]] inline std::vector<Witness> list_witnesses(const AllianceState& state) {
  return list_witnesses(state, state.witness_selection);
}

using RouterPredicate = std::function<bool(const Router&)>;
using ReplicaPredicate = std::function<bool(const ServerAddress&)>;

/// Returns the selection that keeps each router for which `is_running` holds, drops the others
/// and gives the free votes to participants with a running router. Of more running borders than
/// can be servers, it prefers those in different networks, and then the current witnesses.
[[nodiscard]] WitnessSelection select_witnesses(const AllianceState& state,
                                                const RouterPredicate& is_running);

/// Returns the replica to drop from the witnesses of `state`, if `is_running` is false for any.
[[nodiscard]] std::optional<PublicKey> select_dropped_replica(const AllianceState& state,
                                                              const ReplicaPredicate& is_running);

}  // namespace zanmere
