#include "forwarding/wire/virtual_card.h"

#include <fmt/core.h>
#include <poll.h>
#include <rte_memzone.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "platform/huge_pages.h"
#include "platform/random.h"

namespace zanmere {
namespace {

using boost::endian::load_little_u16, boost::endian::load_little_u32,
    boost::endian::load_little_u64;

enum class MessageType : std::uint16_t {
  kAcknowledgement = 1,
  kHello,
  kInitialize,
  kAddRegion,
  kAddRing,
  kConnect,
  kConnected,
};

constexpr std::size_t kMessageSize = 128;
constexpr timeval kHandshakeTimeout{.tv_sec = 30};

struct Message {
  std::array<std::uint8_t, kMessageSize> bytes{};
  FileDescriptor passed_descriptor;
};

void send_message(const FileDescriptor& connection, MessageType type) {
  std::array<std::uint16_t, kMessageSize / 2> words{static_cast<std::uint16_t>(type)};
  if (type == MessageType::kHello) {
    // After a name: the lowest and the highest version, the highest indexes of a region and of a
    // ring in each direction, and the highest exponent of a ring's size.
    constexpr std::array<std::uint16_t, 6> kLimits{0x200, 0x200, 255, 254, 254, 14};
    std::ranges::copy(kLimits, &words[17]);
  }
  check_system_call(send(connection.get(), words.data(), kMessageSize, MSG_NOSIGNAL), "send");
}

Message receive_message(const FileDescriptor& connection) {
  Message message;
  iovec part{message.bytes.data(), kMessageSize};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &part,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  if (recvmsg(connection.get(), &header, MSG_CMSG_CLOEXEC) != kMessageSize) {
    throw std::runtime_error("the device under test did not complete the memif handshake");
  }
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header)) {
    message.passed_descriptor = FileDescriptor(load_little_u32(CMSG_DATA(rights)));
  }
  return message;
}

/// The result is aligned for huge pages.
std::shared_ptr<void> map_region(const FileDescriptor& file, std::size_t size) {
  std::size_t space = size + kHugePageSize;
  void* address = mmap(nullptr, space, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  std::shared_ptr<void> reservation(address, [space](void* start) { munmap(start, space); });
  address = mmap(std::align(kHugePageSize, size, address, space), size, PROT_READ | PROT_WRITE,
                 MAP_SHARED | MAP_FIXED, file.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  return {reservation, address};
}

FileDescriptor set_timeout(int socket) {
  setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &kHandshakeTimeout, sizeof kHandshakeTimeout);
  return FileDescriptor(socket);
}

bool is_closed(const FileDescriptor& connection) {
  pollfd request{.fd = connection.get()};
  return poll(&request, 1, /*timeout=*/0) > 0;
}

}  // namespace

// DPDK maps its memory directly after two arrays, and the length of one follows from the size.
std::string make_memory_argument(std::size_t worker_count) {
  constexpr std::size_t kPageSize = 4096;
  const auto measure_array = [](std::size_t count, std::size_t item_size) {
    return RTE_ALIGN_CEIL(count * item_size + count / 8 + sizeof(std::uint64_t), kPageSize);
  };
  for (std::size_t mebibytes = 512 + 320 * worker_count;; ++mebibytes) {
    const std::size_t offset = measure_array(RTE_MAX_MEMZONE, sizeof(rte_memzone)) +
                               measure_array((mebibytes << 20) / kPageSize, sizeof(rte_memseg));
    if (offset % kHugePageSize == 0) return fmt::format("-m{}", mebibytes);
  }
}

VirtualCard::VirtualCard()
    : socket_name_(fmt::format("zanmere-bench-{:x}", generate_random<std::uint64_t>())),
      listener_(set_timeout(
          check_system_call(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "socket"))) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const socklen_t size = offsetof(sockaddr_un, sun_path) + 1 +
                         socket_name_.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  check_system_call(bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), size), "bind");
  check_system_call(listen(listener_.get(), 1), "listen");
}

std::string VirtualCard::make_device(std::size_t device_index, unsigned ring_size_exponent,
                                     bool use_zero_copy) const {
  return fmt::format("net_memif{},role=client,socket={},rsize={},zero-copy={}", device_index,
                     socket_name_, ring_size_exponent, use_zero_copy ? "yes" : "no");
}

void VirtualCard::accept_client() {
  // A client that takes seconds to start has given up its first connection.
  do {
    connection_ =
        set_timeout(check_system_call(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC),
                                      "the device under test did not connect"));
  } while (is_closed(connection_));
  send_message(connection_, MessageType::kHello);
  std::vector<std::uint8_t*> regions;
  for (;; send_message(connection_, MessageType::kAcknowledgement)) {
    const auto [bytes, passed_descriptor] = receive_message(connection_);
    const auto type = static_cast<MessageType>(load_little_u16(&bytes[0]));
    if (type == MessageType::kConnect) break;
    if (type == MessageType::kAddRegion) {
      mappings_.push_back(map_region(passed_descriptor, load_little_u64(&bytes[4])));
      regions.push_back(static_cast<std::uint8_t*>(mappings_.back().get()));
      regions_.emplace_back(regions.back(), load_little_u64(&bytes[4]));
    } else if (type == MessageType::kAddRing) {
      const bool is_from_client = (bytes[2] & 1) != 0;
      std::uint8_t* address = regions.at(load_little_u16(&bytes[6])) + load_little_u32(&bytes[8]);
      rings_[is_from_client].emplace_back(address, /*size_exponent=*/bytes[12], regions);
    }
  }
  for (const MemifRing& ring : get_transmit_rings()) ring.disable_interrupts();
}

void VirtualCard::use_huge_pages() const {
  request_huge_pages(regions_.back().data(), regions_.back().size());
}

void VirtualCard::populate_mappings() const {
  for (const std::span region : regions_) {
    check_system_call(madvise(region.data(), region.size(), MADV_POPULATE_READ), "madvise");
  }
}

void VirtualCard::bring_link_up() const { send_message(connection_, MessageType::kConnected); }

}  // namespace zanmere
