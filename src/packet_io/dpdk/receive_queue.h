#pragma once

#include <boost/circular_buffer.hpp>

#include "packet_io/dpdk/interface_table.h"

namespace zanmere {

/// One worker's receive queue of an interface.
///
/// An overloaded device would drop acknowledgements like any other frame, and the resulting resends
/// would multiply the overload. So a backlog moves into a queue in software, where acknowledgements
/// and link protocols overtake it, and only other frames overflow.
class ReceiveQueue {
 public:
  /// The limit on all backlogs of a worker. It must not be less than a device's own queue holds.
  static constexpr std::size_t kMaxBacklogCount = 16'384;

  /// What the queues of one worker share.
  struct Totals {
    std::size_t backlog_count = 0;
    std::atomic<std::uint64_t> overflow_count = 0;
  };

  ReceiveQueue(const Interface& interface, std::size_t queue_index, Totals& totals)
      : interface_(interface), queue_index_(queue_index), totals_(totals) {}

  /// Returns the filled part of `buffers`.
  [[nodiscard]] std::span<rte_mbuf*> receive_frames(
      std::span<rte_mbuf*, kBurstSize> buffers) noexcept;

 private:
  [[nodiscard]] bool is_urgent(const rte_mbuf& buffer) const noexcept;

  const Interface& interface_;
  std::size_t queue_index_;
  Totals& totals_;
  /// The number of consecutive bursts that were full.
  std::size_t full_burst_count_ = 0;
  boost::circular_buffer<rte_mbuf*> backlog_{kMaxBacklogCount};
};

}  // namespace zanmere
