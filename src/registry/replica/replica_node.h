#pragma once

#include <optional>

#include "control/client_table.h"
#include "registry/replica/replica.h"
#include "registry/replica/replica_witness.h"

namespace zanmere {

/// The control logic of a replica's process: the `Replica` and, while the alliance needs one, its
/// `ReplicaWitness`. They share one key and one endpoint, so the first message of a connection
/// selects between them (see `SelectService`).
class ReplicaNode final : public ControlNode {
 public:
  /// Takes the arguments of `Replica`.
  ReplicaNode(const AllianceDescriptor& descriptor, const SigningKey& key, LogStore& store,
              Transport& transport, const Secret& random_seed);

  void handle_accept(ConnectionId connection, const PublicKey& key, Instant now) override;
  void handle_message(ConnectionId connection, ByteView message, Instant now) override;
  void handle_close(ConnectionId connection, Instant now) override;
  BootTime poll(Instant now) override;

  void set_previous_time(WallTime time) { replica_.set_previous_time(time); }
  [[nodiscard]] const Replica& get_replica() const { return replica_; }

 private:
  [[nodiscard]] bool is_replica_key(const PublicKey& key) const;
  void dispatch_connection(ConnectionId connection, const PublicKey& key, ByteView first_message,
                           Instant now);
  /// Does nothing if the witness runs.
  void start_witness();

  SigningKey key_;
  Transport& transport_;
  Replica replica_;
  std::optional<ReplicaWitness> witness_;
  std::uint64_t next_random_seed_;
  /// Accepted connections whose first message has not arrived.
  ClientTable<std::monostate> pending_clients_;
};

}  // namespace zanmere
