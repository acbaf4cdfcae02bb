#pragma once

#include <atomic>
#include <vector>

#include "packet_io/dpdk/backlog.h"
#include "packet_io/dpdk/interface_table.h"
#include "tag/header.h"

namespace zanmere {

/// The rings through which a worker gets datagrams from the others. The frame of each buffer is the
/// UDP payload, and `hash.usr` is the traffic class.
struct HandoffRings {
  static constexpr std::size_t kDataCapacity = 2048;
  static constexpr std::size_t kAcknowledgementCapacity = 512;
  static constexpr std::size_t kCapacity = kDataCapacity + kAcknowledgementCapacity;

  BufferRing data{kDataCapacity};
  BufferRing acknowledgements{kAcknowledgementCapacity};
};

/// Passes each tagged datagram that the device has given to the wrong worker to the right one. One
/// instance serves one worker.
class Handoff {
 public:
  Handoff(const InterfaceTable& table, std::span<HandoffRings> rings, std::size_t worker_index,
          BacklogBudget& budget, std::atomic<std::uint64_t>& overflow_count)
      : table_(table),
        rings_(rings),
        worker_index_(worker_index),
        overflow_count_(overflow_count),
        input_(budget) {
    for (HandoffRings& worker_rings : rings) {
      outputs_.push_back({worker_rings.data, Backlog(budget)});
      outputs_.push_back({worker_rings.acknowledgements, Backlog(budget)});
    }
  }

  /// If `datagram`, which lies in `buffer`, is for another worker, takes `buffer` and returns true.
  [[nodiscard]] bool hand_off_datagram(rte_mbuf* buffer, ByteView datagram,
                                       std::uint8_t traffic_class) noexcept {
    if (!is_tagged_datagram(datagram)) return false;
    const std::size_t owner_index = select_worker(datagram, rings_.size());
    if (owner_index == worker_index_) return false;
    Backlog& backlog = outputs_[2 * owner_index + is_acknowledgement(datagram)].backlog;
    // A backlog exceeds two batches only behind a full ring. This worker may still have time for a
    // flood, but the owner has none.
    if (backlog.get_size() >= 2 * kBatchSize && lacks_secret(datagram)) [[unlikely]] {
      rte_pktmbuf_free(buffer);
      ++overflow_count_;
      return true;
    }
    set_frame(*buffer, datagram);
    buffer->hash.usr = traffic_class;
    backlog.push_buffer(buffer);
    return true;
  }

  /// Offers each backlog of at least `min_frame_count` datagrams to its ring. An operation on a
  /// ring moves cache lines between cores, so it should carry many datagrams.
  void flush_outputs(std::size_t min_frame_count = 1) noexcept {
    for (Output& output : outputs_) {
      if (output.backlog.get_size() < min_frame_count) continue;
      const std::size_t excess_count = output.backlog.flush_buffers(
          [&](std::span<rte_mbuf*> buffers) { return output.ring.offer_buffers(buffers); });
      if (excess_count != 0) overflow_count_ += excess_count;
    }
  }

  /// Returns the datagrams from other workers. The caller consumes one batch after each call.
  [[nodiscard]] InputBacklog& receive_datagrams() noexcept {
    std::array<rte_mbuf*, InputBacklog::kLookaheadCount> storage;
    HandoffRings& rings = rings_[worker_index_];
    // A flood of forged acknowledgements can take only half of a batch.
    for (const auto& [ring, max_count] : {std::pair(&rings.acknowledgements, kBatchSize / 2),
                                          std::pair(&rings.data, storage.size())}) {
      const std::size_t count = std::min(max_count, storage.size() - input_.get_size());
      input_.push_buffers(ring->pop_buffers({storage.data(), count}));
    }
    return input_;
  }

 private:
  struct Output {
    BufferRing& ring;
    Backlog backlog;
  };

  [[nodiscard]] bool lacks_secret(ByteView datagram) const noexcept {
    const std::optional secrets = table_.get_queue_secrets();
    return secrets && !secrets->matches_datagram(datagram);
  }

  const InterfaceTable& table_;
  std::span<HandoffRings> rings_;
  std::size_t worker_index_;
  std::atomic<std::uint64_t>& overflow_count_;
  InputBacklog input_;
  /// Those for the data and for the acknowledgements of each worker.
  std::vector<Output> outputs_;
};

}  // namespace zanmere
