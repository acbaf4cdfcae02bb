#pragma once

#include <functional>
#include <string>
#include <vector>

#include "alliance/signed_state.h"
#include "ledger/ledger.h"

namespace zanmere {

/// A signed state whose digest and signature are intact, but whose signer is not yet trusted.
struct StateCandidate {
  /// A file or witness, for messages.
  std::string origin;
  SignedStatePointer state;
};

/// Returns the current state of each witness, or null for one that does not answer.
using WitnessQuery =
    std::function<std::vector<SignedStatePointer>(const std::vector<ServerAddress>& witnesses)>;

struct RecoverySources {
  AllianceDescriptor descriptor;
  /// The state of a backup, which is trusted as the descriptor is.
  std::optional<AllianceState> backup;
  /// States from routers' disks.
  std::vector<StateCandidate> signed_states;
};

struct RecoveredState {
  std::string origin;
  AllianceState state;
  /// Why a newer confirmed state may exist, whose loss could revive a removed member; else empty.
  std::string risk;
};

/// Returns the newest state among `sources` and the witnesses of the states that it finds.
///
/// A signer is trusted if the newest of the descriptor, the backup and the older trusted states
/// lists it as a replica. Throws `InputError` if there is no state, if one is of another alliance,
/// or if the newest has no trusted signer.
[[nodiscard]] RecoveredState find_newest_state(RecoverySources sources,
                                               const WitnessQuery& query_witnesses);

/// Makes `administrator` part of a ledger that `recover_ledger` has just returned, instead of any
/// other of that name. Throws `InputError` if its name is invalid or its key has another role.
void appoint_administrator(Ledger& ledger, const Administrator& administrator);

/// The `WitnessQuery` over the network. `key` must belong to an administrator or a router.
[[nodiscard]] std::vector<SignedStatePointer> fetch_witness_states(
    const std::vector<ServerAddress>& witnesses, const AllianceId& alliance, const SigningKey& key,
    Duration timeout);

}  // namespace zanmere
