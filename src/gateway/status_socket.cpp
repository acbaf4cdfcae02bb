#include "gateway/status_socket.h"

#include <sys/stat.h>

#include <boost/asio/local/datagram_protocol.hpp>

#include "gateway/settings.h"

namespace zanmere::gateway {

using UnixAddress = boost::asio::local::datagram_protocol::endpoint;

std::string get_status_socket_path() { return get_runtime_directory() / "status.socket"; }

StatusSocket::StatusSocket(const std::string& path)
    : socket_(check_system_call(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                "socket")) {
  // Space for 100,000 addresses. The kernel caps it at net.core.wmem_max.
  constexpr int kSendBufferSize = 4 << 20;
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &kSendBufferSize, sizeof kSendBufferSize);
  // The file that `bind` creates gets the mode of the socket.
  check_system_call(fchmod(socket_.get(), S_IRUSR | S_IWUSR), "fchmod");
  if (!path.empty()) unlink(path.c_str());
  const UnixAddress address(path);
  check_system_call(bind(socket_.get(), address.data(), address.size()),
                    "cannot bind a Unix socket");
}

bool StatusSocket::send_message(const nlohmann::json& message, const std::string& address) {
  const std::string text = message.dump();
  const UnixAddress receiver(address);
  return sendto(socket_.get(), text.data(), text.size(), 0, receiver.data(), receiver.size()) >=
             0 ||
         errno == EAGAIN;
}

std::optional<StatusSocket::Datagram> StatusSocket::receive_datagram() {
  const ssize_t size = recv(socket_.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (size < 0) return std::nullopt;
  std::string text(size, '\0');
  UnixAddress sender;
  socklen_t sender_size = sender.capacity();
  recvfrom(socket_.get(), text.data(), text.size(), 0, sender.data(), &sender_size);
  sender.resize(std::min<std::size_t>(sender_size, sender.capacity()));
  return Datagram{text, sender.path()};
}

bool StatusClient::send_request(const std::optional<RouterReport>& report) {
  // Connecting each time finds a restarted watcher, and admits replies from no other socket.
  const UnixAddress watcher(watcher_path_);
  return connect(socket_.get_descriptor(), watcher.data(), watcher.size()) == 0 &&
         socket_.send_message(report ? nlohmann::json(*report) : nlohmann::json(), watcher_path_);
}

std::optional<HostStatus> StatusClient::receive_status() {
  std::optional<HostStatus> status;
  while (const auto reply = socket_.receive_datagram()) {
    if (reply->sender == watcher_path_) status = nlohmann::json::parse(reply->text);
  }
  return status;
}

}  // namespace zanmere::gateway
