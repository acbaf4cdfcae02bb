#include <algorithm>

#include "packet_io/dpdk/memif/queue.h"

// The queues of a client whose server reads and writes the mbufs' own memory, as a card does. Like
// the vector drivers of cards, they write one cache line of each received mbuf, and access no mbuf
// to refill a ring or to free a sent buffer.

namespace zanmere {
namespace {

constexpr std::uint16_t kBufferRegionIndex = 1;

/// The mbufs that the slots of a ring hold, from `begin_slot` to `end_slot`.
struct SlotBuffers {
  explicit SlotBuffers(const MemifQueueConfig& config)
      : pool(config.pool.get_handle()), buffers(config.ring.get_size()) {}
  SlotBuffers(const SlotBuffers&) = delete;
  ~SlotBuffers() { free_slots(get_count()); }

  [[nodiscard]] rte_mbuf*& operator[](std::size_t slot) noexcept {
    return buffers[slot & (buffers.size() - 1)];
  }
  [[nodiscard]] std::size_t get_count() const noexcept { return MemifSlot(end_slot - begin_slot); }
  /// Returns up to `max_count` entries from `slot` on that are contiguous in memory.
  [[nodiscard]] std::span<void*> get_run(MemifSlot slot, std::size_t max_count) noexcept {
    const std::size_t index = slot & (buffers.size() - 1);
    return {reinterpret_cast<void**>(&buffers[index]),
            std::min({max_count, buffers.size() - index, kBurstSize})};
  }
  /// Returns the number of slots that the server has finished with. `tail` is untrusted.
  [[nodiscard]] std::size_t count_finished_slots(MemifSlot tail) const noexcept {
    const MemifSlot count = tail - begin_slot;
    return count <= get_count() ? count : 0;
  }
  void free_slots(std::size_t count) noexcept {
    for (std::span<void*> run; count != 0; count -= run.size(), begin_slot += run.size()) {
      run = get_run(begin_slot, count);
      rte_mempool_put_bulk(pool, run.data(), run.size());
    }
  }

  rte_mempool* pool;
  std::vector<rte_mbuf*> buffers;
  MemifSlot begin_slot = 0;
  MemifSlot end_slot = 0;
};

class ZeroCopyReceiver final : public MemifReceiver {
 public:
  explicit ZeroCopyReceiver(const MemifQueueConfig& config) : config_(config), slots_(config) {
    refill_slots();
  }

  std::size_t receive_frames(std::span<rte_mbuf*> buffers) noexcept override {
    const MemifRing& ring = config_.ring;
    const std::size_t waiting_count = count_waiting_slots();
    const std::size_t slot_count = std::min(waiting_count, buffers.size());
    const std::size_t max_size = config_.pool.get_max_frame_size();
    const MemifSlot first_slot = slots_.begin_slot;
    if (prefetched_count_ < kPrefetchDistance) [[unlikely]] {
      const std::size_t count = std::min(waiting_count, kPrefetchDistance);
      if (count != 0) ring.prefetch_descriptors(first_slot, count);
    }
    std::size_t frame_count = 0;
    for (std::size_t index = 0; index < slot_count; ++index) {
      const std::size_t next_index = index + kPrefetchDistance;
      prefetch_for_writing(slots_[first_slot + next_index], 0);
      // The server is still writing the line of the newest descriptors.
      if (next_index + 4 < waiting_count)
        prefetch_for_writing(&ring.get_descriptor(first_slot + next_index), 0);
      const MemifDescriptor descriptor = ring.load_descriptor(first_slot + index);
      rte_mbuf* buffer = slots_[first_slot + index];
      const bool has_next = (descriptor.flags & MemifDescriptor::kNextFlag) != 0;
      // One buffer holds a frame of the MTU, so a chain is dropped whole.
      if (descriptor.size - 1 >= max_size || has_next || is_discarding_) [[unlikely]] {
        is_discarding_ = has_next;
        config_.drop_count += !has_next;
        rte_mempool_put(slots_.pool, buffer);
        continue;
      }
      buffer->data_off = RTE_PKTMBUF_HEADROOM;
      buffer->ol_flags = 0;
      buffer->pkt_len = buffer->data_len = descriptor.size;
      buffers[frame_count++] = buffer;
    }
    prefetched_count_ = waiting_count - slot_count;
    slots_.begin_slot += slot_count;
    if (ring.get_size() - slots_.get_count() >= std::min(kMinRefillCount, ring.get_size()))
      refill_slots();
    return frame_count;
  }

  [[nodiscard]] bool is_half_full() const noexcept override {
    return count_waiting_slots() > config_.ring.get_size() / 2;
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 32;
  static constexpr std::size_t kMinRefillCount = 32;

  [[nodiscard]] std::size_t count_waiting_slots() const noexcept {
    return slots_.count_finished_slots(config_.ring.header->tail.load(std::memory_order_acquire));
  }

  void refill_slots() noexcept {
    const MemifRing& ring = config_.ring;
    // The pool's mbufs have no private area, so the address of a frame follows from that of its
    // mbuf.
    const std::uintptr_t origin =
        reinterpret_cast<std::uintptr_t>(config_.regions[kBufferRegionIndex].data()) -
        sizeof(rte_mbuf) - RTE_PKTMBUF_HEADROOM;
    const std::uint32_t size = config_.pool.get_max_frame_size();
    while (slots_.get_count() < ring.get_size()) {
      const std::span run = slots_.get_run(slots_.end_slot, ring.get_size() - slots_.get_count());
      if (rte_mempool_get_bulk(slots_.pool, run.data(), run.size()) != 0) break;
      MemifDescriptor* descriptor = &ring.get_descriptor(slots_.end_slot);
      for (void* buffer : run) {
        const std::uint32_t offset = reinterpret_cast<std::uintptr_t>(buffer) - origin;
        *descriptor++ = {0, kBufferRegionIndex, size, offset, 0};
      }
      slots_.end_slot += run.size();
    }
    ring.header->head.store(slots_.end_slot, std::memory_order_release);
  }

  MemifQueueConfig config_;
  SlotBuffers slots_;
  /// The frames that the previous call has left in the ring.
  std::size_t prefetched_count_ = 0;
  /// The slots up to the end of the current frame are dropped.
  bool is_discarding_ = false;
};

class ZeroCopySender final : public MemifSender {
 public:
  explicit ZeroCopySender(const MemifQueueConfig& config) : config_(config), slots_(config) {}

  std::size_t send_frames(std::span<rte_mbuf*> buffers) noexcept override {
    const MemifRing& ring = config_.ring;
    slots_.free_slots(
        slots_.count_finished_slots(ring.header->tail.load(std::memory_order_acquire)));
    const std::size_t count = std::min(buffers.size(), ring.get_size() - slots_.get_count());
    if (count == 0) return 0;
    const std::uint8_t* origin = config_.regions[kBufferRegionIndex].data();
    const MemifSlot first_slot = slots_.end_slot;
    for (std::size_t index = 0; index < count; ++index) {
      // These are the descriptors of the next call.
      if (index % 4 == 0)
        prefetch_for_writing(&ring.get_descriptor(first_slot + count + index + 4), 0);
      const ByteView frame = get_frame(*(slots_[first_slot + index] = buffers[index]));
      ring.get_descriptor(first_slot + index) = {
          0, kBufferRegionIndex, static_cast<std::uint32_t>(frame.size()),
          static_cast<std::uint32_t>(frame.data() - origin), 0};
    }
    slots_.end_slot += count;
    ring.header->head.store(slots_.end_slot, std::memory_order_release);
    ring.notify_consumer();
    return count;
  }

 private:
  MemifQueueConfig config_;
  SlotBuffers slots_;
};

}  // namespace

std::unique_ptr<MemifReceiver> make_zero_copy_receiver(const MemifQueueConfig& config) {
  return std::make_unique<ZeroCopyReceiver>(config);
}

std::unique_ptr<MemifSender> make_zero_copy_sender(const MemifQueueConfig& config) {
  return std::make_unique<ZeroCopySender>(config);
}

}  // namespace zanmere
