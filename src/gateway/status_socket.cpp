#include "gateway/status_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "gateway/settings.h"
#include "platform/log.h"

namespace zanmere::gateway {
namespace {

/// Space for 100,000 addresses. The kernel caps it at net.core.wmem_max.
constexpr int kSendBufferSize = 4 << 20;
/// Bounds the time for which requests can delay a repair.
constexpr int kMaxRequestCount = 32;

struct UnixAddress {
  explicit UnixAddress(const std::string& path = {}) {
    path.copy(value.sun_path, sizeof value.sun_path - 1);
  }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&value); }

  sockaddr_un value{AF_UNIX};
  socklen_t size = sizeof value;
};

std::string get_socket_path() { return get_runtime_directory() / "status.socket"; }

FileDescriptor open_socket(UnixAddress address) {
  FileDescriptor result(
      check_system_call(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  setsockopt(result.get(), SOL_SOCKET, SO_SNDBUF, &kSendBufferSize, sizeof kSendBufferSize);
  // The file that `bind` creates gets the mode of the socket.
  check_system_call(fchmod(result.get(), S_IRUSR | S_IWUSR), "fchmod");
  check_system_call(bind(result.get(), address.get(), address.size), "cannot bind a Unix socket");
  return result;
}

/// Returns the address for which `bind` chooses an unused abstract name.
UnixAddress make_autobind_address() {
  UnixAddress address;
  address.size = sizeof(sa_family_t);
  return address;
}

std::optional<std::string> receive_datagram(int socket, UnixAddress& sender) {
  const ssize_t size = recv(socket, nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (size < 0) return std::nullopt;
  std::string datagram(size, '\0');
  recvfrom(socket, datagram.data(), datagram.size(), 0, sender.get(), &sender.size);
  return datagram;
}

}  // namespace

StatusClient::StatusClient()
    : socket_path_(get_socket_path()), socket_(open_socket(make_autobind_address())) {}

bool StatusClient::send_request(const std::optional<RouterReport>& report) {
  return send_message(report ? nlohmann::json(*report) : nlohmann::json());
}

bool StatusClient::send_message(const nlohmann::json& message) {
  // Connecting each time finds a restarted watcher, and admits replies from no other socket.
  UnixAddress address(socket_path_);
  if (connect(socket_.get(), address.get(), address.size) < 0) return false;
  const std::string request = message.dump();
  return send(socket_.get(), request.data(), request.size(), 0) >= 0 || errno == EAGAIN;
}

std::optional<HostStatus> StatusClient::receive_status() {
  std::optional<HostStatus> status;
  for (UnixAddress sender; const auto reply = receive_datagram(socket_.get(), sender);
       sender = UnixAddress()) {
    if (socket_path_ == sender.value.sun_path) status = nlohmann::json::parse(*reply);
  }
  return status;
}

StatusServer::StatusServer() : socket_path_(get_socket_path()) {
  unlink(socket_path_.c_str());
  socket_ = open_socket(UnixAddress(socket_path_));
}

void StatusServer::set_user(std::uint32_t user_id) {
  check_system_call(chown(socket_path_.c_str(), user_id, -1), socket_path_.c_str());
}

StatusServer::Input StatusServer::answer_requests(const HostStatus& status) {
  Input input;
  for (int count = 0; count < kMaxRequestCount; ++count) {
    UnixAddress sender;
    const std::optional<std::string> request = receive_datagram(socket_.get(), sender);
    if (!request) break;
    try {
      const auto json = nlohmann::json::parse(*request);
      if (json.is_boolean()) {
        input.is_withdrawn = json.get<bool>();
        continue;
      }
      if (!json.is_null()) input.report = json;
    } catch (const std::exception& error) {
      log_warning(std::string("ignored a malformed request: ") + error.what());
      continue;
    }
    const std::string reply = nlohmann::json(status).dump();
    sendto(socket_.get(), reply.data(), reply.size(), 0, sender.get(), sender.size);
  }
  return input;
}

}  // namespace zanmere::gateway
