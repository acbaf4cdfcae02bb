#pragma once

#include "packet_io/dpdk/interface_table.h"

namespace zanmere {

/// One worker's receive queue of an interface.
///
/// An overloaded device would drop acknowledgements like any other frame, and the resulting resends
/// would multiply the overload. So under a lasting overload the worker discards the excess itself,
/// except for acknowledgements and link protocols.
class ReceiveQueue {
 public:
  ReceiveQueue(const Interface& interface, std::size_t queue_index,
               std::atomic<std::uint64_t>& overflow_count)
      : interface_(interface), queue_index_(queue_index), overflow_count_(overflow_count) {}

  /// Returns the filled part of `buffers`.
  [[nodiscard]] std::span<rte_mbuf*> receive_frames(
      std::span<rte_mbuf*, kBurstSize> buffers) noexcept;

 private:
  [[nodiscard]] bool is_urgent(const rte_mbuf& buffer) const noexcept;

  const Interface& interface_;
  std::size_t queue_index_;
  std::atomic<std::uint64_t>& overflow_count_;
  /// The number of consecutive bursts that were full.
  std::size_t full_burst_count_ = 0;
  std::uint64_t overload_end_cycles_ = 0;
};

}  // namespace zanmere
