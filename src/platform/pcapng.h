#pragma once

#include <span>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace zanmere {

struct CapturedPacket {
  WallTime time;
  /// The start of an IPv4 or IPv6 packet of `original_size` bytes.
  Bytes bytes;
  std::size_t original_size = 0;
  /// At most 65,535 bytes.
  std::string comment;
};

/// Returns a capture file in the pcapng format, which libpcap reads but cannot write. The classic
/// format has no comments.
[[nodiscard]] Bytes encode_pcapng(std::span<const CapturedPacket> packets);

}  // namespace zanmere
