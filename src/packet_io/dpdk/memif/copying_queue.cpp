#include <algorithm>

#include "packet_io/dpdk/memif/queue.h"

// Queues that copy each frame between shared memory and an mbuf. The router thus validates and
// forwards bytes that the other process can no longer change.

namespace zanmere {
namespace {

/// The bytes that a receiver requests ahead of its copy.
constexpr std::ptrdiff_t kLookaheadSize = 48 * kCacheLineSize;

class CopyingReceiver final : public MemifReceiver {
 public:
  explicit CopyingReceiver(const MemifQueueConfig& config)
      : config_(config),
        produced_slot_(config.is_client ? config.ring.header->tail : config.ring.header->head) {
    if (config.is_client) release_slots(0);
  }

  std::size_t receive_frames(std::span<rte_mbuf*> buffers) noexcept override {
    const std::size_t waiting_count = count_waiting_slots();
    const std::size_t slot_count = std::min({waiting_count, buffers.size(), kBurstSize});
    if (slot_count == 0) return 0;
    const MemifRing& ring = config_.ring;
    // The descriptors of the next call are loaded too.
    ring.prefetch_descriptors(next_slot_, std::min(waiting_count, 2 * slot_count));
    if (!config_.pool.allocate_buffers(buffers.first(slot_count))) return 0;
    std::array<ByteView, kBurstSize> sources;
    bool is_regular = !is_discarding_;
    for (std::size_t index = 0; index < slot_count; ++index) {
      const MemifDescriptor descriptor = ring.load_descriptor(next_slot_ + index);
      sources[index] = find_buffer(config_.regions, descriptor);
      is_regular &= (descriptor.flags & MemifDescriptor::kNextFlag) == 0 &&
                    sources[index].size() - 1 < config_.pool.get_max_frame_size();
    }
    if (!is_regular) [[unlikely]]
      return receive_chains(buffers.first(slot_count), waiting_count);
    std::ptrdiff_t requested_size = 0;
    for (std::size_t index = 0, next_index = 0; index < slot_count; ++index) {
      for (; next_index < slot_count && requested_size < kLookaheadSize; ++next_index) {
        prefetch_bytes(sources[next_index]);
        requested_size += sources[next_index].size();
      }
      const ByteView source = sources[index];
      rte_mbuf& buffer = *buffers[index];
      buffer.pkt_len = buffer.data_len = source.size();
      std::memcpy(get_frame(buffer).data(), source.data(), source.size());
      requested_size -= source.size();
    }
    release_slots(slot_count);
    return slot_count;
  }

  [[nodiscard]] bool is_half_full() const noexcept override {
    return count_waiting_slots() > config_.ring.get_size() / 2;
  }

 private:
  [[nodiscard]] std::size_t count_waiting_slots() const noexcept {
    return config_.ring.count_slots(next_slot_, produced_slot_.load(std::memory_order_acquire));
  }

  /// Joins frames of several slots, and drops those with an invalid descriptor or too many bytes.
  /// Fills the first of the allocated `buffers`, frees the others, and returns the filled number.
  [[gnu::noinline]] std::size_t receive_chains(std::span<rte_mbuf*> buffers,
                                               std::size_t waiting_count) noexcept {
    std::size_t frame_count = 0;
    std::size_t slot_count = 0;
    while (slot_count < waiting_count && frame_count < buffers.size()) {
      const MemifDescriptor descriptor = config_.ring.load_descriptor(next_slot_ + slot_count++);
      const ByteView part = find_buffer(config_.regions, descriptor);
      rte_mbuf& buffer = *buffers[frame_count];
      char* output = part.empty() || part.size() > config_.pool.get_max_frame_size()
                         ? nullptr
                         : rte_pktmbuf_append(&buffer, part.size());
      if (output != nullptr) std::memcpy(output, part.data(), part.size());
      const bool has_next = (descriptor.flags & MemifDescriptor::kNextFlag) != 0;
      // A producer publishes whole frames only.
      is_discarding_ |= output == nullptr || (has_next && slot_count == waiting_count);
      if (has_next) continue;
      if (std::exchange(is_discarding_, false)) {
        ++config_.drop_count;
        rte_pktmbuf_reset(&buffer);
      } else {
        ++frame_count;
      }
    }
    release_slots(slot_count);
    free_buffers(buffers.subspan(frame_count));
    return frame_count;
  }

  void release_slots(std::size_t slot_count) noexcept {
    const MemifRing& ring = config_.ring;
    if (config_.is_client) {
      for (std::size_t index = 0; index < slot_count; ++index)
        ring.get_descriptor(next_slot_ + index).size = config_.buffer_size;
    }
    next_slot_ += slot_count;
    config_.is_client
        ? ring.header->head.store(next_slot_ + ring.get_size(), std::memory_order_release)
        : ring.header->tail.store(next_slot_, std::memory_order_release);
  }

  MemifQueueConfig config_;
  const std::atomic<MemifSlot>& produced_slot_;
  MemifSlot next_slot_ = 0;
  /// The slots up to the end of the current frame are dropped.
  bool is_discarding_ = false;
};

/// Writes `frame` and zeros up to the end of its last cache line, without caching them. `output`
/// must be the start of a line. It reads up to 63 bytes after `frame`.
void stream_lines(ByteView frame, std::uint8_t* output) noexcept {
  const std::size_t whole_size = frame.size() & -kCacheLineSize;
  copy_without_caching(frame.first(whole_size), output);
  if (whole_size == frame.size()) return;
  // The bytes after the frame are those of an earlier packet, which the peer must not see.
  std::array<std::uint8_t, 2 * kCacheLineSize> line;
  std::memcpy(line.data(), frame.data() + whole_size, kCacheLineSize);
  std::memset(&line[frame.size() - whole_size], 0, kCacheLineSize);
  copy_without_caching({line.data(), kCacheLineSize}, output + whole_size);
}

class CopyingSender final : public MemifSender {
 public:
  explicit CopyingSender(const MemifQueueConfig& config) : config_(config) {}

  std::size_t send_frames(std::span<rte_mbuf*> buffers) noexcept override {
    const MemifRing& ring = config_.ring;
    const MemifSlot first_slot = next_slot_;
    const MemifSlot end_slot =
        config_.is_client ? ring.header->tail.load(std::memory_order_acquire) + ring.get_size()
                          : ring.header->head.load(std::memory_order_acquire);
    std::size_t free_count = ring.count_slots(first_slot, end_slot);
    // The descriptors of the next call are loaded too.
    ring.prefetch_descriptors(first_slot, std::min(free_count, 2 * buffers.size()));
    std::size_t frame_count = 0;
    for (; frame_count < buffers.size() && free_count != 0; ++frame_count) {
      const rte_mbuf& buffer = *buffers[frame_count];
      const ByteView frame = get_frame(buffer);
      const std::span output = find_free_buffer(next_slot_);
      const std::size_t padded_size = RTE_ALIGN_CEIL(frame.size(), kCacheLineSize);
      std::size_t slot_count = 1;
      if (padded_size <= output.size() && buffer.data_off + padded_size <= buffer.buf_len &&
          reinterpret_cast<std::uintptr_t>(output.data()) % kCacheLineSize == 0) [[likely]] {
        stream_lines(frame, output.data());
        describe_part(next_slot_, frame.size(), 0);
      } else if (slot_count = write_chain(frame, free_count); slot_count == 0) {
        break;
      }
      next_slot_ += slot_count;
      free_count -= slot_count;
    }
    if (frame_count == 0) return 0;
    publish_uncached_copies();
    (config_.is_client ? ring.header->head : ring.header->tail)
        .store(next_slot_, std::memory_order_release);
    ring.notify_consumer();
    free_buffers(buffers.first(frame_count));
    return frame_count;
  }

 private:
  [[nodiscard]] std::span<std::uint8_t> find_free_buffer(std::size_t slot) const noexcept {
    MemifDescriptor descriptor = config_.ring.load_descriptor(slot);
    if (config_.is_client) descriptor.size = config_.buffer_size;
    return find_buffer(config_.regions, descriptor);
  }

  void describe_part(std::size_t slot, std::size_t size, std::uint16_t flags) const noexcept {
    MemifDescriptor& descriptor = config_.ring.get_descriptor(slot);
    descriptor.flags = flags;
    descriptor.size = size;
  }

  /// Writes `frame` to as many slots as it needs, and returns their number. Returns 0 if it needs
  /// more than `free_count`. An invalid descriptor drops the frame, and its slot stays empty.
  [[gnu::noinline]] std::size_t write_chain(ByteView frame, std::size_t free_count) noexcept {
    // No descriptor changes until the frame is known to fit.
    std::size_t capacity = 0;
    for (std::size_t index = 0; capacity < frame.size(); ++index) {
      if (index == free_count) return 0;
      const std::size_t size = find_free_buffer(next_slot_ + index).size();
      capacity = size == 0 ? SIZE_MAX : capacity + size;
    }
    for (std::size_t index = 0;; ++index) {
      const std::span output = find_free_buffer(next_slot_ + index);
      const std::size_t size = std::min(output.size(), frame.size());
      std::copy_n(frame.data(), size, output.data());
      frame = frame.subspan(size);
      const bool has_failed = !frame.empty() && (size == 0 || index + 1 == free_count);
      const bool has_next = !frame.empty() && !has_failed;
      describe_part(next_slot_ + index, has_failed ? 0 : size,
                    has_next ? MemifDescriptor::kNextFlag : 0);
      config_.drop_count += has_failed;
      if (!has_next) return index + 1;
    }
  }

  MemifQueueConfig config_;
  MemifSlot next_slot_ = 0;
};

}  // namespace

std::unique_ptr<MemifReceiver> make_copying_receiver(const MemifQueueConfig& config) {
  return std::make_unique<CopyingReceiver>(config);
}

std::unique_ptr<MemifSender> make_copying_sender(const MemifQueueConfig& config) {
  return std::make_unique<CopyingSender>(config);
}

}  // namespace zanmere
