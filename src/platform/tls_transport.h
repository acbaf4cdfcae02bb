#pragma once

#include <memory>

#include "control/transport.h"
#include "platform/event_loop.h"

namespace zanmere {

/// The limits of a transport, beside those in alliance/transport.h.
struct TransportLimits {
  /// For the TLS handshake of an outgoing connection.
  Duration handshake_timeout = kUnresponsiveTimeout;
  /// From accepting a connection until `Transport::admit`.
  Duration admission_timeout = std::chrono::seconds(10);
  /// For sending what is queued after `Transport::close`.
  Duration close_timeout = std::chrono::seconds(2);
  /// One more resets one from the source network that has the most (see `AdmissionQueue`).
  std::size_t max_unadmitted_count = 1024;
  /// Bytes of incomplete input and unsent output. The connection that exceeds it fails.
  std::size_t max_buffered_size_per_key = 2 * kMaxMessageSize;
  /// Outgoing connections use no lower port. With 0, the kernel chooses.
  std::uint16_t first_source_port = 0;
};

/// Returns the address under which a client is counted: that of its /64 for IPv6, because one host
/// can use all of it. An IPv4 client of an IPv6 socket keeps its mapped address.
[[nodiscard]] Address get_source_network(const Address& source);

struct TrafficCount {
  std::uint64_t message_count = 0;
  /// Without the overhead of framing, TLS and TCP.
  std::uint64_t byte_count = 0;
};

struct TransportStatistics {
  TrafficCount sent;
  TrafficCount received;
  std::size_t admitted_count = 0;
  std::size_t unadmitted_count = 0;
  /// Accepted connections that ended without being admitted.
  std::uint64_t refused_count = 0;
};

/// The `Transport` of a real process: mutually authenticated TLS 1.3 over TCP.
///
/// Each iteration of the event loop gives every established connection one time slice, and the
/// handshakes of clients about as long as those have taken together. Neither can starve the other.
class TlsTransport : public Transport {
 public:
  /// Accepts clients on `endpoint`. Throws `std::system_error`. Call it at most once.
  virtual void listen(const Endpoint& endpoint) = 0;
  /// Makes the event loop drive `node`. Call it once, before the loop runs. An `InputError` from
  /// `node.handle_message` fails that connection. `after_poll` follows each `node.poll`.
  virtual void start(ControlNode& node, EventLoop::Handler after_poll = {}) = 0;
  /// Makes the event loop poll the node soon. Thread-safe.
  virtual void request_poll() = 0;

  [[nodiscard]] virtual TransportStatistics get_statistics() const = 0;
};

/// Makes the process ignore SIGPIPE, which OpenSSL's writes would raise.
[[nodiscard]] std::unique_ptr<TlsTransport> make_tls_transport(EventLoop& loop,
                                                               const SigningKey& key,
                                                               const TransportLimits& limits = {});

}  // namespace zanmere
