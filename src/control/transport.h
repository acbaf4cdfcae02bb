#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "alliance/state.h"
#include "alliance/state_limits.h"
#include "base/rate_limiter.h"
#include "base/time.h"

namespace zanmere {

/// A connection fails when the peer's host has acknowledged nothing of what was sent for this long.
/// Reconnecting, and not TCP's exponential backoff, then decides when traffic resumes.
constexpr std::chrono::seconds kUnreachableTimeout{6};
/// How long a node waits for a peer whose host does acknowledge. That peer is paused or overloaded,
/// and a new connection would only add to its work.
constexpr std::chrono::seconds kUnresponsiveTimeout{60};

/// Positive, and never reused by one transport.
enum class ConnectionId : std::uint64_t {};

/// The limits on the admitted connections of one key.
struct KeyLimits {
  /// One more connection resets the key's oldest.
  std::size_t max_connection_count = 1;
  /// A new connection beyond this rate is reset.
  RateLimit connection_rate;
  /// After a connection's messages have taken this long, the next waits for all other connections.
  Duration time_slice = Duration::max();
};

/// For every client but a registry's own replicas and administrators. A border watches a witness in
/// up to two alliances, a restarted client leaves stale connections, and each new connection can
/// fetch a whole state.
constexpr KeyLimits kClientKeyLimits{
    .max_connection_count = 8,
    .connection_rate = {.burst_count = 64, .interval = std::chrono::milliseconds(100)},
    .time_slice = std::chrono::microseconds(200)};

/// Ordered, mutually authenticated message connections: TLS in a process, queues in a simulation.
/// No method blocks, throws or calls back into the `ControlNode`, and each ignores a connection
/// that is already closed.
class Transport {
 public:
  virtual ~Transport() = default;

  /// Starts an admitted connection. It fails unless the server authenticates with `server.key`.
  virtual ConnectionId connect(const ServerAddress& server) = 0;
  /// Queues one message, also while connecting. A connection whose queue overflows fails.
  virtual void send(ConnectionId connection, Bytes message) = 0;
  /// Replaces the limits on count, lifetime and message size that apply to unknown clients.
  virtual void admit(ConnectionId connection, const KeyLimits& limits) = 0;
  /// Discards further input, so that no message fails the connection by its size.
  virtual void discard_input(ConnectionId /*connection*/) {}
  /// Closes after a bounded attempt to send what is queued. No further event follows.
  virtual void close(ConnectionId connection) = 0;
  /// Returns the bytes that `send` has taken and the peer's host has not acknowledged.
  [[nodiscard]] virtual std::size_t get_pending_output_size(ConnectionId /*connection*/) const {
    return 0;
  }
  /// Returns the bytes that have arrived of messages that the node has not received yet.
  [[nodiscard]] virtual std::size_t get_pending_input_size(ConnectionId /*connection*/) const {
    return 0;
  }
  /// During `ControlNode::handle_close`, returns why that connection has ended.
  [[nodiscard]] virtual std::string describe_failure() const { return "connection failed"; }
};

/// Protocol logic that a transport drives from one thread. It performs no I/O of its own.
class ControlNode {
 public:
  virtual ~ControlNode() = default;

  /// A client has proved that it holds `key`. Any key can do that; the node authorizes it.
  virtual void handle_accept(ConnectionId connection, const PublicKey& key, Instant now) = 0;
  virtual void handle_message(ConnectionId connection, ByteView message, Instant now) = 0;
  /// The connection could not be established, has failed or was closed by the peer.
  virtual void handle_close(ConnectionId connection, Instant now) = 0;

  /// Does the work that is due and returns the time of the next. The driver calls it at the start,
  /// at the returned time, and once after each batch of events, which lets the node batch writes.
  virtual BootTime poll(Instant now) = 0;
};

}  // namespace zanmere
