#pragma once

#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>

#include "platform/event_loop.h"
#include "platform/stream_address.h"

// TCP and Unix stream sockets on an `EventLoop`. For this directory only: it includes Asio.

namespace zanmere {

using StreamSocket = boost::asio::generic::stream_protocol::socket;
using SocketError = boost::system::error_code;

/// Opens `socket` and connects it. `handle_result` is never called from within this function.
void connect_socket(StreamSocket& socket, const StreamAddress& address,
                    std::function<void(SocketError)> handle_result);

/// Like `connect_socket`, from a random port that is at least `first_port`. The kernel chooses the
/// port if `first_port` is 0 or `server` is on the loopback device.
void connect_from_high_port(StreamSocket& socket, const Endpoint& server, std::uint16_t first_port,
                            const std::function<void(SocketError)>& handle_result);

class StreamListener {
 public:
  /// `source` is the client's IP address, or zero on a Unix socket.
  using AcceptHandler = std::function<void(StreamSocket socket, const Address& source)>;

  /// Listens, replacing the file of a Unix socket. Throws `std::system_error`, naming `address`.
  StreamListener(EventLoop& loop, const StreamAddress& address);

  /// Accepts one connection. Errors, such as a lack of file descriptors, are retried. Several
  /// calls may be pending at once.
  void accept_connection(AcceptHandler handle_accept);

 private:
  EventLoop& loop_;
  boost::asio::basic_socket_acceptor<StreamSocket::protocol_type> acceptor_;
  SocketError accept_error_;
};

}  // namespace zanmere
