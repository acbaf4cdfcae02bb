#pragma once

#include <bit>

#include "path/neighbor.h"

namespace zanmere {

/// All that a datagram needs of its sender, in one cache line.
struct alignas(kCacheLineSize) StreamRecord {
  const MacKey* key = nullptr;
  Neighbor* sender = nullptr;
  /// These two are null until a datagram of the stream has been verified.
  Channel* channel = nullptr;
  IncomingStream* stream = nullptr;
  OwnerIndex sender_owner = kNoOwner;

  /// For `StreamIndex`: the header's bytes before the timestamp, its stream identifier, and the
  /// start of the epoch of `key`. The first is 0 in an unused record.
  std::uint64_t header_start = 0;
  std::uint64_t stream_id = 0;
  std::uint64_t epoch_start_ns = 0;
};

/// A cache that finds the `StreamRecord` of a header, usually with one memory access. Only verified
/// datagrams add to it, so a forged one can displace nothing.
///
/// It is a sparse table with linear probing, because a general hash map takes three times as many
/// instructions (journal/design/pipeline.md).
class StreamIndex {
 public:
  /// `secret` must be random, so that no peer can make its streams collide.
  explicit StreamIndex(std::uint64_t secret) : multiplier_(secret | 1) {}

  /// Must precede each group of frames. It removes all records if a new table, epoch or nonce has
  /// invalidated them, if the offer of a sender may have expired, or if the index must grow.
  void prepare_records(const ForwardingTable& table, Instant now, ReceiverNonce nonce) {
    const std::tuple version(table.get_serial_number(), compute_epoch(now.wall), nonce);
    if (version == version_ && now.boot < offer_deadline_ && !is_full()) return;
    offer_deadline_ = BootTime::max();
    records_.assign(std::min(records_.size() << is_full(), kMaxCapacity), {});
    mask_ = records_.size() - 1;
    version_ = version;
    used_count_ = 0;
  }

  /// Returns null unless a header has been added that differs at most in its sequence number, its
  /// tag, and its time within the epoch. The result is valid until `prepare_records`.
  [[nodiscard]] const StreamRecord* find_record(const TagHeader& header) noexcept {
    const StreamRecord& record = find_slot(header);
    return header.timestamp_ns - record.epoch_start_ns < kEpochNs && record.key != nullptr
               ? &record
               : nullptr;
  }

  void add_record(const TagHeader& header, StreamRecord record) noexcept {
    if (is_full()) return;
    offer_deadline_ = std::min(offer_deadline_, record.sender->get_peer().get_offer_deadline());
    std::tie(record.header_start, record.stream_id) = load_key(header);
    record.epoch_start_ns = header.timestamp_ns - header.timestamp_ns % kEpochNs;
    StreamRecord& slot = find_slot(header);
    used_count_ += slot.header_start == 0;
    slot = record;
  }

 private:
  static constexpr std::size_t kMinCapacity = 32;
  static constexpr std::size_t kMaxCapacity = 1 << 17;
  static constexpr std::uint64_t kEpochNs = Duration(kRotationPeriod).count();

  [[nodiscard]] static std::pair<std::uint64_t, std::uint64_t> load_key(
      const TagHeader& header) noexcept {
    using boost::endian::load_little_u64;
    return {load_little_u64(reinterpret_cast<const std::uint8_t*>(&header)),
            load_little_u64(header.stream_id.data())};
  }

  [[nodiscard]] bool is_full() const noexcept { return 4 * used_count_ >= records_.size(); }

  /// Returns the record with the key of `header`, or the unused one that would take it.
  [[nodiscard]] StreamRecord& find_slot(const TagHeader& header) noexcept {
    const auto [header_start, stream_id] = load_key(header);
    for (std::size_t index =
             (std::rotl(header_start * multiplier_, 32) + stream_id) * multiplier_ >> 47;
         ; ++index) {
      StreamRecord& record = records_[index & mask_];
      if (record.header_start == header_start && record.stream_id == stream_id) [[likely]]
        return record;
      if (record.header_start == 0) return record;
    }
  }

  std::uint64_t multiplier_;
  std::vector<StreamRecord> records_{kMinCapacity};
  std::size_t mask_ = kMinCapacity - 1;
  std::size_t used_count_ = 0;
  std::tuple<std::uint64_t, Epoch, ReceiverNonce> version_;
  /// The earliest among the senders of the records.
  BootTime offer_deadline_ = BootTime::max();
};

}  // namespace zanmere
