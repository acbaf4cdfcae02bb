#pragma once

#include <array>
#include <optional>

#include "registry/replica/replica_clocks.h"
#include "registry/replica/replica_context.h"

namespace zanmere {

/// The connections between the replicas of one group. Each replica sends on a connection that it
/// opens. They also exchange signatures and certificates, from which one that lags learns of a
/// replaced replica.
class ReplicaMesh {
 public:
  ReplicaMesh(Certifier& certifier, std::size_t own_slot, ReplicaContext& context);

  [[nodiscard]] const AllianceDescriptor& get_descriptor() const { return descriptor_; }
  [[nodiscard]] const ReplicaClocks& get_clocks() const { return clocks_; }
  /// Sends the certifier's newest signature, and then switches to the replicas that it trusts.
  void follow_certifier();

  /// These three return false if the connection does not belong to a replica of this group.
  bool handle_accept(ConnectionId connection, const PublicKey& key);
  bool handle_message(ConnectionId connection, ByteView bytes, BootTime now);
  bool handle_close(ConnectionId connection, BootTime now);

  /// Drops `payload` while there is no connection.
  void send_to_replica(std::size_t slot, Bytes payload);
  /// Returns whether a large message to `slot` is still in transit.
  [[nodiscard]] bool is_sending_to_replica(std::size_t slot) const;
  /// Returns the last version that the running process of the peer in `slot` has signed.
  [[nodiscard]] Version get_endorsed_version(std::size_t slot) const {
    return peers_[slot].incoming ? peers_[slot].endorsed_version : Version{};
  }
  /// Sends a `ReplicaLeaseReport` to the leader if one is due.
  void report_leases(BootTime now);
  BootTime poll(Instant now);
  void close_connections();

 private:
  struct Peer {
    std::optional<ConnectionId> outgoing;
    std::optional<ConnectionId> incoming;
    /// As announced on `incoming`. Consensus messages of another incarnation are ignored.
    std::uint32_t incarnation = 0;
    /// As announced on `incoming`. A replica that lacks the active version would skip log entries,
    /// so its consensus messages are ignored, and it stays in the restart gate.
    ProtocolVersion supported_version = 0;
    /// When to connect or, if connected, to send the next hello.
    BootTime next_hello_time = BootTime::min();
    BootTime last_reply_time;
    Version endorsed_version;
    /// The peer has not answered the last connection, so it may not know this replica.
    bool needs_successions = false;
    /// The bytes of an incomplete message on `incoming`, as of the last poll.
    std::size_t pending_input_size = 0;
  };

  [[nodiscard]] Peer* find_peer(ConnectionId connection);
  void handle_hello(Peer& peer, ConnectionId connection, const ReplicaHello& hello, BootTime now);
  void report_partial_message(std::size_t slot, BootTime now);
  void send_hello(ConnectionId connection, std::optional<WallTime> time = std::nullopt);
  void send_endorsement(const Peer& peer);
  void close_connection(std::optional<ConnectionId>& connection);

  Certifier& certifier_;
  AllianceDescriptor descriptor_;
  Version endorsed_version_;
  ReplicaClocks clocks_;
  std::size_t own_slot_;
  ReplicaContext& context_;
  std::array<Peer, kReplicaCount> peers_;
};

}  // namespace zanmere
