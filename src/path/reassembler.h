#pragma once

#include <bitset>
#include <vector>

#include "tag/payload.h"

namespace zanmere {

/// Joins the fragments that one worker receives, in any order, in at most 16 MiB. A packet can
/// displace an incomplete one. That loses nothing, because only complete ones are acknowledged.
class Reassembler {
 public:
  struct Result {
    /// The stamped packet, valid until the next call. Empty if fragments are missing.
    ByteView bytes;
    /// The sequence number of the first fragment, which stands for the whole packet.
    std::uint32_t sequence = 0;
    /// The bitwise or of the fragments' outer traffic classes, which keeps any congestion mark.
    std::uint8_t traffic_class = 0;
  };

  /// Takes a datagram whose tag has been verified. Returns
  /// nothing if the fragment is malformed.
  [[nodiscard]] std::optional<Result> add_fragment(ByteView datagram, std::uint8_t traffic_class);

  /// Frees the memory if no fragment has arrived since the previous call.
  void free_if_idle();

 private:
  static constexpr std::size_t kEntryCount = 256;

  struct Key {
    std::uint64_t peer_key = 0;
    std::uint64_t stream_id = 0;
    std::uint32_t sequence = 0;
    std::uint16_t total_size = 0;
    std::uint8_t count = 0;

    bool operator==(const Key&) const = default;
  };

  struct Entry {
    Key key;
    std::bitset<UINT8_MAX> received_indexes;
    std::uint8_t traffic_class = 0;
    Bytes bytes;
  };

  std::vector<Entry> entries_;
  bool is_idle_ = true;
};

}  // namespace zanmere
