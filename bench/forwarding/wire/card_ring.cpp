#include "forwarding/wire/card_ring.h"

#include <thread>

#include "base/cache.h"

namespace zanmere {

void CardRing::push_frames(std::span<const ByteView> frames) const noexcept {
  MemifSlot first_slot = header_->reserved_tail;
  MemifSlot count = 0;
  do {
    count = std::min<MemifSlot>(header_->head - first_slot, frames.size());
    if (count == 0) return;
  } while (!header_->reserved_tail.compare_exchange_weak(first_slot, first_slot + count));
  // Like a card's writes, these go to memory and not to the cache of this core.
  for (MemifSlot index = 0; index < count; ++index) {
    const ByteView frame = frames[index];
    copy_without_caching({frame.data(), frame.size() + -frame.size() % kCacheLineSize},
                         get_frame(first_slot + index).data());
    ring_.get_descriptor(first_slot + index).size = frame.size();
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
  while (header_->tail != first_slot) std::this_thread::yield();
  header_->tail = first_slot + count;
}

}  // namespace zanmere
