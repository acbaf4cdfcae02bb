#pragma once

#include <cstdint>
#include <span>

#include "net/address.h"

namespace zanmere {

constexpr std::size_t kMaxDatagramSize = 65'507;

/// Collects datagrams to send, in order.
class DatagramWriter {
 public:
  virtual ~DatagramWriter() = default;

  /// Returns the buffer of a new datagram, which the caller must fill before its next call.
  /// Requires `0 < size <= kMaxDatagramSize`. Consecutive datagrams of one size and destination
  /// are the cheapest to send.
  [[nodiscard]] virtual std::span<std::uint8_t> append_datagram(const Endpoint& destination,
                                                                std::size_t size) = 0;

  /// Sends the appended datagrams, so that they share no GSO batch with later ones.
  virtual void flush() {}
};

}  // namespace zanmere
