#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "path/neighbor.h"

namespace zanmere {

/// All that a datagram needs of its sender.
struct StreamRecord {
  const MacKey* key = nullptr;
  Neighbor* sender = nullptr;
  /// These two are null until a datagram of the stream has been verified.
  Channel* channel = nullptr;
  IncomingStream* stream = nullptr;
  OwnerIndex sender_owner = kNoOwner;
};

/// A cache that finds the `StreamRecord` of a header with one lookup. Only verified datagrams add
/// to it, so a forged one can displace nothing.
class StreamIndex {
 public:
  /// `secret` must be random, so that no peer can make its streams collide.
  explicit StreamIndex(std::uint64_t secret) : entries_(0, KeyHash{secret}) {}

  /// Must precede each batch, because a new table or epoch invalidates the records.
  void update_version(const ForwardingTable& table, WallTime now) noexcept {
    const std::pair version(table.get_serial_number(), compute_epoch(now));
    if (version != version_) entries_.clear();
    version_ = version;
  }

  /// Returns null unless a header has been added that differs at most in its sequence number, its
  /// tag, and its time within the epoch.
  [[nodiscard]] const StreamRecord* find_record(const TagHeader& header) const noexcept {
    const auto entry = entries_.find(make_key(header));
    if (entry == entries_.end()) return nullptr;
    const auto& [record, epoch_start_ns] = entry->second;
    const std::uint64_t epoch_age_ns = header.timestamp_ns - epoch_start_ns;
    return epoch_age_ns < kEpochNs ? &record : nullptr;
  }

  void add_record(const TagHeader& header, const StreamRecord& record) {
    if (entries_.size() == kMaxEntryCount) entries_.clear();
    entries_[make_key(header)] = {record, header.timestamp_ns - header.timestamp_ns % kEpochNs};
  }

 private:
  static constexpr std::size_t kMaxEntryCount = 50'000;
  static constexpr std::uint64_t kEpochNs = Duration(kRotationPeriod).count();

  /// The bytes before the timestamp, and the stream identifier.
  using Key = std::pair<std::uint64_t, std::uint64_t>;
  struct KeyHash {
    /// Tells the map not to mix the result again.
    using is_avalanching = void;

    std::size_t operator()(const Key& key) const noexcept {
      return mix_bits(key.first * (secret | 1) + key.second);
    }
    std::uint64_t secret;
  };
  struct Entry {
    StreamRecord record;
    std::uint64_t epoch_start_ns = 0;
  };
  static_assert(sizeof(Key) + sizeof(Entry) == kCacheLineSize);

  [[nodiscard]] static Key make_key(const TagHeader& header) noexcept {
    using boost::endian::load_little_u64;
    return {load_little_u64(reinterpret_cast<const std::uint8_t*>(&header)),
            load_little_u64(header.stream_id.data())};
  }

  boost::unordered_flat_map<Key, Entry, KeyHash> entries_;
  std::pair<std::uint64_t, Epoch> version_;
};

}  // namespace zanmere
