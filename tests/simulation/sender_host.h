#pragma once

#include "control/messages.h"
#include "simulation/host.h"

namespace zanmere::simulation {

/// Sends to every replica with another host's key, and answers only the queries to a witness.
class SenderHost final : public Host, private ControlNode {
 public:
  SenderHost(Network& network, const ReplicaSet& replicas, const SigningKey& signing_key)
      : Host(network, "sender") {
    key = signing_key;
    set_enabled(true);
    for (const auto& replica : replicas) connections_.push_back(connect(replica));
  }

  void broadcast_message(const Bytes& message) {
    for (const ConnectionId connection : connections_) send(connection, message);
  }

 private:
  ControlNode& create_node() override { return *this; }
  void handle_accept(ConnectionId, const PublicKey&, Instant) override {}
  void handle_message(ConnectionId connection, ByteView message, Instant) override {
    if (std::holds_alternative<WitnessQuery>(decode_message(message)))
      send(connection, encode_message(WitnessReport{}));
  }
  void handle_close(ConnectionId, Instant) override {}
  BootTime poll(Instant) override { return BootTime::max(); }

  std::vector<ConnectionId> connections_;
};

}  // namespace zanmere::simulation
