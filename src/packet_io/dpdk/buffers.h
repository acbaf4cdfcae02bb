#pragma once

#include <rte_mbuf.h>
#include <rte_ring.h>

#include <memory>
#include <span>
#include <utility>

#include "base/cache.h"

namespace zanmere {

/// The most frames in one call of a driver's transmit function.
constexpr std::size_t kBurstSize = 256;
/// The most frames in a `FrameBatch`. Their headers and state fit the level 1 cache.
constexpr std::size_t kBatchSize = 64;
/// The most buffers that one thread's cache withholds from the others.
constexpr std::size_t kMaxCachedBufferCount = 2 * RTE_MEMPOOL_CACHE_MAX_SIZE;

[[nodiscard]] inline std::span<std::uint8_t> get_frame(const rte_mbuf& buffer) noexcept {
  return {rte_pktmbuf_mtod(&buffer, std::uint8_t*), buffer.data_len};
}

/// Returns all the memory of `buffer`, with its headroom.
[[nodiscard]] inline std::span<std::uint8_t> get_storage(const rte_mbuf& buffer) noexcept {
  return {static_cast<std::uint8_t*>(buffer.buf_addr), buffer.buf_len};
}

/// Requires that `frame` lies in the storage of `buffer`.
inline void set_frame(rte_mbuf& buffer, ByteView frame) noexcept {
  buffer.data_off = frame.data() - get_storage(buffer).data();
  buffer.pkt_len = buffer.data_len = frame.size();
}

/// Moves the frame if its driver has left fewer than `size` bytes before it. Returns false if the
/// buffer is too small for that.
[[nodiscard]] inline bool reserve_headroom(rte_mbuf& buffer, std::size_t size) noexcept {
  if (buffer.data_off >= size) [[likely]]
    return true;
  if (size + buffer.data_len > buffer.buf_len) return false;
  std::memmove(&get_storage(buffer)[size], get_frame(buffer).data(), buffer.data_len);
  buffer.data_off = size;
  return true;
}

/// Frees the buffers that are not null. Each must have one reference. Only a buffer with several
/// segments or foreign storage costs an access to the second cache line of its mbuf.
void free_buffers(std::span<rte_mbuf* const> buffers) noexcept;

/// Buffers that each hold a whole frame. Thread-safe.
class BufferPool {
 public:
  /// Returns an upper bound on the memory of a pool, in bytes.
  [[nodiscard]] static std::size_t estimate_memory_size(std::size_t buffer_count, std::size_t mtu,
                                                        bool uses_af_xdp = false);

  BufferPool(std::size_t buffer_count, std::size_t mtu, bool uses_af_xdp = false);

  [[nodiscard]] rte_mempool* get_handle() const noexcept { return pool_.get(); }

  [[nodiscard]] std::size_t get_max_frame_size() const noexcept { return max_frame_size_; }

  /// Fills all of `buffers` with empty buffers, or none. Returns whether it has.
  [[nodiscard]] bool allocate_buffers(std::span<rte_mbuf*> buffers) const noexcept {
    return rte_pktmbuf_alloc_bulk(pool_.get(), buffers.data(), buffers.size()) == 0;
  }

  /// Both return null if no buffer is free or large enough.
  [[nodiscard]] rte_mbuf* allocate_frame(std::size_t size) const noexcept {
    rte_mbuf* buffer = size <= max_frame_size_ ? rte_pktmbuf_alloc(pool_.get()) : nullptr;
    if (buffer != nullptr) buffer->pkt_len = buffer->data_len = size;
    return buffer;
  }
  [[nodiscard]] rte_mbuf* copy_frame(ByteView frame) const noexcept;

 private:
  std::size_t max_frame_size_;
  std::unique_ptr<rte_mempool, decltype(&rte_mempool_free)> pool_;
};

/// A bounded queue that passes buffers from any threads to one.
class BufferRing {
 public:
  explicit BufferRing(std::size_t capacity);

  /// Takes the first of `buffers` that fit, and returns their number.
  [[nodiscard]] std::size_t offer_buffers(std::span<rte_mbuf*> buffers) noexcept {
    return rte_ring_enqueue_burst(ring_.get(), reinterpret_cast<void**>(buffers.data()),
                                  buffers.size(), nullptr);
  }
  /// Takes all of `buffers`, frees those that do not fit, and returns the number of the others.
  std::size_t push_buffers(std::span<rte_mbuf*> buffers) noexcept;

  /// Returns the filled part of `buffers`.
  [[nodiscard]] std::span<rte_mbuf*> pop_buffers(std::span<rte_mbuf*> buffers) noexcept {
    return buffers.first(rte_ring_sc_dequeue_burst(
        ring_.get(), reinterpret_cast<void**>(buffers.data()), buffers.size(), nullptr));
  }

 private:
  std::unique_ptr<rte_ring, decltype(&rte_ring_free)> ring_;
};

}  // namespace zanmere
