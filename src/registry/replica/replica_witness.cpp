#include "registry/replica/replica_witness.h"

namespace zanmere {

ReplicaWitness::ReplicaWitness(const AllianceDescriptor& descriptor, const SigningKey& key,
                               Transport& transport, std::uint64_t random_seed)
    : transport_(transport), agent_(key, {{Side::kUpper, descriptor}}, *this, *this, random_seed) {}

void ReplicaWitness::handle_accept(ConnectionId connection, const PublicKey& key, Instant now) {
  connections_.insert(connection);
  agent_.handle_accept(connection, key, now);
}

bool ReplicaWitness::handle_message(ConnectionId connection, ByteView message, Instant now) {
  if (!connections_.contains(connection)) return false;
  agent_.handle_message(connection, message, now);
  return true;
}

void ReplicaWitness::handle_close(ConnectionId connection, Instant now) {
  if (connections_.erase(connection) > 0) agent_.handle_close(connection, now);
}

void ReplicaWitness::close_connections() {
  for (const ConnectionId connection : std::exchange(connections_, {}))
    transport_.close(connection);
}

void ReplicaWitness::adopt_state(const Certifier& certifier) {
  if (certifier.get_state() && state_ &&
      !certifier.contradicts_ledger(state_->certificate.version, state_->certificate.digest))
    agent_.adopt_state(certifier.get_state());
}

ConnectionId ReplicaWitness::connect(const ServerAddress& server) {
  return *connections_.insert(transport_.connect(server)).first;
}

void ReplicaWitness::send(ConnectionId connection, Bytes message) {
  transport_.send(connection, std::move(message));
}

void ReplicaWitness::close(ConnectionId connection) {
  connections_.erase(connection);
  transport_.close(connection);
}

}  // namespace zanmere
