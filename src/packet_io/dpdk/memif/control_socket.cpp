#include "packet_io/dpdk/memif/control_socket.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>

#include "base/error.h"

namespace zanmere {
namespace {

/// The limit for each message of a handshake.
constexpr int kMessageTimeoutMs = 30'000;
constexpr int kSocketType = SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK;

static_assert(sizeof(MemifMessage) == 128);

struct UnixAddress {
  explicit UnixAddress(const MemifAddress& address) {
    if (address.path.size() >= sizeof value.sun_path) {
      throw InputError("the socket path {} has more than {} bytes", quote_text(address.path),
                       sizeof value.sun_path - 1);
    }
    address.path.copy(value.sun_path + address.is_abstract, address.path.size());
    size = offsetof(sockaddr_un, sun_path) + address.path.size() + 1;
  }
  [[nodiscard]] const sockaddr* get_pointer() const {
    return reinterpret_cast<const sockaddr*>(&value);
  }

  sockaddr_un value{.sun_family = AF_UNIX};
  socklen_t size;
};

struct MessageHeader : msghdr {
  explicit MessageHeader(const MemifMessage& message)
      : msghdr{.msg_iov = &part, .msg_iovlen = 1},
        part{const_cast<MemifMessage*>(&message), sizeof message} {}
  void enable_control_data() {
    msg_control = control.data();
    msg_controllen = CMSG_LEN(sizeof(int));
  }

  iovec part;
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control{};
};

}  // namespace

void MemifMessage::check_type(std::uint16_t expected_type) const {
  if (type == expected_type) return;
  if (type == memif_message::Disconnect::kType) {
    const auto reason = memif_message::decode_text(decode_body<memif_message::Disconnect>().reason);
    throw InputError("the peer has refused the connection: {}", quote_text(reason));
  }
  throw InputError("expected a message of type {}, and received type {}", expected_type, type);
}

FileDescriptor MemifSocket::open_listener(const MemifAddress& address) {
  if (!address.is_abstract) remove_stale_socket(address.path);
  const UnixAddress unix_address(address);
  FileDescriptor listener(check_system_call(socket(AF_UNIX, kSocketType, 0), "socket"));
  check_system_call(bind(listener.get(), unix_address.get_pointer(), unix_address.size),
                    ("cannot bind the memif socket " + address.path).c_str());
  check_system_call(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

MemifSocket MemifSocket::accept_client(const FileDescriptor& listener) {
  MemifSocket result;
  result.socket_ =
      FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  return result;
}

MemifSocket MemifSocket::connect_to_server(const MemifAddress& address) {
  const UnixAddress unix_address(address);
  MemifSocket result;
  result.socket_ = FileDescriptor(socket(AF_UNIX, kSocketType, 0));
  if (connect(result.socket_.get(), unix_address.get_pointer(), unix_address.size) < 0) return {};
  return result;
}

bool MemifSocket::is_open() const noexcept {
  pollfd request{.fd = socket_.get(), .events = POLLRDHUP};
  return request.fd >= 0 && poll(&request, 1, /*timeout=*/0) <= 0;
}

void MemifSocket::shut_down() const noexcept { shutdown(socket_.get(), SHUT_RDWR); }

void MemifSocket::send_bytes(const MemifMessage& message, int passed_file) const {
  MessageHeader header(message);
  if (passed_file >= 0) {
    header.enable_control_data();
    cmsghdr* rights = CMSG_FIRSTHDR(&header);
    *rights = {
        .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &passed_file, sizeof passed_file);
  }
  check_system_call(sendmsg(socket_.get(), &header, MSG_NOSIGNAL), "cannot send a message");
}

MemifMessage MemifSocket::receive_message(FileDescriptor* passed_file) const {
  pollfd request{.fd = socket_.get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&request, 1, kMessageTimeoutMs)) <= 0)
    throw InputError("the peer has sent no message for {} ms", kMessageTimeoutMs);
  MemifMessage message;
  MessageHeader header(message);
  // The kernel closes the file descriptors for which the control data has no space.
  if (passed_file != nullptr) header.enable_control_data();
  const ssize_t size = recvmsg(socket_.get(), &header, MSG_CMSG_CLOEXEC);
  if (size <= 0) throw InputError("the peer has closed the connection");
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header); rights && rights->cmsg_type == SCM_RIGHTS) {
    int file = -1;
    std::memcpy(&file, CMSG_DATA(rights), sizeof file);
    *passed_file = FileDescriptor(file);
  }
  if (size != sizeof message)
    throw InputError("a message has {} bytes instead of {}", size, sizeof message);
  return message;
}

void MemifSocket::send_refusal(std::string_view reason) const try {
  send_message(memif_message::Disconnect{0, memif_message::encode_text<96>(reason)});
} catch (const std::system_error&) {
}

void remove_stale_socket(const std::string& path) {
  if (!std::filesystem::is_socket(path)) return;
  const UnixAddress address({path, /*is_abstract=*/false});
  // A running server, whose socket has another type, causes EPROTOTYPE and sees no connection.
  const FileDescriptor probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(probe.get(), address.get_pointer(), address.size) < 0 && errno == ECONNREFUSED)
    std::filesystem::remove(path);
}

}  // namespace zanmere
