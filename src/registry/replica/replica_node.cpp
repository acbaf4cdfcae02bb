#include "registry/replica/replica_node.h"

#include <boost/endian/conversion.hpp>

#include "lease/witnesses.h"

namespace zanmere {
namespace {

/// A replica has three connections to another. No rate limit may delay that of consensus.
constexpr KeyLimits kReplicaKeyLimits{kClientKeyLimits.max_connection_count};

bool has_replica_witnesses(const Ledger& ledger) {
  return std::ranges::any_of(ledger.witness_sets, [](const WitnessSet& set) {
    return std::ranges::any_of(set.witnesses, is_replica_witness);
  });
}

bool can_have_replica_witnesses(const AllianceState& state) {
  const auto has_router = [](const Participant& participant) {
    return !participant.routers.empty();
  };
  return state.list_server_candidates().empty() &&
         std::ranges::any_of(state.participants, has_router);
}

std::optional<ReplicaServiceKind> find_selected_service(ByteView bytes) try {
  const Message message = decode_message(bytes, kMaxRouterElementCount);
  const auto* selection = std::get_if<SelectService>(&message);
  return selection != nullptr ? std::optional(selection->service) : std::nullopt;
} catch (const InputError&) {
  return std::nullopt;
}

}  // namespace

ReplicaNode::ReplicaNode(const AllianceDescriptor& descriptor, const SigningKey& key,
                         LogStore& store, Transport& transport, const Secret& random_seed)
    : key_(key),
      transport_(transport),
      replica_(descriptor, key, store, transport, random_seed),
      next_random_seed_(boost::endian::load_big_u64(&random_seed[16])),
      pending_clients_(transport) {}

void ReplicaNode::handle_accept(ConnectionId connection, const PublicKey& key, Instant now) {
  if (is_replica_key(key)) {
    transport_.admit(connection, kReplicaKeyLimits);
  } else if (witness_ && witness_->has_administrator(key)) {
    transport_.admit(connection, kAdministratorKeyLimits);
  } else if (witness_ && witness_->has_router(key)) {
    transport_.admit(connection, kClientKeyLimits);
  } else {
    return replica_.handle_accept(connection, key, now);
  }
  pending_clients_.insert(connection, key, now.boot);
}

void ReplicaNode::handle_message(ConnectionId connection, ByteView message, Instant now) {
  if (const auto client = pending_clients_.extract(connection))
    return dispatch_connection(connection, client.mapped().key, message, now);
  if (!witness_ || !witness_->handle_message(connection, message, now))
    replica_.handle_message(connection, message, now);
}

void ReplicaNode::dispatch_connection(ConnectionId connection, const PublicKey& key,
                                      ByteView first_message, Instant now) {
  const std::optional<ReplicaServiceKind> service = find_selected_service(first_message);
  if (service == ReplicaServiceKind::kWitness) {
    if (replica_.has_forked()) return transport_.close(connection);
    // Inside the restart gate, the ledger can be older than every router.
    start_witness();
    witness_->handle_accept(connection, key, now);
  } else if (service == ReplicaServiceKind::kRegistry) {
    replica_.accept_client(connection, key, now);
  } else {
    replica_.handle_accept(connection, key, now);
    replica_.handle_message(connection, first_message, now);
  }
}

void ReplicaNode::handle_close(ConnectionId connection, Instant now) {
  pending_clients_.extract(connection);
  if (witness_) witness_->handle_close(connection, now);
  replica_.handle_close(connection, now);
}

BootTime ReplicaNode::poll(Instant now) {
  const BootTime deadline = replica_.poll(now);
  const bool is_appointed = has_replica_witnesses(replica_.get_ledger());
  // After a fork, the witness would relay and attest a state that can undo a confirmed removal.
  if (!replica_.get_retirement_reason().empty() || replica_.has_forked() ||
      (replica_.is_ready() && !is_appointed)) {
    if (witness_) witness_->close_connections();
    witness_.reset();
  } else if (is_appointed || can_have_replica_witnesses(replica_.get_ledger().state)) {
    // Inside the restart gate, the ledger can be older than the appointment.
    start_witness();
  }
  if (witness_ && replica_.is_ready()) witness_->adopt_state(replica_.get_certifier());
  return witness_ ? std::min(deadline, witness_->poll(now)) : deadline;
}

bool ReplicaNode::is_replica_key(const PublicKey& key) const {
  return find_replica_slot(replica_.get_certifier().get_trusted().replicas, key).has_value();
}

void ReplicaNode::start_witness() {
  if (witness_) return;
  witness_.emplace(replica_.get_certifier().get_trusted(), key_, transport_, next_random_seed_++);
}

}  // namespace zanmere
