#pragma once

#include <cstdint>
#include <cstdlib>
#include <span>

#include "net/address.h"

namespace zanmere {

/// The alternative that ZANMERE_EXPERIMENT selects: single, padded, uring, gso64 or batch32.
inline const char kExperiment =
    std::getenv("ZANMERE_EXPERIMENT") ? *std::getenv("ZANMERE_EXPERIMENT") : 0;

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
};

}  // namespace zanmere
