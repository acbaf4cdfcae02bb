#include "forwarding/wire/memif_ring.h"

#include <cstring>
#include <thread>

namespace zanmere {

void MemifRing::push_frames(std::span<const ByteView> frames) const noexcept {
  MemifSlot first_slot = header_->reserved_tail;
  MemifSlot count = 0;
  do {
    count = std::min<MemifSlot>(header_->head - first_slot, frames.size());
    if (count == 0) return;
  } while (!header_->reserved_tail.compare_exchange_weak(first_slot, first_slot + count));
  for (MemifSlot index = 0; index < count; ++index) {
    __builtin_prefetch(get_frame(first_slot + index).data(), 1);
  }
  for (MemifSlot index = 0; index < count; ++index) {
    std::memcpy(get_frame(first_slot + index).data(), frames[index].data(), frames[index].size());
    get_descriptor(first_slot + index).size = frames[index].size();
  }
  while (header_->tail != first_slot) std::this_thread::yield();
  header_->tail = first_slot + count;
}

}  // namespace zanmere
