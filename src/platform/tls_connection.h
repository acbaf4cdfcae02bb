#pragma once

#include <memory>

#include "control/transport.h"
#include "platform/stream_socket.h"
#include "platform/tls_context.h"

namespace zanmere {

/// One TLS connection that carries messages, each after its size as a 32-bit big-endian integer.
///
/// OpenSSL works directly on the non-blocking socket, and Asio only reports readiness. An idle
/// connection therefore holds no buffer, whereas `asio::ssl::stream` keeps four of 17 KiB.
class TlsConnection : public std::enable_shared_from_this<TlsConnection> {
 public:
  /// Is called from the event loop only, never from a public method of the connection.
  class Observer {
   public:
    virtual ~Observer() = default;

    /// Must call `step` later, unless the connection ends first. It does public-key operations for
    /// a client that is not yet known.
    virtual void defer_handshake_step(ConnectionId id, EventLoop::Handler step) = 0;
    /// Precedes every message in either direction, so the observer can still `abort`.
    virtual void handle_handshake(ConnectionId id, const PublicKey& peer_key) = 0;
    /// Is asked whenever part of a message arrives. A refusal aborts the connection.
    virtual bool may_receive(ConnectionId id, std::size_t message_size) = 0;
    virtual void handle_message(ConnectionId id, ByteView message) = 0;
    /// The last event of every connection.
    virtual void handle_end(ConnectionId id) = 0;
  };

  TlsConnection(ConnectionId id, StreamSocket socket, SSL_CTX& context, Observer& observer);

  void start_client(const Endpoint& server, std::uint16_t first_port, Duration handshake_timeout);
  void start_server();

  /// Aborts the connection after `timeout`, unless a later call replaces or cancels the timeout.
  void set_timeout(Duration timeout);
  void cancel_timeout();
  /// See `KeyLimits::time_slice`.
  void set_time_slice(Duration time_slice) { time_slice_ = time_slice; }

  /// Writes what the socket takes at once, and queues the rest.
  void send(ByteView message);
  void discard_input() { is_discarding_input_ = true; }
  /// Sends what is queued, and then discards input until the peer closes: closing with unread input
  /// would reset the connection, and the peer could lose the last messages.
  void shut_down();
  /// Resets the connection. The kernel transmits nothing more of what was sent.
  void abort(std::string cause = {});

  /// Returns the `cause` of the first `abort`.
  [[nodiscard]] const std::string& get_abort_cause() const noexcept { return abort_cause_; }
  [[nodiscard]] bool is_open() const noexcept { return !has_ended_; }
  [[nodiscard]] std::size_t get_buffered_size() const noexcept {
    return input_.size() + output_.size();
  }
  /// See `Transport`.
  [[nodiscard]] std::size_t get_pending_output_size();
  [[nodiscard]] std::size_t get_pending_input_size() const noexcept { return input_.size(); }

 private:
  void wait_for_socket(StreamSocket::wait_type event, void (TlsConnection::*resume)());
  [[nodiscard]] bool configure_socket();
  void resume_handshake();
  void continue_handshake();
  void complete_handshake();
  void read_records();
  /// Returns false if the time slice that began at `start_time` has ended.
  [[nodiscard]] bool deliver_messages(BootTime start_time);
  void write_output();

  ConnectionId id_;
  StreamSocket socket_;
  boost::asio::steady_timer timer_;
  OpenSslPointer<SSL, SSL_free> session_;
  Observer& observer_;
  Duration time_slice_ = Duration::max();
  Bytes input_;
  Bytes output_;
  /// The length of the prefix of `output_` that OpenSSL has taken.
  std::size_t written_size_ = 0;
  /// False during the handshake and while the socket's send buffer is full.
  bool is_writable_ = false;
  bool is_discarding_input_ = false;
  bool is_shutting_down_ = false;
  bool has_ended_ = false;
  std::string abort_cause_;
};

}  // namespace zanmere
