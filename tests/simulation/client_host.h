#pragma once

#include "control/messages.h"
#include "simulation/host.h"

namespace zanmere::simulation {

/// An administrator. It repeats each request at random replicas until it has a final reply, so
/// requests are duplicated and overtake each other.
class ClientHost final : public Host, private ControlNode {
 public:
  /// Takes a `ChangeReply` or `LedgerReply` and returns whether it is final.
  using ReplyHandler = std::function<bool(const Message&)>;

  /// `alliance` is a reference to the alliance's current descriptor.
  ClientHost(Network& network, std::string host_name, const AllianceDescriptor& alliance)
      : Host(network, std::move(host_name)), alliance_(alliance) {}

  void send_request(const Message& request, ReplyHandler handle_reply);
  void send_request(const ChangeRequest& request, ReplyHandler handle_reply);
  /// Stops repeating the request with `idempotency_key`. Returns false if it had a final reply.
  bool cancel_request(const std::string& idempotency_key);
  [[nodiscard]] bool is_idle() const { return calls_.empty(); }

  /// Dates the requests after a recovery, which may have taken a wrong time from a witness.
  std::optional<HistoryPosition> known_position;
  /// How long a request waits on one connection. By default each attempt draws up to 8 s.
  std::optional<Duration> retry_timeout;

 private:
  struct Call {
    Bytes request;
    ReplyHandler handle_reply;
    ConnectionId connection{};
    BootTime retry_time;
    std::string idempotency_key;
  };

  ControlNode& create_node() override { return *this; }
  void handle_accept(ConnectionId, const PublicKey&, Instant) override {}
  void handle_message(ConnectionId connection, ByteView bytes, Instant now) override;
  void handle_close(ConnectionId connection, Instant now) override;
  BootTime poll(Instant now) override;

  const AllianceDescriptor& alliance_;
  std::list<Call> calls_;
};

}  // namespace zanmere::simulation
