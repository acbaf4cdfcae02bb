#pragma once

#include <sys/socket.h>

#include <array>
#include <vector>

#include "base/bytes.h"
#include "packet_io/udp/udp_socket.h"

namespace zanmere {

/// The datagrams of one system call. With GSO, datagrams that are adjacent in memory and have one
/// size, destination and traffic class, and one shorter datagram after them, traverse the kernel
/// once.
class MessageBatch {
 public:
  explicit MessageBatch(bool use_gso);

  /// Returns whether a datagram of `size` bytes can follow the last one in its message.
  [[nodiscard]] bool can_extend_message(std::size_t size) const noexcept;
  /// Adds the `size` bytes after the last datagram. Requires `can_extend_message(size)`.
  void extend_message(std::size_t size) noexcept {
    messages_.back().bytes.iov_len += size;
    ++messages_.back().segment_count;
  }
  /// `bytes` must stay valid until `send_messages`. All destinations must have one family.
  void start_message(const Endpoint& destination, ByteView bytes, std::uint8_t traffic_class = 0);
  [[nodiscard]] std::size_t get_message_count() const noexcept { return messages_.size(); }

  /// Empties the batch without blocking, and returns how many datagrams the kernel refused. One
  /// that fails does not delay the others.
  std::size_t send_messages(int socket);

 private:
  struct Message {
    SocketAddress address;
    iovec bytes;
    std::uint16_t segment_size;
    std::uint16_t segment_count;
    std::uint8_t traffic_class;
    alignas(cmsghdr) std::array<std::uint8_t, 2 * CMSG_SPACE(sizeof(int))> control;
  };

  [[nodiscard]] static msghdr make_header(Message& message);
  [[nodiscard]] static std::size_t send_segments_singly(int socket, const Message& message);

  std::size_t max_segment_count_;
  std::vector<Message> messages_;
  std::vector<mmsghdr> headers_;
};

}  // namespace zanmere
