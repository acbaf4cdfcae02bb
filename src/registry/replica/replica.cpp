#include "registry/replica/replica.h"

#include <boost/endian/conversion.hpp>

#include "base/error.h"
#include "base/search.h"
#include "ledger/core/departed_keys.h"
#include "ledger/progress/witness_sets.h"
#include "registry/consensus/archive.h"
#include "registry/consensus/peer_messages.h"

namespace zanmere {
namespace {

/// Certificates reach the log this much later, so that they add no write to a change.
constexpr std::chrono::milliseconds kCertificateDelay{500};

std::size_t get_own_slot(const AllianceDescriptor& descriptor, const PublicKey& key) {
  const auto slot = find_replica_slot(descriptor.replicas, key);
  if (!slot) {
    throw InputError("the descriptor of alliance {} lists no replica with key {}", descriptor.name,
                     format_hex(key));
  }
  return *slot;
}

void archive_audit_log(Ledger& ledger, Archive& archive) {
  for (AuditEntry& entry : ledger.audit_log) {
    const Digest key = compute_audit_key(entry.actor_key, entry.idempotency_key);
    archive.append_record({key, extend_audit_chain(ledger.audit_head, std::move(entry))});
  }
  ledger.audit_log.clear();
}

}  // namespace

Replica::Replica(const AllianceDescriptor& descriptor, const SigningKey& key, LogStore& store,
                 Transport& transport, const Secret& random_seed)
    : own_key_(key.public_key),
      slot_(get_own_slot(descriptor, own_key_)),
      consensus_(slot_, store, *this, boost::endian::load_big_u64(&random_seed[0])),
      certifier_(descriptor, key),
      context_{transport, consensus_, certifier_},
      mesh_(certifier_, slot_, context_),
      probe_(context_),
      usage_(context_),
      position_probe_(context_, derive_challenge(key.private_key,
                                                 boost::endian::load_big_u64(&random_seed[8]))),
      parent_(context_, probe_, usage_, key, boost::endian::load_big_u64(&random_seed[8])),
      watches_(context_),
      reports_(context_),
      requests_(
          context_, parent_, probe_, usage_, mesh_, [this] { return list_watchers(); },
          random_seed),
      transitions_(context_),
      clients_(transport),
      branch_offset_(boost::endian::load_big_u64(&random_seed[24])) {
  context_.versions.releases[own_key_] = get_own_release();
}

void Replica::handle_accept(ConnectionId connection, const PublicKey& key, Instant now) {
  if (!get_retirement_reason().empty()) {
    // A peer that has restarted may not have stored the replacement, and waits for this replica.
    if (find_replica_slot(certifier_.get_trusted().replicas, key)) send_successions(connection);
    return context_.transport.close(connection);
  }
  if (!mesh_.handle_accept(connection, key)) accept_client(connection, key, now);
}

void Replica::accept_client(ConnectionId connection, const PublicKey& key, Instant now) {
  const auto role = context_.find_role(key);
  if (role) {
    context_.transport.admit(connection, role == ClientRole::kAdministrator
                                             ? kAdministratorKeyLimits
                                             : kClientKeyLimits);
  }
  Client& client = clients_.insert(connection, key, now.boot);
  client.role = role;
  client.is_unknown = !role && !find_revocation(key);
  if (client.is_unknown && !may_lack_peers() && !deny_access(connection, client))
    clients_.close(connection);
}

void Replica::handle_message(ConnectionId connection, ByteView message, Instant now) {
  if (!get_retirement_reason().empty()) return context_.transport.close(connection);
  if (mesh_.handle_message(connection, message, now.boot) ||
      parent_.handle_message(connection, message, now.boot))
    return;
  Client* client = clients_.find(connection);
  if (client == nullptr) return;
  if (client->is_unknown) {
    if (may_lack_peers() && !follow_succession(message) && !deny_access(connection, *client))
      clients_.close(connection);
    return;
  }
  try {
    dispatch_message(connection, *client, message, now);
  } catch (const InputError&) {
    clients_.close(connection);
  }
}

bool Replica::follow_succession(ByteView bytes) try {
  const Message message = decode_message(bytes, kMaxRouterElementCount);
  const auto* succession = std::get_if<Succession>(&message);
  if (succession == nullptr) return false;
  const StateCertificate& certificate = succession->certificate;
  if (certificate.version <= certifier_.get_trusted().version) return true;
  if (is_certified(certificate, certifier_.get_trusted()))
    certifier_.handle_chain({.newest = certificate});
  return certificate.version <= certifier_.get_trusted().version;
} catch (const InputError&) {
  return false;
}

void Replica::dispatch_message(ConnectionId connection, Client& client, ByteView bytes,
                               Instant now) {
  const bool may_send_prefixes =
      client.role == ClientRole::kAdministrator || client.role == ClientRole::kChildReplica;
  if (!may_send_prefixes && bytes.size() > kMaxUnadmittedMessageSize) {
    const auto cause =
        fmt::format("permission denied: this key may send messages of up to {} bytes",
                    kMaxUnadmittedMessageSize);
    context_.send_message(connection, ChangeReply{.detail = cause, .is_unrecorded = true});
    return clients_.close(connection);
  }
  consensus_.announce_work(bytes.size());
  std::optional<Message> decoded = decode_known_message(bytes);
  if (!decoded) return;
  Message& message = *decoded;
  if (client.role) {
    client.last_activity_time = now.boot;
    if (const auto* watch = std::get_if<Watch>(&message)) {
      client.is_on_standby = false;
      if (watch->certificate && !client.watch.release)
        certifier_.handle_chain({.newest = *watch->certificate});
    }
    transitions_.observe_message(client.key, connection, message, now.boot);
    if (std::holds_alternative<RouterReport>(message)) return;
    if (std::holds_alternative<Standby>(message)) {
      client.is_on_standby = true;
    } else if (const auto* reply = std::get_if<ReachabilityReply>(&message)) {
      probe_.handle_reply(client.key, client.probe, *reply);
    } else if (const auto* usage_reply = std::get_if<UsageReply>(&message)) {
      usage_.handle_reply(client.key, *usage_reply);
    } else if (const auto* traffic_reply = std::get_if<TrafficReply>(&message)) {
      context_.traffic_probe.handle_reply(client.key, *traffic_reply);
    } else if (const auto* health_reply = std::get_if<HealthReply>(&message)) {
      context_.health_probe.handle_reply(client.key, *health_reply);
    } else if (const auto* state_request = std::get_if<StateRequest>(&message)) {
      client.watch.feed.record_request(state_request->version, state_request->digest);
    } else if (const auto* chunk_request = std::get_if<ChunkRequest>(&message)) {
      watches_.handle_chunk_request(connection, client.key, client.watch, *chunk_request, now.boot);
    } else if (const auto* position = std::get_if<PositionReport>(&message)) {
      position_probe_.handle_report(*position, now.boot);
    } else if (auto* receipt_request = std::get_if<ReceiptRequest>(&message)) {
      client.receipt = {std::move(*receipt_request)};
    } else if (const auto* succession = std::get_if<Succession>(&message)) {
      validate_chain({}, succession->certificate);
      parent_.handle_succession(succession->certificate);
      reports_.handle_succession(client.key, succession->certificate, now.boot);
    } else if (auto* child_report = std::get_if<SignedReport>(&message)) {
      reports_.handle_report(client.key, std::move(*child_report));
    } else if (!requests_.handle_message(connection, client.key, client.request, message, now)) {
      watches_.handle_message(client.key, client.watch, message, now.boot);
    }
  } else {
    transitions_.observe_revoked_message(client.key, message);
    watches_.handle_revoked_message(client.key, client.watch, message, now.boot);
  }
}

void Replica::handle_close(ConnectionId connection, Instant now) {
  if (!mesh_.handle_close(connection, now.boot) && !parent_.handle_close(connection, now.boot))
    clients_.close(connection);
}

BootTime Replica::poll(Instant now) {
  if (!get_retirement_reason().empty()) {
    mesh_.close_connections();
    return BootTime::max();
  }
  try {
    return poll_services(now);
  } catch (const UnsupportedVersionError& error) {
    halt_reason_ = error.what();
    return now.boot;
  }
}

BootTime Replica::poll_services(Instant now) {
  BootTime deadline = mesh_.poll(now);
  context_.clock_history.update_history(mesh_.get_clocks(), now);
  consensus_.poll(now.boot);
  update_certificates();
  update_roles();
  update_leadership();
  mesh_.report_leases(now.boot);
  deadline = std::min({deadline, propose_certificates(now.boot), parent_.poll(now.boot),
                       reports_.poll(now.boot), watches_.poll(term_, count_requests(), now.boot),
                       transitions_.poll(term_, now), position_probe_.poll(now.boot)});
  deadline = std::min(deadline, context_.traffic_probe.poll(context_, now.boot));
  deadline = std::min(deadline, context_.health_probe.poll(now.boot));
  probe_.poll(term_, now.boot);
  usage_.poll(term_, now.boot);
  clients_.serve_clients(now.boot, [&](ConnectionId connection, Client& client) {
    return serve_client(connection, client, now);
  });

  // This call writes what the services have just proposed.
  const ConsensusStatus before = consensus_.get_status();
  deadline = std::min(deadline, consensus_.poll(now.boot));
  const ConsensusStatus after = consensus_.get_status();
  return before.is_leader == after.is_leader && before.commit_index == after.commit_index
             ? deadline
             : now.boot;
}

void Replica::update_certificates() {
  if (!context_.has_forked) certifier_.certify_states();
  mesh_.follow_certifier();
  // Inside the restart gate only the snapshot is applied, so it must name the current replicas and
  // the active version.
  const SnapshotEssentials essentials{context_.ledger.state.replicas,
                                      certifier_.get_trusted().replicas, certifier_.is_verified(),
                                      context_.ledger.state.active_version};
  if (std::exchange(snapshot_essentials_, essentials).value_or(essentials) != essentials)
    consensus_.request_snapshot();
}

BootTime Replica::propose_certificates(BootTime now) {
  const CertificateChain& chain = certifier_.get_chain();
  // A ledger from format version 1 needs any one proposal before its states are signed.
  const bool needs_upgrade = !context_.ledger.guard.requires_signatures;
  if (!context_.is_leader ||
      (!needs_upgrade && chain.newest.version <= logged_certificate_version_))
    return next_certificate_time_ = BootTime::max();
  next_certificate_time_ = std::min(next_certificate_time_, now + kCertificateDelay);
  if (now >= next_certificate_time_) {
    context_.propose_command(CertificateProposal{chain});
    next_certificate_time_ = now + kCertificateDelay;
  }
  return next_certificate_time_;
}

void Replica::update_roles() {
  const Ledger& ledger = context_.ledger;
  if (std::exchange(roles_version_, ledger.state.version) == ledger.state.version) return;
  context_.roles = list_client_roles(ledger.state);
  for (auto& [connection, client] : clients_) client.role = context_.find_role(client.key);
  // A revoked witness's position matters until its revocation is confirmed.
  if (ledger.witness_sets.size() == 1) {
    const auto is_unregistered = [&](const auto& entry) {
      return !context_.roles.contains(entry.first) && entry.first != own_key_;
    };
    std::erase_if(context_.positions, is_unregistered);
    std::erase_if(context_.request_times, is_unregistered);
    std::erase_if(context_.versions.releases, is_unregistered);
    std::erase_if(context_.versions.child_versions, is_unregistered);
  }
}

void Replica::update_leadership() {
  const ConsensusStatus status = consensus_.get_status();
  context_.redirect = {.reason = get_unready_reason(), .release = get_own_release()};
  if (status.leader_slot && status.leader_slot != slot_) {
    context_.redirect.leader = mesh_.get_descriptor().replicas[*status.leader_slot];
  }
  if (context_.is_leader && (!status.is_leader || status.term != term_)) {
    for (auto& [connection, client] : clients_) {
      watches_.handle_leadership_loss(connection, client.watch);
      requests_.handle_leadership_loss(connection, client.request);
    }
  }
  if (status.is_leader && (!context_.is_leader || status.term != term_))
    context_.unproposed_branch = BranchId{branch_offset_ + status.term};
  context_.is_leader = status.is_leader;
  context_.is_ready = context_.redirect.reason.empty();
  // The restart gate opens with a term that no earlier entry has.
  context_.has_caught_up |= !status.is_gated && status.applied_term == status.term;
  term_ = status.term;
}

bool Replica::serve_client(ConnectionId connection, Client& client, Instant now) {
  if (client.is_unknown && may_lack_peers()) return true;
  if (client.is_unknown || client.denial_read_id) return deny_access(connection, client);
  const bool has_request = requests_.serve_session(connection, client.key, client.request, now);
  if (has_request) client.last_activity_time = now.boot;
  if (client.role) {
    // The router has been added again, and its messages in between were ignored.
    if (client.is_revocation_sent) return false;
    const ProtocolVersion version = context_.ledger.state.active_version;
    if (client.watch.release && client.watch.release->supported_version < version) {
      context_.send_message(connection, VersionRefusal{.active_version = version});
      return false;
    }
    serve_receipt_session(context_, connection, client.key, client.receipt);
    if (client.is_on_standby) return true;
    watches_.serve_session(connection, client.key, *client.role, client.watch, now);
    if (client.watch.feed.version) {
      position_probe_.serve_session(connection, client.key, client.position);
      context_.traffic_probe.serve_session(context_, connection, client.key, client.traffic);
      for (const auto& request : context_.health_probe.take_requests(client.key, client.health))
        context_.send_message(connection, request);
    }
    if (client.role == ClientRole::kChildReplica) {
      probe_.serve_session(connection, client.probe);
      usage_.serve_session(connection, client.key, client.usage);
    }
    return true;
  }
  if (const auto revocation =
          client.is_revocation_sent ? std::nullopt : find_revocation(client.key)) {
    // A confirmation can need this witness, so it must find a leader that was appointed later.
    if (is_listed_witness(context_.ledger, client.key)) send_successions(connection);
    context_.send_message(connection, *revocation);
    client.is_revocation_sent = true;
  }
  if (client.is_revocation_sent &&
      watches_.serve_revoked_session(connection, client.key, client.watch))
    return true;
  // An administrator that has revoked its own key still gets the outcome.
  return has_request || deny_access(connection, client);
}

bool Replica::deny_access(ConnectionId connection, Client& client) {
  context_.transport.discard_input(connection);
  // A leader's denial is final, and a deposed leader may not know of the key's addition.
  const bool is_final = context_.is_leader && !client.role;
  if (is_final && !client.denial_read_id) client.denial_read_id = consensus_.request_read();
  if (is_final && client.denial_read_id > context_.completed_read_id) return true;
  context_.send_message(connection, AccessDenied{is_final});
  return false;
}

void Replica::send_successions(ConnectionId connection) {
  const Successions& successions = certifier_.get_chain().successions;
  if (successions.empty()) return;
  context_.send_message(connection, ReplicaHello{.alliance = certifier_.get_trusted().id,
                                                 .chain = {successions, successions.back()},
                                                 .release = get_own_release()});
}

std::optional<Revocation> Replica::find_revocation(const PublicKey& key) const {
  const AllianceState& state = context_.ledger.state;
  const RevokedKey* revoked = find_by(context_.ledger.revoked_keys, &RevokedKey::key, key);
  if (!context_.is_ready) return std::nullopt;
  // `revoked_keys` is bounded, and a recovery restores it only from a backup.
  if (has_departed(state, key))
    return Revocation{.version = state.version, .is_participant_removed = true, .has_left = true};
  if (const PassingRouter* router = find_by(state.passing_routers, &PassingRouter::key, key);
      router != nullptr && revoked == nullptr)
    return Revocation{state.version, state.find_participant(router->participant) == nullptr};
  if (revoked == nullptr) return std::nullopt;
  return Revocation{state.version,
                    find_by(state.participants, &Participant::id, revoked->participant) == nullptr,
                    revoked->has_left};
}

std::size_t Replica::count_requests() const {
  return std::ranges::count_if(clients_, [](const auto& entry) {
    return !std::holds_alternative<std::monostate>(entry.second.request.phase);
  });
}

std::map<PublicKey, Version> Replica::list_watchers() const {
  std::map<PublicKey, Version> watchers;
  for (const auto& [connection, client] : clients_) {
    if (client.watch.feed.version && !client.is_on_standby)
      watchers[client.key] = *client.watch.feed.version;
  }
  return watchers;
}

std::string Replica::get_retirement_reason() const {
  const AllianceDescriptor& descriptor = mesh_.get_descriptor();
  const AllianceState& state = context_.ledger.state;
  if (!halt_reason_.empty()) return halt_reason_;
  if (descriptor.replicas[slot_].key != own_key_) return "this replica has been replaced";
  if (state.version == Version{}) return {};
  if (state.id != descriptor.id) return "the data directory belongs to another alliance";
  if (state.version.incarnation >= descriptor.version.incarnation) return {};
  return fmt::format(
      "the data directory is of incarnation {}, but the registry was recovered as incarnation {}; "
      "restart this replica with an empty data directory",
      state.version.incarnation, descriptor.version.incarnation);
}

std::string Replica::get_unready_reason() const {
  const ConsensusStatus status = consensus_.get_status();
  if (std::string reason = get_retirement_reason(); !reason.empty()) return reason;
  if (!status.storage_error.empty()) return status.storage_error;
  if (certifier_.is_contradicted()) {
    return "the replica's state differs from the one that both other replicas have signed; restart "
           "it with an empty data directory";
  }
  if (context_.has_lost_history)
    return "the registry has lost revisions that another node has, and needs `registry recover`";
  if (status.is_gated) return "the restart gate waits for both other replicas";
  const bool has_leader = status.is_leader || status.leader_slot.value_or(slot_) != slot_;
  if (!has_leader && status.release_slot) {
    return fmt::format(
        "the replica is paired with the one in slot {}, which must answer before "
        "the third can rejoin",
        *status.release_slot);
  }
  if (!has_leader) return "no leader is elected";
  if (context_.ledger.state.version == Version{}) return "the replica waits for a snapshot";
  if (certifier_.is_verified()) return {};
  return "the replica's state is not one that both other replicas have signed";
}

ReplicaStatus Replica::get_status() const {
  ReplicaStatus status{consensus_.get_status(), get_unready_reason(), parent_.is_connected()};
  if (!get_retirement_reason().empty()) {
    status.consensus.is_leader = false;
    status.consensus.leader_slot.reset();
  }
  return status;
}

void Replica::send_to_replica(std::size_t slot, Bytes message) {
  if (get_retirement_reason().empty()) mesh_.send_to_replica(slot, std::move(message));
}

void Replica::apply_command(ByteView command, Archive& archive) try {
  auto entry = decode_log_entry(command, context_.ledger.state.active_version);
  if (const auto* proposal = std::get_if<Proposal>(&entry)) {
    apply_proposal(*proposal, archive);
  } else {
    apply_unsigned_command(context_.ledger, std::get<Command>(std::move(entry)));
  }
  certifier_.observe_ledger(context_.ledger);
} catch (const InputError&) {
  // Only a faulty leader commits an entry that is forged, malformed or newer than the active
  // version. Replicas of every release skip it, because a halt would let one host stop the
  // alliance.
  certifier_.observe_ledger(context_.ledger);
}

void Replica::apply_proposal(const Proposal& proposal, Archive& archive) {
  const AuditLookup find_record = std::bind_front(&Archive::find_record, &archive);
  if (const auto outcome = zanmere::apply_proposal(context_.ledger, proposal, find_record)) {
    requests_.record_outcome(*outcome);
    for (auto& [connection, client] : clients_)
      RequestService::handle_outcome(client.request, *outcome);
  }
  archive_audit_log(context_.ledger, archive);
  if (const auto* certificates = std::get_if<CertificateProposal>(&proposal)) {
    certifier_.handle_chain(certificates->chain);
    logged_certificate_version_ =
        std::min(certificates->chain.newest.version, certifier_.get_chain().newest.version);
  }
}

bool Replica::may_pair() const {
  const AllianceState& state = context_.ledger.state;
  return state.active_version >= consensus::kPairPromiseVersion &&
         state.replicas == mesh_.get_descriptor().replicas;
}

Bytes Replica::save_snapshot() {
  context_.ledger.proof = certifier_.make_proof();
  return encode_ledger(context_.ledger);
}

bool Replica::is_snapshot_usable() const {
  return context_.is_certified(context_.ledger.state.version.revision);
}

void Replica::verify_record(const ArchiveRecord& record, const ArchiveEnd& end) const {
  verify_audit_record(record.value, record.key, end.digest);
}

Bytes Replica::import_snapshot(ByteView snapshot, const ArchiveEnd& end) {
  Ledger ledger = decode_ledger(snapshot);
  if (ledger.audit_head.record_count != end.record_count || ledger.audit_head.digest != end.digest)
    throw InputError("the snapshot's audit head does not match audit record {}", end.record_count);
  validate_chain(ledger.proof.chain.successions, ledger.proof.chain.newest);
  ledger.proof.trusted = certifier_.get_trusted();
  ledger.proof.is_unverified = true;
  return encode_ledger(ledger);
}

void Replica::restore_snapshot(ByteView snapshot) {
  context_.ledger = decode_ledger(snapshot);
  roles_version_ = {};
  certifier_.restore_ledger(context_.ledger);
}

void Replica::complete_reads(std::uint64_t read_id) { context_.completed_read_id = read_id; }

}  // namespace zanmere
