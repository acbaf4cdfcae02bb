#pragma once

#include "packet_io/dpdk/buffers.h"
#include "packet_io/dpdk/memif/ring.h"

// The ends of memif rings. One thread at a time uses each (journal/design/memif-driver.md).

namespace zanmere {

struct MemifQueueConfig {
  const MemifRing& ring;
  const MemifRegions& regions;
  const BufferPool& pool;
  /// Counts the frames that are dropped because of their descriptors.
  std::atomic<std::uint64_t>& drop_count;
  bool is_client = false;
  /// For a client that copies: the size of each slot's buffer.
  std::uint32_t buffer_size = 0;
};

class alignas(kCacheLineSize) MemifReceiver {
 public:
  virtual ~MemifReceiver() = default;

  /// Returns the number of `buffers` that it has filled. Each has one segment.
  [[nodiscard]] virtual std::size_t receive_frames(std::span<rte_mbuf*> buffers) noexcept = 0;
  [[nodiscard]] virtual bool is_half_full() const noexcept = 0;
};

class alignas(kCacheLineSize) MemifSender {
 public:
  virtual ~MemifSender() = default;

  /// Takes as many of the first `buffers` as fit, and returns their number. Each must have one
  /// segment and one reference, and come from the queue's pool.
  [[nodiscard]] virtual std::size_t send_frames(std::span<rte_mbuf*> buffers) noexcept = 0;
};

/// The objects that `config` refers to must outlive the result.
[[nodiscard]] std::unique_ptr<MemifReceiver> make_copying_receiver(const MemifQueueConfig& config);
[[nodiscard]] std::unique_ptr<MemifSender> make_copying_sender(const MemifQueueConfig& config);
/// These two are for a client whose region 1 holds the buffers of the pool.
[[nodiscard]] std::unique_ptr<MemifReceiver> make_zero_copy_receiver(
    const MemifQueueConfig& config);
[[nodiscard]] std::unique_ptr<MemifSender> make_zero_copy_sender(const MemifQueueConfig& config);

}  // namespace zanmere
