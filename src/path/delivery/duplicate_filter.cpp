#include "path/delivery/duplicate_filter.h"

#include <algorithm>
#include <utility>

namespace zanmere {

/// Covers the clock skew and the delay of a packet that has needed no recovery.
constexpr std::chrono::seconds kMaxOrdinaryAge{1};

StampStatus DuplicateFilter::record_entry(TimeSlot number, std::uint64_t entry, bool is_resent,
                                          Instant now) {
  if (entry_count_ >= max_entry_count_) evict_slots(now.wall);
  if ((is_resent ? incomplete_slots_ : incomplete_slots_with_copies_).contains(number, now.boot))
    return StampStatus::kExpired;
  const std::unique_ptr<Slot>& slot = slots_[number % kSlotCount];
  if (!slot || slot->number != number) open_slot(number, now);
  if (is_resent) index_slot(*slot);
  if (slot->index.contains(entry)) return StampStatus::kDuplicate;

  if (entry_count_ >= max_entry_count_) {
    if (is_resent) return StampStatus::kExpired;
    incomplete_slots_.insert_slot(number, slot->open_time + kSlotLifetime);
    return StampStatus::kNew;
  }
  if (is_resent || !slot->index.empty()) {
    slot->index.insert(entry);
  } else {
    slot->entries.push_back(entry);
  }
  slot->has_copies |= is_resent;
  ++entry_count_;
  return StampStatus::kNew;
}

// A sender chooses its stamps, so no eviction may cost another sender a punctual original.
void DuplicateFilter::evict_slots(WallTime now) {
  const auto get_rank = [&](const std::unique_ptr<Slot>& slot) {
    const bool is_kept =
        !slot || (slot->has_copies && slot->number >= compute_time_slot(now - kMaxOrdinaryAge));
    return is_kept ? INT64_MAX : slot->number;
  };
  // The margin and `failed_eviction_slot_` keep the search from running for each packet.
  while (entry_count_ >= max_entry_count_ - max_entry_count_ / 64 &&
         failed_eviction_slot_ != compute_time_slot(now)) {
    std::unique_ptr<Slot>& slot = *std::ranges::min_element(slots_, {}, get_rank);
    if (get_rank(slot) == INT64_MAX) {
      failed_eviction_slot_ = compute_time_slot(now);
    } else {
      expire_slot(slot);
    }
  }
}

// The mark is a second entry, with all bits inverted.
void DuplicateFilter::mark_passed_packet(Stamp stamp, ByteView packet, WallTime now) {
  Slot& slot = *slots_[stamp.get_slot(compute_time_slot(now)) % kSlotCount];
  index_slot(slot);
  const std::uint64_t entry = make_entry(stamp, packet);
  if (slot.index.contains(entry)) entry_count_ += slot.index.insert(~entry).second;
}

void DuplicateFilter::erase_passed_packet(Stamp stamp, ByteView packet, WallTime now) {
  const std::unique_ptr<Slot>& slot = slots_[stamp.get_slot(compute_time_slot(now)) % kSlotCount];
  const std::uint64_t entry = make_entry(stamp, packet);
  if (!slot || !slot->index.contains(~entry)) return;
  entry_count_ -= slot->index.erase(~entry) + slot->index.erase(entry);
}

void DuplicateFilter::index_slot(Slot& slot) {
  if (slot.entries.empty()) return;
  slot.index.reserve(slot.entries.size());
  slot.index.insert(slot.entries.begin(), slot.entries.end());
  entry_count_ -= slot.entries.size() - slot.index.size();
  slot.entries.clear();
}

void DuplicateFilter::free_idle_slots(Instant now) {
  expire_slots(compute_time_slot(now.wall - kMaxAge));
  // Only a clock that has stepped back leaves such slots.
  for (std::unique_ptr<Slot>& slot : slots_) {
    if (slot && slot->number > compute_time_slot(now.wall + kMaxAge)) expire_slot(slot);
  }
  incomplete_slots_.erase_expired_slots(now.boot);
  incomplete_slots_with_copies_.erase_expired_slots(now.boot);
  // Steady traffic reuses a slot as soon as it expires.
  spare_slots_.resize(entry_count_ == 0 ? 0 : (spare_slots_.size() + 1) / 2);
}

std::size_t DuplicateFilter::get_memory_size() const noexcept {
  std::size_t capacity = 0;
  for (const auto* slots : {&slots_, &spare_slots_}) {
    for (const auto& slot : *slots) capacity += slot ? slot->get_capacity() : 0;
  }
  return capacity * sizeof(std::uint64_t);
}

void DuplicateFilter::open_slot(TimeSlot number, Instant now) {
  expire_slots(compute_time_slot(now.wall - kMaxAge));
  std::unique_ptr<Slot>& slot = slots_[number % kSlotCount];
  if (slot) expire_slot(slot);
  if (spare_slots_.empty()) spare_slots_.push_back(std::make_unique<Slot>());
  slot = std::move(spare_slots_.back());
  spare_slots_.pop_back();
  slot->number = number;
  slot->open_time = now.boot;
  oldest_slot_ = std::min(oldest_slot_, number);
}

void DuplicateFilter::expire_slots(TimeSlot end) {
  oldest_slot_ = std::max<TimeSlot>(oldest_slot_, end - kSlotCount);
  for (; oldest_slot_ < end; ++oldest_slot_) {
    std::unique_ptr<Slot>& slot = slots_[oldest_slot_ % kSlotCount];
    if (slot && slot->number < end) expire_slot(slot);
  }
}

void DuplicateFilter::expire_slot(std::unique_ptr<Slot>& slot) {
  const BootTime expiry_time = slot->open_time + kSlotLifetime;
  incomplete_slots_.insert_slot(slot->number, expiry_time);
  if (std::exchange(slot->has_copies, false))
    incomplete_slots_with_copies_.insert_slot(slot->number, expiry_time);
  entry_count_ -= slot->entries.size() + slot->index.size();
  // A sender chooses its slots, and could otherwise make each recycled one large successively.
  if (slot->get_capacity() > entry_count_ / 16 + 1024) return slot.reset();
  slot->entries.clear();
  if (!slot->index.empty()) slot->index.clear();
  spare_slots_.push_back(std::move(slot));
}

}  // namespace zanmere
