#include "registry/recovery/recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "alliance/ancestry.h"
#include "base/error.h"
#include "base/search.h"
#include "lease/witness_quorum.h"
#include "lease/witnesses.h"
#include "ledger/core/ledger_encoder.h"
#include "ledger/core/proposal.h"
#include "platform/clock.h"
#include "platform/random.h"
#include "registry/client/query.h"

namespace zanmere {
namespace {

/// Leaves incarnations for later recoveries, however far ahead a clock is.
constexpr std::int64_t kMaxTimedIncarnation = 4'000'000'000;

/// Has each witness server that has been asked, by signing key.
using WitnessAnswers = std::map<PublicKey, WitnessAnswer>;

/// Returns whether every source is of release 0.1.0, whose backups have no certificate.
bool predates_certificates(const RecoverySources& sources) {
  return !sources.descriptor.state_digest && sources.backup_chain.newest.signatures.empty() &&
         std::ranges::all_of(sources.signed_states, [](const StateCandidate& candidate) {
           return candidate.state->sole_signer.has_value();
         });
}

/// Replicas that have lost revisions can certify others with the same versions.
bool are_forked(const AllianceState& state, const AllianceState& other) {
  return diverges_from(state, get_position(other)) || diverges_from(other, get_position(state));
}

/// The digests reveal a fork of states that have no branches yet.
bool contradicts_backup(const RecoverySources& sources, const SignedState& state) {
  if (sources.backup && are_forked(*sources.backup, state.state)) return true;
  const StateCertificate& certificate = state.certificate;
  const StateCertificate& newest = sources.backup_chain.newest;
  if (certificate.version == newest.version) return certificate.digest != newest.digest;
  return certificate.version < newest.version && sources.find_earlier_digest &&
         sources.find_earlier_digest(certificate.version).value_or(certificate.digest) !=
             certificate.digest;
}

RecoveredState select_newest_state(const RecoverySources& sources) {
  RecoveredState newest;
  AllianceDescriptor trusted = sources.descriptor;
  const auto consider_state = [&](const std::string& origin, const AllianceState& state,
                                  const Successions& successions, bool is_trusted) {
    if (state.id != trusted.id) {
      throw InputError("{} is of another alliance, {}", origin, quote_text(state.name));
    }
    if (!is_trusted) return;
    if (are_forked(state, newest.state)) {
      throw InputError(
          "{} and {} have different histories, because the registry had lost revisions: pass only "
          "state files of the history to keep",
          newest.origin, origin);
    }
    if (state.version > trusted.version) trusted = state.get_descriptor();
    if (state.version > newest.state.version) newest = {origin, state, successions};
  };

  if (sources.backup) {
    consider_state("the backup", *sources.backup, sources.backup_chain.successions,
                   sources.is_backup_verified || predates_certificates(sources));
  }
  std::vector<StateCandidate> candidates = sources.signed_states;
  const auto get_version = [](const StateCandidate& entry) { return entry.state->state.version; };
  std::ranges::stable_sort(candidates, {}, get_version);
  // Every genuine state with one signature is older than every certified one.
  bool accepts_sole_signer = sources.backup_chain.newest.signatures.empty();
  for (const auto& [origin, state] : candidates) {
    AllianceDescriptor successor = trusted;
    follow_successions(successor, state->successions);
    const bool has_certificate = is_certified(state->certificate, successor);
    accepts_sole_signer &= !has_certificate;
    if (has_certificate && contradicts_backup(sources, *state)) {
      throw InputError(
          "{} has another revision {} than the backup, whose registry had lost revisions: leave "
          "the backup out, or use an earlier one",
          origin, state->state.version.revision);
    }
    consider_state(origin, state->state, state->successions,
                   has_certificate || (accepts_sole_signer && state->sole_signer &&
                                       find_replica_slot(trusted.replicas, *state->sole_signer)));
  }

  if (!candidates.empty() && get_version(candidates.back()) > newest.state.version) {
    throw InputError(
        "{} has the newest state, but too few trusted replicas signed it: leave it out, or use a "
        "newer descriptor",
        candidates.back().origin);
  }
  if (sources.backup && sources.backup->version > newest.state.version) {
    throw InputError(
        "the backup has the newest state, but too few replicas of the descriptor signed it: leave "
        "it out, add a newer state file, or use a descriptor from before the backup");
  }
  if (newest.origin.empty()) throw InputError("recovery needs a backup or a router's state file");
  return newest;
}

/// Asks the witnesses of `state` that are not in `answers`. Returns the states that they send. A
/// witness whose history differs from that of one of `state_files` counts as silent.
std::vector<StateCandidate> ask_new_witnesses(const AllianceState& state,
                                              const AllianceDescriptor& descriptor,
                                              const std::vector<StateCandidate>& state_files,
                                              const WitnessFetcher& query_witnesses,
                                              WitnessAnswers& answers) {
  std::vector<std::string> names;
  std::vector<ServerAddress> addresses;
  for (const ServerAddress& address : list_witness_addresses(state, state.replicas)) {
    if (answers.contains(address.key)) continue;
    const std::optional<RouterLocation> border = state.find_router(address.key);
    names.push_back(border ? border->router->descriptor.name : to_string(address.endpoint));
    addresses.push_back(address);
  }
  const std::vector<WitnessAnswer> new_answers = query_witnesses(
      addresses, state.version > descriptor.version ? state.get_descriptor() : descriptor);
  std::vector<StateCandidate> candidates;
  for (std::size_t index = 0; index < new_answers.size(); ++index) {
    WitnessAnswer& answer = answers[addresses[index].key] = new_answers[index];
    const auto is_contradicted = [&](const StateCandidate& file) {
      return are_forked(file.state->state, answer.state->state);
    };
    if (answer.state && std::ranges::any_of(state_files, is_contradicted)) answer = {};
    if (answer.state) candidates.push_back({"witness " + names[index], answer.state});
  }
  return candidates;
}

/// Returns whether a quorum of the witnesses of `state` attests in `answers`.
bool is_attested(const AllianceState& state, const WitnessAnswers& answers) {
  return is_quorum(list_witnesses(state), [&](const Witness& witness) {
    return std::ranges::any_of(answers, [&](const auto& entry) {
      const auto& [key, answer] = entry;
      return key == witness.key ? answer.is_attesting : answer.attesting_keys.contains(witness.key);
    });
  });
}

/// Every quorum of witnesses holds each confirmed change. A border's fresh lease shows that a
/// quorum has attested its state. One replica can be the only server left, so it must relay that
/// quorum.
std::string assess_risk(const AllianceState& state, const AllianceDescriptor& descriptor,
                        const WitnessAnswers& answers) {
  if (state.version < descriptor.version) {
    return fmt::format("the descriptor is newer, at incarnation {} and revision {}",
                       descriptor.version.incarnation, descriptor.version.revision);
  }
  const std::vector<const Router*> witnesses = list_witness_servers(state);
  bool has_quorum = is_attested(state, answers);
  if (witnesses.empty()) {
    if (has_quorum) return {};
    return "the alliance has no witness quorum to attest that no newer state exists, which without "
           "borders needs one running replica and the members' routers";
  }
  std::vector<std::string> silent_names;
  bool has_unattested_state = false;
  for (const Router* witness : witnesses) {
    const WitnessAnswer& answer = answers.at(witness->descriptor.signing_key);
    has_unattested_state |= answer.state && !answer.is_attesting;
    if (!answer.is_attesting) silent_names.push_back(witness->descriptor.name);
    has_quorum |= answer.has_fresh_lease;
  }
  if (has_quorum && 2 * silent_names.size() < witnesses.size()) return {};
  return fmt::format("{} of {} witnesses sent no state{} ({})", silent_names.size(),
                     witnesses.size(), has_unattested_state ? " that they can attest" : "",
                     fmt::join(silent_names, ", "));
}

Duration compute_clock_offset(const WitnessAnswers& answers) {
  std::vector<Duration> offsets;
  for (const auto& [key, answer] : answers) {
    if (answer.clock_offset && answer.is_attesting) offsets.push_back(*answer.clock_offset);
  }
  // This host's clock decides only a tie.
  if (offsets.size() % 2 == 0) offsets.emplace_back();
  std::ranges::sort(offsets);
  return offsets[offsets.size() / 2];
}

/// Lists the removed routers of `set` as revoked, which a backup from before their removal does
/// not. A confirmation can need them, and a replica serves no unknown key.
void record_revoked_witnesses(Ledger& ledger, const WitnessSet& set) {
  for (const Witness& witness : set.witnesses) {
    if (is_replica_witness(witness) || ledger.state.find_router(witness.key) ||
        find_by(ledger.revoked_keys, &RevokedKey::key, witness.key) != nullptr)
      continue;
    ledger.revoked_keys.push_back(
        {witness.key, witness.participant.value_or(ledger.state.participants.front().id)});
  }
}

template <typename Type>
bool holds_message(const Message& message) {
  return std::holds_alternative<Type>(message);
}

/// Returns `requests` after the message, if any, that selects the witness service of `server`.
std::vector<Message> address_witness(const ServerAddress& server, const AllianceDescriptor& trusted,
                                     std::vector<Message> requests) {
  if (find_replica_slot(trusted.replicas, server.key))
    requests.insert(requests.begin(), SelectService{ReplicaServiceKind::kWitness});
  return requests;
}

/// Adds the witnesses in `message` to `answer` if they attest the state of `answer` for `request`.
void record_attestations(WitnessAnswer& answer, const AttestationRequest& request,
                         const Message& message) {
  const AllianceState& state = answer.state->state;
  const auto record_attestation = [&](const Attestation& attestation, const Digest& challenge,
                                      AttestationKind kind) {
    if (attestation.request.challenge == challenge && attestation.version <= state.version &&
        verify_attestation(attestation, state.id, kind))
      answer.attesting_keys.insert(attestation.witness);
  };
  if (const auto* attestation = std::get_if<Attestation>(&message))
    record_attestation(*attestation, request.challenge, AttestationKind::kSingle);
  const auto* shared = std::get_if<SharedAttestations>(&message);
  if (shared == nullptr ||
      std::ranges::count(shared->requests, request.challenge, &AttestationRequest::challenge) == 0)
    return;
  const Digest challenge = compute_shared_challenge(shared->requests);
  for (const Attestation& attestation : shared->attestations)
    record_attestation(attestation, challenge, AttestationKind::kShared);
}

}  // namespace

bool verify_backup(const Ledger& backup, const AllianceDescriptor& trusted) {
  const CertificateChain& chain = backup.proof.chain;
  if (chain.newest.signatures.empty()) return false;
  if (describe_first_ledger(backup).state_digest != chain.newest.digest)
    throw InputError("the backup has been altered: it is not the state that its certificate names");
  try {
    verify_chain(chain, trusted);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

RecoveredState find_newest_state(RecoverySources sources, const WitnessFetcher& query_witnesses) {
  const std::vector<StateCandidate> state_files = sources.signed_states;
  WitnessAnswers answers;
  while (true) {
    RecoveredState newest = select_newest_state(sources);
    const auto candidates =
        ask_new_witnesses(newest.state, sources.descriptor, state_files, query_witnesses, answers);
    if (candidates.empty()) {
      newest.risk = assess_risk(newest.state, sources.descriptor, answers);
      if (newest.risk.empty() && !sources.is_backup_verified)
        newest.risk = "too few replicas of the descriptor signed the backup";
      newest.clock_offset = compute_clock_offset(answers);
      return newest;
    }
    std::ranges::copy(candidates, std::back_inserter(sources.signed_states));
  }
}

Ledger make_recovered_ledger(Ledger backup, const RecoveredState& newest,
                             const AllianceDescriptor& descriptor, const ReplicaSet& replicas,
                             WallTime local_time) {
  const WallTime time = local_time + newest.clock_offset;
  AllianceState state = newest.state;
  // An earlier recovery may have issued a descriptor whose state has reached no router. The state's
  // quarantines and seeds name revisions, so the revision must not decrease with the incarnation.
  state.version.revision = std::max(state.version.revision, descriptor.version.revision);
  // Routers or the parent may have an incarnation that no source names. The Unix time exceeds it
  // unless a clock is wrong, and then the routers' certificates stop the replicas.
  const std::int64_t unix_time = time.time_since_epoch() / std::chrono::seconds(1);
  state.version.incarnation =
      std::max<std::int64_t>({state.version.incarnation, descriptor.version.incarnation,
                              std::min(unix_time, kMaxTimedIncarnation)});
  // The higher version must not make a current backup look outdated.
  if (backup.state.version == newest.state.version) backup.state.version = state.version;
  Ledger ledger = recover_ledger(std::move(backup), state, replicas, time);
  for (const WitnessSet& set : ledger.witness_sets) record_revoked_witnesses(ledger, set);
  ledger.proof.chain.successions = newest.successions;
  return ledger;
}

void appoint_administrator(Ledger& ledger, const Administrator& administrator) {
  std::vector<Change> changes;
  if (find_by(ledger.state.administrators, &Administrator::name, administrator.name) != nullptr)
    changes.emplace_back(RevokeAdministrator{administrator.name});
  changes.emplace_back(AddAdministrator{administrator});
  ledger.state.administrators = edit_state(ledger, changes, {}).administrators;
  ledger.audit_log.back().description += ": " + describe_changes(changes);
}

bool certify_recovery(Ledger& ledger, const AllianceDescriptor& previous,
                      const std::vector<SigningKey>& keys) {
  StateCertificate certificate = LedgerEncoder().encode_ledger_state(ledger)->certificate;
  for (const SigningKey& key : keys) {
    const bool is_known = find_replica_slot(previous.replicas, key.public_key) ||
                          key.public_key == previous.recovery_key;
    if (!is_known || find_by(certificate.signatures, &KeySignature::signer, key.public_key))
      continue;
    add_signature(certificate, key);
    if (!is_certified(certificate, previous)) continue;
    append_bounded(ledger.proof.chain.successions, certificate, kMaxSuccessionCount);
    return true;
  }
  if (!are_keys_of_registry(list_replica_keys(previous.replicas), ledger.state.replicas))
    return false;
  certificate.signatures.clear();
  if (is_succession(certificate, previous))
    append_bounded(ledger.proof.chain.successions, certificate, kMaxSuccessionCount);
  return true;
}

std::vector<std::string> list_restart_order(const AllianceState& state) {
  std::multimap<std::pair<bool, std::size_t>, std::string> names;
  for (const Participant& participant : state.participants) {
    const bool has_servers = participant.kind == state.get_witness_server_kind();
    for (std::size_t index = 0; index < participant.routers.size(); ++index)
      names.emplace(std::pair(has_servers, index), participant.routers[index].descriptor.name);
  }
  return transform_elements(names, [](const auto& entry) { return entry.second; });
}

std::vector<WitnessAnswer> fetch_witness_states(const std::vector<ServerAddress>& witnesses,
                                                const AllianceDescriptor& trusted,
                                                const SigningKey& key, Duration timeout) {
  if (witnesses.empty()) return {};
  std::vector<WitnessAnswer> answers;
  Watch request{.alliance = trusted.id, .release = get_own_release()};
  for (const auto& answer :
       query_servers(witnesses, key, address_witness(witnesses[0], trusted, {request}),
                     holds_message<StateUpdate>, timeout)) {
    SignedStatePointer& state = answers.emplace_back().state;
    try {
      if (answer) state = apply_update(std::get<StateUpdate>(*answer), /*base=*/nullptr, trusted);
    } catch (const InputError&) {
      // A faulty witness counts as silent, so that it cannot block a recovery.
    }
  }
  for (std::size_t index = 0; index < answers.size(); ++index) {
    WitnessAnswer& answer = answers[index];
    if (!answer.state) continue;
    const ServerAddress& witness = witnesses[index];
    const auto query_witness = [&](std::vector<Message> requests, MessagePredicate is_answer) {
      return query_servers(std::span(&witness, 1), key,
                           address_witness(witness, trusted, std::move(requests)),
                           std::move(is_answer), timeout)[0];
    };
    request.version = answer.state->state.version;
    if (const auto reply = query_witness({request}, holds_message<Watch>)) {
      const auto& watch = std::get<Watch>(*reply);
      answer.has_fresh_lease = watch.has_fresh_lease && watch.version == request.version;
    }
    if (const auto reply = query_witness({request, LeaseRequest{}}, holds_message<LeaseReply>)) {
      const auto& lease = std::get<LeaseReply>(*reply);
      answer.is_attesting = lease.version == request.version;
      answer.clock_offset = std::max(lease.time, WallTime()) - read_clocks().wall;
    }
    if (!answer.is_attesting || !find_replica_slot(trusted.replicas, witness.key)) continue;
    const AttestationRequest challenge{key.public_key, generate_random<Digest>()};
    query_witness({request, challenge}, [&](const Message& message) {
      record_attestations(answer, challenge, message);
      return is_attested(answer.state->state, {{witness.key, answer}});
    });
  }
  return answers;
}

}  // namespace zanmere
