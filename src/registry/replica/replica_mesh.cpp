#include "registry/replica/replica_mesh.h"

#include <algorithm>

#include "base/error.h"
#include "base/search.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kHelloInterval = 2s;
constexpr std::size_t kLargeMessageSize = std::size_t{64} << 10;

}  // namespace

ReplicaMesh::ReplicaMesh(Certifier& certifier, std::size_t own_slot, ReplicaContext& context)
    : certifier_(certifier),
      descriptor_(certifier.get_trusted()),
      own_slot_(own_slot),
      context_(context) {}

void ReplicaMesh::follow_certifier() {
  const Version endorsed_version = certifier_.get_endorsement().version;
  if (std::exchange(endorsed_version_, endorsed_version) != endorsed_version) {
    for (const Peer& peer : peers_) send_endorsement(peer);
  }
  const AllianceDescriptor& descriptor = certifier_.get_trusted();
  if (descriptor == descriptor_) return;
  const AllianceDescriptor previous = std::exchange(descriptor_, descriptor);
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    const bool is_unchanged = previous.replicas[slot] == descriptor.replicas[slot] &&
                              previous.version.incarnation == descriptor.version.incarnation;
    if (slot == own_slot_ || is_unchanged) continue;
    close_connection(peers_[slot].outgoing);
    close_connection(peers_[slot].incoming);
    peers_[slot] = {};
    context_.consensus.forget_replica(slot);
    // The third replica must have left the old one too before it answers the restart gate.
    for (const Peer& peer : peers_) {
      if (peer.outgoing) send_hello(*peer.outgoing);
    }
  }
}

bool ReplicaMesh::handle_accept(ConnectionId connection, const PublicKey& key) {
  const auto slot = find_replica_slot(descriptor_.replicas, key);
  if (!slot || slot == own_slot_) return false;
  Peer& peer = peers_[*slot];
  close_connection(peer.incoming);
  peer.incoming = connection;
  peer.incarnation = 0;
  peer.endorsed_version = {};
  // The peer may have restarted: connect to it, or probe the old connection, at once.
  peer.next_hello_time = BootTime::min();
  context_.transport.admit(connection, {.max_connection_count = 1});
  return true;
}

bool ReplicaMesh::handle_message(ConnectionId connection, ByteView bytes, BootTime now) {
  Peer* peer = find_peer(connection);
  if (peer == nullptr) return false;
  try {
    const Message message = decode_message(bytes);
    if (const auto* hello = std::get_if<ReplicaHello>(&message)) {
      handle_hello(*peer, connection, *hello, now);
    } else if (const auto* endorsement = std::get_if<Endorsement>(&message)) {
      certifier_.handle_endorsement(peer - peers_.data(), endorsement->certificate);
      peer->endorsed_version = endorsement->certificate.version;
    } else if (const auto* report = std::get_if<ReplicaLeaseReport>(&message)) {
      context_.lease_reporter.handle_report(context_.ledger, *report, now);
    } else if (std::holds_alternative<Succession>(message)) {
      // The hello that follows has the same certificate.
    } else if (!std::holds_alternative<ConsensusMessage>(message)) {
      handle_close(connection, now);
    } else if (peer->incarnation == descriptor_.version.incarnation &&
               peer->supported_version >= context_.ledger.state.active_version) {
      context_.consensus.handle_message(peer - peers_.data(),
                                        std::get<ConsensusMessage>(message).payload, now);
    }
  } catch (const UnknownElementError&) {
    // A later version may add control and consensus messages that this one can ignore.
  } catch (const InputError&) {
    handle_close(connection, now);
  }
  return true;
}

void ReplicaMesh::handle_hello(Peer& peer, ConnectionId connection, const ReplicaHello& hello,
                               BootTime now) {
  if (hello.alliance != descriptor_.id) throw InputError("the replica serves another alliance");
  if (connection == peer.incoming) {
    peer.incarnation = hello.incarnation;
    peer.supported_version = hello.release.supported_version;
    context_.versions.releases[descriptor_.replicas[&peer - peers_.data()].key] = hello.release;
    context_.consensus.record_contact(&peer - peers_.data(), now);
    if (hello.time) clocks_.record_time(&peer - peers_.data(), {now, *hello.time});
    send_hello(connection);
  } else {
    peer.last_reply_time = now;
    peer.needs_successions = false;
  }
  certifier_.handle_chain(hello.chain);
  context_.detect_fork(hello.chain.newest);
  follow_certifier();
}

bool ReplicaMesh::handle_close(ConnectionId connection, BootTime now) {
  Peer* peer = find_peer(connection);
  if (peer == nullptr) return false;
  if (connection == peer->outgoing) peer->next_hello_time = now + kRetryDelay;
  close_connection(connection == peer->outgoing ? peer->outgoing : peer->incoming);
  return true;
}

void ReplicaMesh::send_to_replica(std::size_t slot, Bytes payload) {
  const auto& connection = peers_[slot].outgoing;
  if (connection) context_.send_message(*connection, ConsensusMessage{std::move(payload)});
}

bool ReplicaMesh::is_sending_to_replica(std::size_t slot) const {
  const auto& connection = peers_[slot].outgoing;
  return connection && context_.transport.get_pending_output_size(*connection) > kLargeMessageSize;
}

void ReplicaMesh::report_leases(BootTime now) {
  context_.lease_reporter.observe_ledger(context_.ledger, now);
  const ConsensusStatus status = context_.consensus.get_status();
  if (!status.leader_slot || !peers_[*status.leader_slot].outgoing) return;
  if (const auto report =
          context_.lease_reporter.make_due_report(context_.ledger, status.term, now))
    context_.send_message(*peers_[*status.leader_slot].outgoing, *report);
}

BootTime ReplicaMesh::poll(Instant now) {
  BootTime deadline = BootTime::max();
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (slot == own_slot_) continue;
    report_partial_message(slot, now.boot);
    Peer& peer = peers_[slot];
    if (now.boot >= peer.next_hello_time) {
      // The last hellos wait behind that message. The transport fails a connection that stalls.
      if (is_sending_to_replica(slot)) peer.last_reply_time = now.boot;
      if (!peer.outgoing || now.boot >= peer.last_reply_time + kUnresponsiveTimeout) {
        close_connection(peer.outgoing);
        peer.outgoing = context_.transport.connect(descriptor_.replicas[slot]);
        peer.last_reply_time = now.boot;
        for (const StateCertificate& certificate : certifier_.get_chain().successions) {
          if (peer.needs_successions)
            context_.send_message(*peer.outgoing, Succession{certificate});
        }
        peer.needs_successions = true;
      }
      send_hello(*peer.outgoing, now.wall);
      send_endorsement(peer);
      peer.next_hello_time = now.boot + kHelloInterval;
    }
    deadline = std::min(deadline, peer.next_hello_time);
  }
  return deadline;
}

void ReplicaMesh::report_partial_message(std::size_t slot, BootTime now) {
  Peer& peer = peers_[slot];
  const std::size_t size =
      peer.incoming ? context_.transport.get_pending_input_size(*peer.incoming) : 0;
  if (std::exchange(peer.pending_input_size, size) != size && size > 0)
    context_.consensus.handle_partial_message(slot, now);
}

void ReplicaMesh::close_connections() {
  for (Peer& peer : peers_) {
    close_connection(peer.outgoing);
    close_connection(peer.incoming);
  }
}

ReplicaMesh::Peer* ReplicaMesh::find_peer(ConnectionId connection) {
  Peer* peer = find_by(peers_, &Peer::outgoing, connection);
  return peer != nullptr ? peer : find_by(peers_, &Peer::incoming, connection);
}

void ReplicaMesh::send_hello(ConnectionId connection, std::optional<WallTime> time) {
  context_.send_message(connection, ReplicaHello{.alliance = descriptor_.id,
                                                 .incarnation = descriptor_.version.incarnation,
                                                 .chain = certifier_.get_chain(),
                                                 .release = get_own_release(),
                                                 .time = time});
}

void ReplicaMesh::send_endorsement(const Peer& peer) {
  const StateCertificate& endorsement = certifier_.get_endorsement();
  if (peer.outgoing && !endorsement.signatures.empty())
    context_.send_message(*peer.outgoing, Endorsement{endorsement});
}

void ReplicaMesh::close_connection(std::optional<ConnectionId>& connection) {
  if (connection) context_.transport.close(*connection);
  connection.reset();
}

}  // namespace zanmere
