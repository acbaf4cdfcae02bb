#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "alliance/signed_state.h"
#include "ledger/core/ledger.h"

namespace zanmere {

/// A signed state whose digests are intact, but whose signatures are not yet verified.
struct StateCandidate {
  /// A file or witness, for messages.
  std::string origin;
  SignedStatePointer state;
};

struct WitnessAnswer {
  /// Null if the witness sends no state that is certified under the trusted descriptor.
  SignedStatePointer state;
  /// As in `Watch`.
  bool has_fresh_lease = false;
  /// Whether the witness attests `state`, as it would for a lease. One that is revoked, or has had
  /// no lease since its start, still sends its last state, but may lack a confirmed revision.
  bool is_attesting = false;
  /// The witness's wall clock minus that of this host.
  std::optional<Duration> clock_offset;
  /// From a replica's witness: the auxiliary witnesses whose valid attestations it has relayed.
  std::set<PublicKey> attesting_keys;
};

/// Returns the answer of each witness server.
using WitnessFetcher = std::function<std::vector<WitnessAnswer>(
    const std::vector<ServerAddress>& witnesses, const AllianceDescriptor& trusted)>;

struct RecoverySources {
  AllianceDescriptor descriptor;
  /// The state of a backup.
  std::optional<AllianceState> backup;
  /// The result of `verify_backup`.
  bool is_backup_verified = true;
  CertificateChain backup_chain;
  /// As in `Backup`.
  std::function<std::optional<Digest>(Version)> find_earlier_digest;
  /// States from routers' disks.
  std::vector<StateCandidate> signed_states;
};

struct RecoveredState {
  std::string origin;
  AllianceState state;
  Successions successions;
  /// Why a newer confirmed state may exist, whose loss could restore a removed member; else empty.
  std::string risk;
  /// The median of `WitnessAnswer::clock_offset`, or zero if no witness has answered.
  Duration clock_offset{};
};

/// Returns whether replicas that `trusted` leads to have signed the state and the audit log of
/// `backup`. Throws `InputError` if they differ from the backup's own certificate.
[[nodiscard]] bool verify_backup(const Ledger& backup, const AllianceDescriptor& trusted);

/// Returns the newest state among `sources` and the witnesses of the states that it finds.
///
/// A state is trusted if it is certified under the newest of the descriptor, the backup and the
/// older trusted states. Throws `InputError` if there is no state, if one is of another alliance,
/// or if the newest is not trusted. It also throws if two states are of different histories.
[[nodiscard]] RecoveredState find_newest_state(RecoverySources sources,
                                               const WitnessFetcher& query_witnesses);

/// Returns the first ledger of the recovered registry. `local_time` is this host's wall clock.
[[nodiscard]] Ledger make_recovered_ledger(Ledger backup, const RecoveredState& newest,
                                           const AllianceDescriptor& descriptor,
                                           const ReplicaSet& replicas, WallTime local_time);

/// Makes `administrator` part of a ledger that `recover_ledger` has just returned, instead of any
/// other of that name. Throws `InputError` if its name is invalid or its key has another role.
void appoint_administrator(Ledger& ledger, const Administrator& administrator);

/// Signs the first state of a recovered ledger with those of `keys` that `previous` names. Returns
/// whether a node that trusts `previous` will follow the new registry: because of these signatures,
/// or because two of its replicas remain. In that case the ledger gets a succession without
/// signatures, which the replicas complete (see `Certifier`).
bool certify_recovery(Ledger& ledger, const AllianceDescriptor& previous,
                      const std::vector<SigningKey>& keys);

/// Returns the names of the routers of `state`, in the order in which they can restart with a
/// descriptor that they would not follow. A restarted witness renews no lease of the earlier
/// incarnation. So the witness servers come last, and one of each participant before any second.
[[nodiscard]] std::vector<std::string> list_restart_order(const AllianceState& state);

/// The `WitnessFetcher` over the network. `key` must belong to an administrator or a router.
[[nodiscard]] std::vector<WitnessAnswer> fetch_witness_states(
    const std::vector<ServerAddress>& witnesses, const AllianceDescriptor& trusted,
    const SigningKey& key, Duration timeout);

}  // namespace zanmere
