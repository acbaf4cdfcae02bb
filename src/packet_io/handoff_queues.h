#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <memory>
#include <vector>

#include "net/port.h"

namespace zanmere {

/// Copies of datagrams that reached another worker than the one that owns their stream. No method
/// blocks, and the memory is touched only when it is used.
class HandoffQueues {
 public:
  explicit HandoffQueues(std::size_t worker_count);

  /// For the thread of `source_index`. Returns false if the queue is full.
  bool push_frame(std::size_t source_index, std::size_t target_index, const Frame& frame);
  /// For the thread of `target_index`. The frames are valid until its next call.
  [[nodiscard]] std::span<const Frame> pop_frames(std::size_t target_index);

 private:
  static constexpr std::size_t kQueueSize = std::size_t{256} << 10;

  struct Worker {
    /// By the index of the source.
    std::deque<boost::lockfree::spsc_queue<std::uint8_t>> queues;
    std::size_t next_source_index = 0;
    std::unique_ptr<std::uint8_t[]> popped_bytes =
        std::make_unique_for_overwrite<std::uint8_t[]>(kQueueSize);
    std::vector<Frame> popped_frames;
    std::vector<std::uint8_t> pushed_bytes;
  };

  std::vector<Worker> workers_;
};

}  // namespace zanmere
