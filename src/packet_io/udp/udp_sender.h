#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "net/datagram_writer.h"
#include "packet_io/udp/udp_socket.h"

namespace zanmere {

/// Sends batches of datagrams from a port of its own. With GSO, consecutive datagrams of one size
/// and destination, and one shorter datagram after them, traverse the kernel once.
class UdpSender final : public DatagramWriter {
 public:
  /// Datagrams of the family of `source` have that source address. Throws `std::system_error`.
  UdpSender(const Address& source, bool use_gso);

  [[nodiscard]] std::span<const DatagramBuffer> append_datagrams(
      const Endpoint& destination, std::span<const std::size_t> sizes) override;

  /// Sends the appended datagrams without blocking. One that fails does not delay the others.
  void flush() override;

  /// Opens the socket if necessary. Returns -1 if the host lacks `family`.
  [[nodiscard]] int get_socket(Family family);

  /// Returns the number of datagrams that the kernel has refused.
  [[nodiscard]] std::uint64_t get_failure_count() const noexcept { return failure_count_; }

  /// Returns how many runs of datagrams with one destination have been appended.
  [[nodiscard]] std::uint64_t get_destination_count() const noexcept { return destination_count_; }

 private:
  struct Message {
    Endpoint destination;
    iovec bytes;
    std::uint16_t segment_size;
    std::uint16_t segment_count;
    SocketAddress address;
    alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(std::uint16_t))> control;
  };

  [[nodiscard]] bool can_extend_message(std::size_t size) const;
  [[nodiscard]] static msghdr make_header(Message& message);
  void send_segments_singly(int socket, const Message& message);

  std::size_t max_segment_count_;
  std::array<FileDescriptor, 2> sockets_;
  std::unique_ptr<std::uint8_t[]> storage_;
  std::size_t used_size_ = 0;
  std::array<DatagramBuffer, kMaxDatagramGroupSize> buffers_;
  std::vector<Message> messages_;
  std::vector<mmsghdr> headers_;
  std::uint64_t failure_count_ = 0;
  Endpoint last_destination_;
  std::uint64_t destination_count_ = 0;
};

}  // namespace zanmere
