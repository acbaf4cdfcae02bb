#include "path/delivery/slot_history.h"

#include <algorithm>

namespace zanmere {

void SlotHistory::insert_slot(TimeSlot slot, BootTime expiry_time) {
  highest_slot_ = std::max(highest_slot_, slot);
  BootTime& stored_time = expiry_times_.try_emplace(slot, expiry_time).first->second;
  stored_time = std::max(stored_time, expiry_time);
}

void SlotHistory::erase_expired_slots(BootTime now) {
  erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
}

bool SlotHistory::find_slot(TimeSlot slot, BootTime now) const noexcept {
  const auto entry = expiry_times_.find(slot);
  return entry != expiry_times_.end() && now < entry->second;
}

}  // namespace zanmere
