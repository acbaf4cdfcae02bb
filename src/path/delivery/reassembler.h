#pragma once

#include <array>
#include <bitset>
#include <list>
#include <map>
#include <vector>

#include "tag/packet_part.h"

namespace zanmere {

/// Joins the parts that one worker receives, in any order, in at most 16 MiB. At that limit, the
/// peer that uses the most memory loses its oldest incomplete packet. It resends that packet,
/// because only complete ones are acknowledged.
class Reassembler {
 public:
  struct Result {
    /// The stamped packet, valid until `release_packets`. Empty if parts are missing.
    std::span<std::uint8_t> bytes;
    /// The bitwise or of the parts' outer traffic classes, which keeps any congestion mark.
    std::uint8_t traffic_class = 0;
  };

  /// `header` is that of the datagram with `part`, whose tag must have been verified.
  [[nodiscard]] Result add_part(const TagHeader& header, const PacketPart& part,
                                std::uint8_t traffic_class);
  /// Reuses the memory of the complete packets.
  void release_packets();
  /// Discards the packets whose missing parts would have expired. Call it every second.
  void expire_packets();

 private:
  static constexpr std::size_t kOpenEntryCount = 16;

  /// The parts of one key do not overlap, so a complete packet has no byte of an earlier one.
  struct Key {
    std::uint64_t peer_key = 0;
    std::uint64_t stream_id = 0;
    std::uint32_t sequence = 0;
    /// It is 0 in an unused entry.
    std::uint16_t total_size = 0;
    std::uint16_t first_size = 0;
    std::uint16_t later_size = 0;

    auto operator<=>(const Key&) const = default;
  };

  struct Entry {
    Key key;
    std::bitset<PartHeader::kMaxCount> received_indexes;
    std::uint16_t received_size = 0;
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

  /// Returns the element of `open_entries_` with `key`. A full array passes its oldest entry to
  /// `peers_`.
  Entry& open_entry(const Key& key);
  /// Leaves `entry` unused.
  void store_entry(Entry& entry);
  Entry take_entry(PeerEntries& peer, std::list<Entry>::iterator position);

  /// The most recent packets, as a ring. The parts of a few interleaved paths need no allocation.
  std::array<Entry, kOpenEntryCount> open_entries_;
  std::size_t newest_index_ = 0;
  std::size_t open_count_ = 0;
  /// The other incomplete packets, by `Key::peer_key`.
  std::map<std::uint64_t, PeerEntries> peers_;
  std::size_t memory_size_ = 0;
  std::vector<Bytes> complete_packets_;
  /// The most recently used buffer is last, because it is probably in the cache.
  std::vector<Bytes> spare_buffers_;
  std::size_t spare_size_ = 0;
};

}  // namespace zanmere
