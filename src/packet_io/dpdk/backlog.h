#pragma once

#include <algorithm>
#include <bit>

#include "packet_io/dpdk/buffers.h"

namespace zanmere {

/// The buffers that all backlogs of one worker may hold together.
struct BacklogBudget {
  std::size_t capacity = 0;
  std::size_t used_count = 0;
};

/// A worker's queue of frames that wait for the worker, for a device or for another worker. It
/// absorbs the milliseconds in which the consumer is slower than the traffic
/// (journal/design/dpdk-port.md).
class Backlog {
 public:
  /// The caller enforces `get_limit`, and may exceed it by this many frames.
  static constexpr std::size_t kMaxExcessCount = 4096;

  explicit Backlog(BacklogBudget& budget)
      : budget_(budget),
        capacity_(std::bit_ceil(budget.capacity * 4 / 5 + kMaxExcessCount)),
        buffers_(std::make_unique_for_overwrite<rte_mbuf*[]>(capacity_)) {}

  [[nodiscard]] std::size_t get_size() const noexcept { return end_ - begin_; }
  /// Returns 4/5 of what the other backlogs leave of the budget, so no backlog can starve another.
  [[nodiscard]] std::size_t get_limit() const noexcept {
    const std::size_t other_count = budget_.used_count - get_size();
    return (budget_.capacity - std::min(other_count, budget_.capacity)) * 4 / 5;
  }

  [[nodiscard]] rte_mbuf* operator[](std::size_t index) const noexcept {
    return buffers_[(begin_ + index) & (capacity_ - 1)];
  }
  /// Returns at most `max_count` of the oldest frames: those that are contiguous in the storage.
  [[nodiscard]] std::span<rte_mbuf*> get_front(std::size_t max_count) const noexcept {
    const std::size_t offset = begin_ & (capacity_ - 1);
    return {&buffers_[offset], std::min({max_count, get_size(), capacity_ - offset})};
  }

  void push_buffer(rte_mbuf* buffer) noexcept {
    buffers_[end_++ & (capacity_ - 1)] = buffer;
    ++budget_.used_count;
  }
  void push_buffers(std::span<rte_mbuf* const> buffers) noexcept {
    const std::size_t offset = end_ & (capacity_ - 1);
    const std::size_t first_count = std::min(buffers.size(), capacity_ - offset);
    std::ranges::copy(buffers.first(first_count), &buffers_[offset]);
    std::ranges::copy(buffers.subspan(first_count), buffers_.get());
    end_ += buffers.size();
    budget_.used_count += buffers.size();
  }

  /// Removes the `count` oldest frames, which then belong to the caller.
  void pop_buffers(std::size_t count) noexcept {
    begin_ += count;
    budget_.used_count -= count;
    // A backlog that is mostly empty keeps using the same cache lines.
    if (begin_ == end_) begin_ = end_ = 0;
  }

  /// Offers the frames in order to `accept(buffers)`, which returns how many it has taken, until it
  /// takes fewer than all. Then frees the oldest frames beyond the limit, and returns their number.
  template <typename Function>
  std::size_t flush_buffers(const Function& accept) noexcept {
    while (get_size() != 0) {
      const std::span buffers = get_front(SIZE_MAX);
      const std::size_t accepted_count = accept(buffers);
      pop_buffers(accepted_count);
      if (accepted_count < buffers.size()) break;
    }
    const std::size_t excess_count = get_size() - std::min(get_size(), get_limit());
    discard_buffers(excess_count);
    return excess_count;
  }

  /// Frees the `count` oldest frames.
  void discard_buffers(std::size_t count) noexcept {
    for (std::span<rte_mbuf*> buffers; count != 0; count -= buffers.size()) {
      buffers = get_front(count);
      free_buffers(buffers);
      pop_buffers(buffers.size());
    }
  }

 private:
  BacklogBudget& budget_;
  std::size_t capacity_;
  std::unique_ptr<rte_mbuf*[]> buffers_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

/// A backlog of input. Its frames are in memory or in another core's cache, so it loads the mbufs
/// two batches before they are read, and the first line of the frames one batch before.
class InputBacklog : public Backlog {
 public:
  /// The size at which no load stalls.
  static constexpr std::size_t kLookaheadCount = 3 * kBatchSize;

  using Backlog::Backlog;

  /// Calls `visit(buffer)` for the oldest frames, and removes them. Requires
  /// `max_count <= kBatchSize`.
  template <typename Function>
  [[gnu::always_inline]] void consume_frames(std::size_t max_count,
                                             const Function& visit) noexcept {
    const std::span buffers = get_front(kLookaheadCount);
    const std::size_t count = std::min(buffers.size(), max_count);
    const std::size_t batch_count = std::min(buffers.size(), kBatchSize);
    for (std::size_t index = prefetched_count_; index < batch_count; ++index) {
      rte_prefetch0(get_frame(*buffers[index]).data());
    }
    pop_buffers(count);
    prefetched_count_ = std::min(buffers.size() - count, kBatchSize);
    for (std::size_t index = 0; index < count; ++index) {
      if (index + 2 * kBatchSize < buffers.size()) {
        rte_mbuf_prefetch_part1(buffers[index + 2 * kBatchSize]);
      }
      if (index + kBatchSize < buffers.size()) {
        rte_prefetch0(get_frame(*buffers[index + kBatchSize]).data());
      }
      visit(buffers[index]);
    }
  }

 private:
  /// The number of frames at the front whose first line has been requested.
  std::size_t prefetched_count_ = 0;
};

}  // namespace zanmere
