#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <vector>

#include "net/ip_packet.h"
#include "path/delivery/slot_history.h"
#include "tag/constants.h"
#include "tag/stamp.h"

namespace zanmere {

enum class StampStatus : std::uint8_t { kNew, kDuplicate, kExpired, kFuture };

/// The stamps of the packets that one worker has delivered. Recording one is an append. A slot is
/// indexed only once it gets a resent packet, and from then on originals are checked too.
class DuplicateFilter {
 public:
  /// Covers the clock difference between the first and the last router, and the time of recovery.
  static constexpr Duration kMaxAge = 2 * kTimestampTolerance;
  /// A stamp is valid for half of this boot time, unless the clock steps back. A packet that
  /// arrives this long after the first of its slot is from a repetition of that time.
  static constexpr Duration kSlotLifetime = 2 * (kMaxAge + kTimestampTolerance);

  /// `secret` must be random, so that no sender can make its entries collide with another's.
  /// At `max_entry_count`, the oldest slots expire early.
  explicit DuplicateFilter(std::uint64_t secret, std::size_t max_entry_count = SIZE_MAX)
      : secret_(secret), max_entry_count_(max_entry_count) {}

  /// Returns `kNew` at most once for each stamp and source address, if all copies of `packet` but
  /// one have the flag `Stamp::kResent` and all arrive within `kSlotLifetime`.
  [[nodiscard]] StampStatus record_packet(Stamp stamp, ByteView packet, Instant now) {
    const TimeSlot number = stamp.get_slot(compute_time_slot(now.wall));
    if (number > compute_time_slot(now.wall + kTimestampTolerance)) [[unlikely]]
      return StampStatus::kFuture;
    if (number < compute_time_slot(now.wall - kMaxAge)) [[unlikely]]
      return StampStatus::kExpired;
    const std::unique_ptr<Slot>& slot = slots_[number % kSlotCount];
    const std::uint64_t entry = make_entry(stamp, packet);
    const bool is_resent = stamp.has_flag(Stamp::kResent);
    if (is_resent || !slot || slot->number != number || !slot->index.empty() ||
        entry_count_ >= max_entry_count_ ||
        incomplete_slots_with_copies_.contains(number, now.boot)) [[unlikely]]
      return record_entry(number, entry, is_resent, now);
    slot->entries.push_back(entry);
    ++entry_count_;
    return StampStatus::kNew;
  }
  /// Notes that the packet for which `record_packet` has just returned `kNew` went to a sibling,
  /// and was not delivered.
  void mark_passed_packet(Stamp stamp, ByteView packet, WallTime now);
  /// Makes `record_packet` return `kNew` once more, if the packet has that mark.
  void erase_passed_packet(Stamp stamp, ByteView packet, WallTime now);

  /// Frees the memory of expired slots.
  void free_idle_slots(Instant now);
  /// Returns the bytes that are allocated for entries, also in spare slots.
  [[nodiscard]] std::size_t get_memory_size() const noexcept;

 private:
  static constexpr std::size_t kSlotCount = 512;

  struct Slot {
    [[nodiscard]] std::size_t get_capacity() const noexcept {
      return entries.capacity() + index.bucket_count();
    }

    TimeSlot number = 0;
    BootTime open_time;
    /// A resent packet has been new, so its original may still arrive.
    bool has_copies = false;
    /// One of the two is empty.
    std::vector<std::uint64_t> entries;
    boost::unordered_flat_set<std::uint64_t> index;
  };

  /// The entries of one source address differ whenever their stamps do.
  [[nodiscard]] std::uint64_t make_entry(Stamp stamp, ByteView packet) const noexcept {
    using boost::endian::load_little_u64;
    // Masks select the halves of the source address, because the family is unpredictable.
    const std::uint64_t ipv6_mask = -get_ipv6_bit(packet);
    const std::uint64_t high = load_little_u64(&packet[8]) & ipv6_mask;
    const std::uint64_t low =
        load_little_u64(&packet[12 + (4 & ipv6_mask)]) & (ipv6_mask | UINT32_MAX);
    return mix_bits((mix_bits(high ^ secret_) + low) ^ secret_) + stamp.get_identity();
  }
  /// Handles all cases of `record_packet` for a stamp of a valid age.
  [[nodiscard]] StampStatus record_entry(TimeSlot number, std::uint64_t entry, bool is_resent,
                                         Instant now);
  /// Expires slots early, to get below `max_entry_count_` if that is possible.
  void evict_slots(WallTime now);
  /// Moves the entries of `slot` to its index.
  void index_slot(Slot& slot);
  void open_slot(TimeSlot number, Instant now);
  /// Expires the slots before `end`.
  void expire_slots(TimeSlot end);
  void expire_slot(std::unique_ptr<Slot>& slot);

  std::uint64_t secret_;
  std::size_t max_entry_count_;
  std::size_t entry_count_ = 0;
  /// By slot number, modulo `kSlotCount`.
  std::vector<std::unique_ptr<Slot>> slots_{kSlotCount};
  std::vector<std::unique_ptr<Slot>> spare_slots_;
  /// No slot before this one is open.
  TimeSlot oldest_slot_ = 0;
  /// When `evict_slots` last ran out of slots.
  TimeSlot failed_eviction_slot_ = 0;
  /// The slots that have lost entries. Their resent packets could be duplicates, at the memory
  /// limit or after the clock steps back.
  SlotHistory incomplete_slots_;
  /// Those with `Slot::has_copies`, whose originals could be duplicates too.
  SlotHistory incomplete_slots_with_copies_;
};

}  // namespace zanmere
