#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "packet_io/udp/datagram_writer.h"
#include "packet_io/udp/message_batch.h"

namespace zanmere {

/// Sends batches of datagrams from a port of its own.
class UdpSender final : public DatagramWriter {
 public:
  /// Datagrams of the family of `source` have that source address. Throws `std::system_error`.
  UdpSender(const Address& source, bool use_gso);

  [[nodiscard]] std::span<const DatagramBuffer> append_datagrams(
      const Endpoint& destination, std::span<const std::size_t> sizes) override;

  /// Sends the appended datagrams without blocking. One that fails does not delay the others.
  void flush() override;

  /// Returns the number of datagrams that the kernel has refused.
  [[nodiscard]] std::uint64_t get_failure_count() const noexcept { return failure_count_; }

  /// Opens the socket if necessary. Returns -1 if the host lacks `family`.
  [[nodiscard]] int get_socket(Family family);

 private:
  MessageBatch messages_;
  std::array<FileDescriptor, 2> sockets_;
  std::unique_ptr<std::uint8_t[]> storage_;
  std::size_t used_size_ = 0;
  std::array<DatagramBuffer, kMaxDatagramGroupSize> buffers_;
  std::uint64_t failure_count_ = 0;
  Endpoint last_destination_;
};

}  // namespace zanmere
