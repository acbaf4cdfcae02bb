#pragma once

#include <set>

#include "platform/random.h"
#include "platform/tls_transport.h"
#include "support/loopback.h"

namespace zanmere {

inline auto admit_with_limits(const KeyLimits& limits) {
  return [limits](Transport& transport, ConnectionId connection) {
    transport.admit(connection, limits);
  };
}

struct NodeScript {
  TransportLimits limits{.handshake_timeout = 2 * kTestTimeout,
                         .admission_timeout = 2 * kTestTimeout,
                         .close_timeout = 2 * kTestTimeout};
  std::function<void(Transport&, ConnectionId)> handle_accept = admit_with_limits(kClientKeyLimits);
  std::function<void(Transport&, ConnectionId, const Bytes&)> handle_message = [](auto&&...) {};
};

struct NodeEvents {
  std::vector<PublicKey> accepted_keys;
  std::vector<Bytes> messages;
  std::set<ConnectionId> closed_connections;
};

/// A control node with its own TLS listener and thread. It follows a script and records its events.
class ScriptedNode final : private ControlNode {
 public:
  explicit ScriptedNode(NodeScript script = {})
      : script_(std::move(script)), transport_(make_tls_transport(loop_, key_, script_.limits)) {
    transport_->listen(port_.get_endpoint());
    transport_->start(*this);
    thread_.emplace(loop_);
  }

  [[nodiscard]] ServerAddress get_address() const {
    return {key_.public_key, port_.get_endpoint()};
  }

  ConnectionId connect(const ServerAddress& server, const std::vector<Bytes>& messages = {}) {
    return thread_->call([&] {
      const ConnectionId connection = transport_->connect(server);
      for (const Bytes& message : messages) transport_->send(connection, message);
      return connection;
    });
  }

  NodeEvents get_events() {
    return thread_->call([this] { return events_; });
  }

  TransportStatistics get_statistics() {
    return thread_->call([this] { return transport_->get_statistics(); });
  }

  [[nodiscard]] bool wait_for_messages(std::size_t count) {
    return wait_until(
        [&] { return thread_->call([&] { return events_.messages.size() >= count; }); });
  }

  [[nodiscard]] bool wait_for_close(ConnectionId connection) {
    return wait_until([&] { return get_events().closed_connections.contains(connection); });
  }

 private:
  void handle_accept(ConnectionId connection, const PublicKey& key, Instant) override {
    events_.accepted_keys.push_back(key);
    script_.handle_accept(*transport_, connection);
  }

  void handle_message(ConnectionId connection, ByteView message, Instant) override {
    script_.handle_message(*transport_, connection,
                           events_.messages.emplace_back(message.begin(), message.end()));
  }

  void handle_close(ConnectionId connection, Instant) override {
    events_.closed_connections.insert(connection);
  }

  BootTime poll(Instant) override { return BootTime::max(); }

  NodeScript script_;
  NodeEvents events_;
  SigningKey key_ = make_signing_key(generate_random<Secret>());
  LoopbackSocket port_;
  EventLoop loop_;
  std::unique_ptr<TlsTransport> transport_;
  std::optional<LoopThread> thread_;
};

}  // namespace zanmere
