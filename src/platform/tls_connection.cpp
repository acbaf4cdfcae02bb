#include "platform/tls_connection.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <sys/ioctl.h>

#include <boost/asio/post.hpp>
#include <boost/endian/conversion.hpp>

#include "base/error.h"
#include "platform/clock.h"

namespace zanmere {
namespace {

constexpr std::size_t kHeaderSize = sizeof(std::uint32_t);
/// Bounds the work for one connection in one iteration of the event loop.
constexpr int kMaxRecordsPerRead = 8;
constexpr std::chrono::seconds kKeepAliveIdleTime{20};
constexpr std::chrono::seconds kKeepAliveInterval{5};

/// Removes the first `size` bytes, and frees the memory that they took.
void discard_prefix(Bytes& buffer, std::size_t size) {
  if (size > 0) buffer = Bytes(buffer.begin() + size, buffer.end());
}

/// BBR ignores the drops of a local queue, and keeps its estimate of the earlier bandwidth. A new
/// rate limit on the host then reduces a connection to one burst per timeout. An unprivileged
/// process may lack the permission for CUBIC.
void replace_bbr(int descriptor) {
  std::array<char, 16> name{};
  socklen_t size = name.size() - 1;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) != 0 ||
      !std::string_view(name.data()).starts_with("bbr")) {
    return;
  }
  for (const std::string_view other : {"cubic", "reno"}) {
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, other.data(), other.size()) == 0) break;
  }
}

}  // namespace

TlsConnection::TlsConnection(ConnectionId id, StreamSocket socket, SSL_CTX& context,
                             Observer& observer)
    : id_(id),
      socket_(std::move(socket)),
      timer_(socket_.get_executor()),
      session_(SSL_new(&context)),
      observer_(observer) {
  check_invariant(session_ != nullptr, "OpenSSL allocates a session");
}

void TlsConnection::start_client(const Endpoint& server, std::uint16_t first_port,
                                 Duration handshake_timeout) {
  SSL_set_connect_state(session_.get());
  set_timeout(kUnreachableTimeout);
  connect_from_high_port(socket_, server, first_port,
                         [self = shared_from_this(), handshake_timeout](SocketError error) {
                           if (error) return self->abort(error.message());
                           if (!self->configure_socket()) return self->abort();
                           if (!self->is_shutting_down_) self->set_timeout(handshake_timeout);
                           self->continue_handshake();
                         });
}

void TlsConnection::start_server() {
  SSL_set_accept_state(session_.get());
  if (!configure_socket()) return abort();
  wait_for_socket(StreamSocket::wait_read, &TlsConnection::resume_handshake);
}

void TlsConnection::set_timeout(Duration timeout) {
  timer_.expires_after(timeout);
  timer_.async_wait([self = shared_from_this()](SocketError) {
    // Asio cannot cancel a handler that is already queued, so the error code is not conclusive.
    if (self->timer_.expiry() <= std::chrono::steady_clock::now()) self->abort("timed out");
  });
}

void TlsConnection::cancel_timeout() {
  timer_.expires_at(std::chrono::steady_clock::time_point::max());
}

void TlsConnection::send(ByteView message) {
  if (!is_open() || is_shutting_down_) return;
  const std::size_t offset = output_.size();
  output_.resize(offset + kHeaderSize);
  boost::endian::store_big_u32(&output_[offset], message.size());
  output_.insert(output_.end(), message.begin(), message.end());
  if (is_writable_) write_output();
}

void TlsConnection::shut_down() {
  is_shutting_down_ = true;
  discard_input();
  if (is_writable_) {
    write_output();
  } else if (output_.empty()) {
    abort();
  }
}

void TlsConnection::abort(std::string cause) {
  if (std::exchange(has_ended_, true)) return;
  abort_cause_ = std::move(cause);
  is_writable_ = false;
  SocketError ignored;
  socket_.set_option(StreamSocket::linger(true, 0), ignored);
  socket_.close(ignored);
  cancel_timeout();
  boost::asio::post(socket_.get_executor(),
                    [self = shared_from_this()] { self->observer_.handle_end(self->id_); });
}

std::size_t TlsConnection::get_pending_output_size() {
  int socket_size = 0;
  if (!is_open() || ioctl(socket_.native_handle(), SIOCOUTQ, &socket_size) != 0) return 0;
  return output_.size() - written_size_ + socket_size;
}

void TlsConnection::wait_for_socket(StreamSocket::wait_type event,
                                    void (TlsConnection::*resume)()) {
  socket_.async_wait(event, [self = shared_from_this(), resume](SocketError error) {
    if (error) self->abort();
    if (self->is_open()) std::invoke(resume, self);
  });
}

bool TlsConnection::configure_socket() {
  const auto set_option = [this](int level, int name, int value) {
    return setsockopt(socket_.native_handle(), level, name, &value, sizeof value) == 0;
  };
  SocketError error;
  socket_.non_blocking(true, error);
  replace_bbr(socket_.native_handle());
  return !error && set_option(IPPROTO_TCP, TCP_NODELAY, 1) &&
         set_option(IPPROTO_TCP, TCP_USER_TIMEOUT,
                    std::chrono::milliseconds(kUnreachableTimeout).count()) &&
         set_option(SOL_SOCKET, SO_KEEPALIVE, 1) &&
         set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleTime.count()) &&
         set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveInterval.count()) &&
         SSL_set_fd(session_.get(), socket_.native_handle()) == 1;
}

void TlsConnection::resume_handshake() {
  if (SSL_is_server(session_.get()) == 0) return continue_handshake();
  observer_.defer_handshake_step(id_, [self = shared_from_this()] {
    if (self->is_open()) self->continue_handshake();
  });
}

void TlsConnection::continue_handshake() {
  // `SSL_get_error` requires that the thread's error queue was empty before the operation.
  ERR_clear_error();
  switch (SSL_get_error(session_.get(), SSL_do_handshake(session_.get()))) {
    case SSL_ERROR_NONE:
      return complete_handshake();
    case SSL_ERROR_WANT_READ:
      return wait_for_socket(StreamSocket::wait_read, &TlsConnection::resume_handshake);
    case SSL_ERROR_WANT_WRITE:
      return wait_for_socket(StreamSocket::wait_write, &TlsConnection::resume_handshake);
    default:
      return abort();
  }
}

void TlsConnection::complete_handshake() {
  const std::optional<PublicKey> peer_key = get_peer_key(*session_);
  if (!peer_key) return abort();
  observer_.handle_handshake(id_, *peer_key);
  if (!is_open()) return;
  wait_for_socket(StreamSocket::wait_read, &TlsConnection::read_records);
  write_output();
}

void TlsConnection::read_records() {
  // OpenSSL does not read ahead, and the buffer takes a whole record. So whatever is still unread
  // after the loop is in the socket, which then reports readiness again.
  std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
  const BootTime start_time = read_boot_clock();
  bool has_time = deliver_messages(start_time);
  for (int count = 0; has_time && is_open() && count < kMaxRecordsPerRead; ++count) {
    ERR_clear_error();
    const int size = SSL_read(session_.get(), record.data(), record.size());
    const int error = SSL_get_error(session_.get(), size);
    if (error == SSL_ERROR_WANT_READ) break;
    if (error != SSL_ERROR_NONE) return abort();
    if (is_discarding_input_) continue;
    input_.insert(input_.end(), record.begin(), record.begin() + size);
    has_time = deliver_messages(start_time);
  }
  if (!is_open()) return;
  if (has_time || input_.empty())
    return wait_for_socket(StreamSocket::wait_read, &TlsConnection::read_records);
  boost::asio::post(socket_.get_executor(), [self = shared_from_this()] { self->read_records(); });
}

bool TlsConnection::deliver_messages(BootTime start_time) {
  ByteView unread = input_;
  bool has_time = true;
  while (has_time && is_open() && !is_discarding_input_ && unread.size() >= kHeaderSize) {
    const std::size_t size = boost::endian::load_big_u32(unread.data());
    if (!observer_.may_receive(id_, size)) abort();
    if (!is_open() || unread.size() < kHeaderSize + size) break;
    observer_.handle_message(id_, unread.subspan(kHeaderSize, size));
    unread = unread.subspan(kHeaderSize + size);
    has_time = read_boot_clock() - start_time < time_slice_;
  }
  discard_prefix(input_, input_.size() - unread.size());
  return has_time;
}

void TlsConnection::write_output() {
  is_writable_ = true;
  while (is_writable_ && written_size_ < output_.size()) {
    ERR_clear_error();
    const int size =
        SSL_write(session_.get(), &output_[written_size_], output_.size() - written_size_);
    if (size > 0) {
      written_size_ += size;
    } else if (SSL_get_error(session_.get(), size) == SSL_ERROR_WANT_WRITE) {
      is_writable_ = false;
      wait_for_socket(StreamSocket::wait_write, &TlsConnection::write_output);
    } else {
      return abort();
    }
  }
  // Compacting at the halfway point keeps the copying linear in the bytes sent.
  if (2 * written_size_ >= output_.size()) discard_prefix(output_, std::exchange(written_size_, 0));
  if (is_shutting_down_ && output_.empty()) {
    // The framing reveals a truncated message, so the peer needs no close_notify alert.
    SocketError ignored;
    socket_.shutdown(StreamSocket::shutdown_send, ignored);
  }
}

}  // namespace zanmere
