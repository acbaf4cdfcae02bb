#pragma once

#include <bitset>
#include <list>
#include <map>

#include "tag/payload.h"

namespace zanmere {

/// Joins the fragments that one worker receives, in any order, in at most 16 MiB. At that limit,
/// the peer that uses the most memory loses its oldest incomplete packet. It resends that packet,
/// because only complete ones are acknowledged.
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

  /// Discards the packets whose missing fragments would have expired. Call it every second.
  void expire_packets();

 private:
  struct Key {
    std::uint64_t peer_key = 0;
    std::uint64_t stream_id = 0;
    std::uint32_t sequence = 0;
    std::uint16_t total_size = 0;
    std::uint8_t count = 0;

    auto operator<=>(const Key&) const = default;
  };

  struct Entry {
    Key key;
    std::bitset<UINT8_MAX> received_indexes;
    std::uint8_t traffic_class = 0;
    /// The calls of `expire_packets` since it was stored.
    std::uint8_t age = 0;
    Bytes bytes;

    /// Includes the nodes of the containers.
    [[nodiscard]] std::size_t get_memory_size() const noexcept {
      return bytes.capacity() + 3 * sizeof(Entry);
    }
  };

  struct PeerEntries {
    /// The oldest is first.
    std::list<Entry> entries;
    std::map<Key, std::list<Entry>::iterator> index;
    std::size_t memory_size = 0;
  };

  /// Makes `current_` the entry of `key`, and stores the previous one if that is incomplete.
  void select_entry(const Key& key);
  void store_entry(Entry entry);
  Entry take_entry(PeerEntries& peer, std::list<Entry>::iterator position);

  /// The packet of the latest fragment, so fragments that arrive in order need no allocation. Its
  /// key is empty once it is complete.
  Entry current_;
  /// The other incomplete packets, by `Key::peer_key`.
  std::map<std::uint64_t, PeerEntries> peers_;
  std::size_t memory_size_ = 0;
};

}  // namespace zanmere
