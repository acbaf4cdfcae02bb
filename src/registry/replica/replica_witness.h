#pragma once

#include <set>

#include "control/router_agent.h"
#include "registry/replica/certifier.h"

namespace zanmere {

/// A replica's work as a primary witness, in an alliance that has no border for it. It runs the
/// control logic of a router without a packet path. So it is a client of its own registry, knows
/// nothing of the replica's ledger, and obeys every rule of a witness.
class ReplicaWitness final : private Transport, private Enforcer {
 public:
  /// `transport` must outlive the object.
  ReplicaWitness(const AllianceDescriptor& descriptor, const SigningKey& key, Transport& transport,
                 std::uint64_t random_seed);

  void handle_accept(ConnectionId connection, const PublicKey& key, Instant now);
  /// Returns false if the witness does not own `connection`.
  bool handle_message(ConnectionId connection, ByteView message, Instant now);
  void handle_close(ConnectionId connection, Instant now);
  BootTime poll(Instant now) { return agent_.poll(now); }
  void close_connections();
  /// Takes the state that its own replica has certified, so that no copy crosses the host's link.
  void adopt_state(const Certifier& certifier);

  /// Returns whether the witness's state has a router with the signing key `key`.
  [[nodiscard]] bool has_router(const PublicKey& key) const {
    return state_ && state_->state.find_router(key);
  }
  /// The same for an administrator of the whole alliance, which asks the witness in a recovery.
  [[nodiscard]] bool has_administrator(const PublicKey& key) const {
    const Administrator* administrator = state_ ? state_->state.find_administrator(key) : nullptr;
    return administrator != nullptr && !administrator->participant;
  }

 private:
  ConnectionId connect(const ServerAddress& server) override;
  void send(ConnectionId connection, Bytes message) override;
  void admit(ConnectionId /*connection*/, const KeyLimits& /*limits*/) override {}
  void close(ConnectionId connection) override;
  [[nodiscard]] std::size_t get_pending_output_size(ConnectionId connection) const override {
    return transport_.get_pending_output_size(connection);
  }
  [[nodiscard]] std::size_t get_pending_input_size(ConnectionId connection) const override {
    return transport_.get_pending_input_size(connection);
  }

  void install_state(Side /*side*/, const SignedStatePointer& state) override { state_ = state; }
  void set_authorization(const Authorization& /*authorization*/) override {}

  Transport& transport_;
  /// The caller has admitted the accepted ones.
  std::set<ConnectionId> connections_;
  SignedStatePointer state_;
  RouterAgent agent_;
};

}  // namespace zanmere
