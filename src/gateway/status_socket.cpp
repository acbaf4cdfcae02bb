#include "gateway/status_socket.h"

#include <poll.h>
#include <sys/stat.h>

#include <boost/asio/local/datagram_protocol.hpp>

#include "gateway/settings.h"

namespace zanmere::gateway {

using UnixAddress = boost::asio::local::datagram_protocol::endpoint;

namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(int))> bytes{};
};

}  // namespace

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

bool StatusSocket::send_message(const nlohmann::json& message, const std::string& address,
                                int descriptor) {
  std::string text = message.dump();
  UnixAddress receiver(address);
  iovec part{text.data(), text.size()};
  msghdr header{receiver.data(), static_cast<socklen_t>(receiver.size()), &part, 1};
  ControlBuffer control;
  if (descriptor >= 0) {
    header.msg_control = &control;
    header.msg_controllen = sizeof control;
    *CMSG_FIRSTHDR(&header) = {CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(CMSG_FIRSTHDR(&header)), &descriptor, sizeof descriptor);
  }
  return sendmsg(socket_.get(), &header, 0) >= 0 || errno == EAGAIN;
}

std::optional<StatusSocket::Datagram> StatusSocket::receive_datagram() {
  const ssize_t size = recv(socket_.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (size < 0) return std::nullopt;
  std::string text(size, '\0');
  UnixAddress sender;
  iovec part{text.data(), text.size()};
  ControlBuffer control;
  // The kernel closes all descriptors but the first.
  msghdr header{sender.data(),        static_cast<socklen_t>(sender.capacity()), &part, 1, &control,
                CMSG_LEN(sizeof(int))};
  if (recvmsg(socket_.get(), &header, MSG_CMSG_CLOEXEC) < 0) return std::nullopt;
  sender.resize(std::min<std::size_t>(header.msg_namelen, sender.capacity()));
  int descriptor = -1;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header))
    std::memcpy(&descriptor, CMSG_DATA(rights), sizeof descriptor);
  return Datagram{text, sender.path(), FileDescriptor(descriptor)};
}

bool StatusClient::send_request(const std::optional<RouterReport>& report) {
  // Connecting each time finds a restarted watcher, and admits replies from no other socket.
  const UnixAddress watcher(watcher_path_);
  return connect(socket_.get_descriptor(), watcher.data(), watcher.size()) == 0 &&
         socket_.send_message(report ? nlohmann::json(*report) : nlohmann::json(), watcher_path_);
}

std::optional<HostStatus> StatusClient::receive_status() {
  std::optional<HostStatus> status;
  while (auto reply = socket_.receive_datagram()) {
    if (reply->sender != watcher_path_) continue;
    status = nlohmann::json::parse(reply->text);
    table_descriptor_ = std::move(reply->descriptor);
  }
  return status;
}

void StatusClient::wait_for_status(std::chrono::milliseconds timeout) const {
  pollfd input{socket_.get_descriptor(), POLLIN};
  poll(&input, 1, timeout.count());
}

}  // namespace zanmere::gateway
