#pragma once

#include <cstdint>
#include <span>

#include "net/address.h"

namespace zanmere {

constexpr std::size_t kMaxDatagramSize = 65'507;
/// Datagrams that are filled together. They fit the level 1 cache.
constexpr std::size_t kMaxDatagramGroupSize = 16;

using DatagramBuffer = std::span<std::uint8_t>;

/// Collects datagrams to send, in order.
class DatagramWriter {
 public:
  virtual ~DatagramWriter() = default;

  /// Returns the buffers of new datagrams, which the caller must fill before its next call.
  /// Requires 1 to `kMaxDatagramGroupSize` sizes, each at most that of an IP packet. Consecutive
  /// datagrams of one size and destination are the cheapest to send.
  [[nodiscard]] virtual std::span<const DatagramBuffer> append_datagrams(
      const Endpoint& destination, std::span<const std::size_t> sizes) = 0;

  [[nodiscard]] DatagramBuffer append_datagram(const Endpoint& destination, std::size_t size) {
    return append_datagrams(destination, {&size, 1}).front();
  }

  /// Sends the appended datagrams, so that they share no GSO batch with later ones.
  virtual void flush() {}
};

}  // namespace zanmere
