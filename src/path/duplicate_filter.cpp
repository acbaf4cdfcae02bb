#include "path/duplicate_filter.h"

#include <algorithm>

namespace zanmere {

StampStatus DuplicateFilter::add_indexed_entry(Slot& slot, std::uint64_t entry) {
  index_slot(slot);
  if (!slot.index.insert(entry).second) return StampStatus::kDuplicate;
  ++entry_count_;
  return StampStatus::kNew;
}

// The mark is a second entry, with all bits inverted.
void DuplicateFilter::mark_passed_packet(Stamp stamp, ByteView packet, WallTime now) {
  Slot& slot = *slots_[stamp.get_slot(compute_time_slot(now)) % kSlotCount];
  index_slot(slot);
  entry_count_ += slot.index.insert(~make_entry(stamp, packet)).second;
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

void DuplicateFilter::free_idle_slots(WallTime now) {
  expire_slots(compute_time_slot(now - kMaxAge));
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

void DuplicateFilter::open_slot(TimeSlot number, WallTime now) {
  expire_slots(compute_time_slot(now - kMaxAge));
  std::unique_ptr<Slot>& slot = slots_[number % kSlotCount];
  if (slot) expire_slot(slot);
  if (spare_slots_.empty()) spare_slots_.push_back(std::make_unique<Slot>());
  slot = std::move(spare_slots_.back());
  spare_slots_.pop_back();
  slot->number = number;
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
  newest_expired_slot_ = std::max(newest_expired_slot_, slot->number);
  entry_count_ -= slot->entries.size() + slot->index.size();
  // A sender chooses its slots, and could otherwise make each recycled one large successively.
  if (slot->get_capacity() > entry_count_ / 16 + 1024) return slot.reset();
  slot->entries.clear();
  if (!slot->index.empty()) slot->index.clear();
  spare_slots_.push_back(std::move(slot));
}

}  // namespace zanmere
