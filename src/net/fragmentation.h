#pragma once

#include "base/bytes.h"

namespace zanmere {

/// Splits an IPv4 packet into fragments (RFC 791). All have headers of one size.
class Fragmenter {
 public:
  /// Returns whether `packet`, which `measure_packet` has accepted, is one that a router may split.
  [[nodiscard]] static bool may_fragment(ByteView packet) noexcept;

  /// Requires `may_fragment(packet)`, and an `mtu` of at least 68.
  Fragmenter(ByteView packet, std::size_t mtu) noexcept;

  /// Returns the size of the next fragment, or 0 after the last.
  [[nodiscard]] std::size_t measure_fragment() const noexcept;
  /// Fills `fragment`, which has that size, and advances to the next one.
  void write_fragment(std::span<std::uint8_t> fragment) noexcept;

 private:
  ByteView header_;
  ByteView payload_;
  std::size_t max_payload_size_;
  /// The start of the next fragment in `payload_`.
  std::size_t offset_ = 0;
};

}  // namespace zanmere
