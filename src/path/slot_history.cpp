#include "path/slot_history.h"

#include <algorithm>

namespace zanmere {

void SlotHistory::insert_slot(TimeSlot slot, BootTime expiry_time) {
  highest_slot_ = std::max(highest_slot_, slot);
  expiry_times_.insert_or_assign(slot, std::max(find_expiry_time(slot), expiry_time));
}

void SlotHistory::erase_expired_slots(BootTime now) {
  erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
}

BootTime SlotHistory::find_expiry_time(TimeSlot slot) const noexcept {
  const auto entry = expiry_times_.find(slot);
  return entry == expiry_times_.end() ? BootTime::min() : entry->second;
}

}  // namespace zanmere
