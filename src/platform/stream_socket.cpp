#include "platform/stream_socket.h"

#include <dirent.h>
#include <netinet/tcp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/post.hpp>

#include "platform/log.h"
#include "platform/random.h"

namespace zanmere {
namespace {

namespace asio = boost::asio;
using SocketEndpoint = StreamSocket::endpoint_type;

constexpr std::chrono::milliseconds kAcceptRetryDelay{100};
/// They fit into packets of 576 and 1,280 bytes, so that no connection depends on ICMP to cross a
/// narrow path. A listener announces its value to each client, so it limits both directions.
constexpr int kMaxIpv4SegmentSize = 536;
constexpr int kMaxIpv6SegmentSize = 1220;
constexpr unsigned kPortAttemptCount = 16;

/// Calls `use` with a socket address that is valid during the call. A Unix socket is named through
/// a descriptor of its directory, because `sun_path` holds only 108 bytes.
void resolve_address(const StreamAddress& address,
                     const std::function<void(const SocketEndpoint&)>& use) {
  if (const auto* endpoint = std::get_if<Endpoint>(&address)) {
    use(asio::ip::tcp::endpoint(asio::ip::make_address(to_string(endpoint->address)),
                                endpoint->port));
    return;
  }
  const Path path = absolute(std::get<Path>(address));
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(path.parent_path().c_str()),
                                                      closedir);
  if (!directory) throw boost::system::system_error(errno, boost::system::system_category());
  use(asio::local::stream_protocol::endpoint(
      fmt::format("/proc/self/fd/{}/{}", dirfd(directory.get()), path.filename().string())));
}

Address get_ip_address(const SocketEndpoint& endpoint) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(endpoint.data());
  switch (endpoint.protocol().family()) {
    case AF_INET:
      return load_address(Family::kIpv4, bytes + offsetof(sockaddr_in, sin_addr));
    case AF_INET6:
      return load_address(Family::kIpv6, bytes + offsetof(sockaddr_in6, sin6_addr));
    default:
      return {};
  }
}

void try_high_port(StreamSocket& socket, const asio::ip::tcp::endpoint& server,
                   std::uint16_t first_port, unsigned attempt_count,
                   const std::function<void(SocketError)>& handle_result) {
  const auto handle_attempt = [=, &socket](SocketError error) {
    const bool is_port_taken = error.value() == EADDRINUSE || error.value() == EADDRNOTAVAIL;
    if (!is_port_taken || attempt_count == 1 || !socket.is_open()) return handle_result(error);
    socket.close();
    try_high_port(socket, server, first_port, attempt_count - 1, handle_result);
  };
  const std::uint16_t port = first_port + generate_random<unsigned>() % (65'536 - first_port);
  try {
    socket.open(server.protocol());
    // Connections to different servers can share a port.
    socket.set_option(asio::socket_base::reuse_address(true));
    socket.bind(asio::ip::tcp::endpoint(server.protocol(), port));
    socket.async_connect(server, handle_attempt);
  } catch (const boost::system::system_error& error) {
    asio::post(socket.get_executor(), std::bind_front(handle_attempt, error.code()));
  }
}

}  // namespace

void connect_socket(StreamSocket& socket, const StreamAddress& address,
                    std::function<void(SocketError)> handle_result) {
  try {
    resolve_address(address, [&](const SocketEndpoint& endpoint) {
      socket.async_connect(endpoint, handle_result);
    });
  } catch (const boost::system::system_error& error) {
    asio::post(socket.get_executor(), std::bind_front(std::move(handle_result), error.code()));
  }
}

void connect_from_high_port(StreamSocket& socket, const Endpoint& server, std::uint16_t first_port,
                            const std::function<void(SocketError)>& handle_result) {
  const asio::ip::address address = asio::ip::make_address(to_string(server.address));
  if (first_port == 0 || address.is_loopback())
    return connect_socket(socket, server, handle_result);
  try_high_port(socket, {address, server.port}, first_port, kPortAttemptCount, handle_result);
}

StreamListener::StreamListener(EventLoop& loop, const StreamAddress& address)
    : loop_(loop), acceptor_(loop.get_context()) {
  const Path* path = std::get_if<Path>(&address);
  try {
    if (path != nullptr) remove(*path);
    resolve_address(address, [&](const SocketEndpoint& endpoint) {
      acceptor_.open(endpoint.protocol());
      acceptor_.set_option(asio::socket_base::reuse_address(true));
      acceptor_.bind(endpoint);
    });
    using std::filesystem::perms;
    if (path != nullptr) permissions(*path, perms::owner_read | perms::owner_write);
    if (path == nullptr) {
      const bool is_ipv4 = get<Endpoint>(address).address.family == Family::kIpv4;
      const int segment_size = is_ipv4 ? kMaxIpv4SegmentSize : kMaxIpv6SegmentSize;
      check_system_call(setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_MAXSEG,
                                   &segment_size, sizeof segment_size),
                        "TCP_MAXSEG");
    }
    acceptor_.listen();
  } catch (const boost::system::system_error& error) {
    const std::string name = path != nullptr ? path->string() : to_string(get<Endpoint>(address));
    throw std::system_error(error.code(), "cannot listen on " + name);
  }
}

void StreamListener::accept_connection(AcceptHandler handle_accept) {
  const auto client_endpoint = std::make_shared<SocketEndpoint>();
  acceptor_.async_accept(
      *client_endpoint, [this, client_endpoint, handle_accept = std::move(handle_accept)](
                            SocketError error, StreamSocket socket) {
        if (std::exchange(accept_error_, error) != error && error)
          log_warning("cannot accept a connection: " + error.message());
        if (error) {
          loop_.call_after(kAcceptRetryDelay,
                           [this, handle_accept] { accept_connection(handle_accept); });
        } else {
          handle_accept(std::move(socket), get_ip_address(*client_endpoint));
        }
      });
}

}  // namespace zanmere
