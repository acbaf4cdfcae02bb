#pragma once

#include <memory>
#include <vector>

#include "diagnosis/counter.h"
#include "diagnosis/flow_sample.h"

namespace zanmere {

/// Passes one in `interval` of a worker's packets to the control thread. The gaps are random,
/// because a fixed one would miss a source that sends at a multiple of it.
class FlowSampler {
 public:
  static constexpr std::uint32_t kMaxInterval = 1 << 24;
  static constexpr std::size_t kQueueCapacity = 8'192;

  FlowSampler();
  ~FlowSampler();

  // For the worker only. These functions do not block or allocate.

  [[nodiscard]] bool is_enabled() const noexcept {
    return interval_.load(std::memory_order_acquire) != 0;
  }
  /// Takes the next `packet_count` packets, and calls `visit(index)` for those to be sampled. It
  /// must follow a true result of `is_enabled`.
  void select_packets(std::size_t packet_count, auto visit) noexcept {
    const std::uint32_t interval = interval_.load(std::memory_order_relaxed);
    if (interval != drawn_interval_) [[unlikely]]
      skip_count_ = draw_gap(interval) - 1;
    for (; skip_count_ < packet_count; skip_count_ += draw_gap(interval)) visit(skip_count_);
    skip_count_ -= packet_count;
  }
  /// For a selected packet. `bytes` is an IP packet, or a datagram that counts as its first packet.
  void record_sample(WallTime time, FlowInterface input, FlowInterface output,
                     ByteView bytes) noexcept;
  /// Does all three for one packet. `get_input` returns its `FlowInterface`.
  void offer_packet(WallTime time, auto get_input, FlowInterface output, ByteView bytes) noexcept {
    if (is_enabled()) [[unlikely]]
      select_packets(1, [&](std::size_t) { record_sample(time, get_input(), output, bytes); });
  }

  // For the control thread only.

  /// 0 ends the sampling. The first other value allocates the queue.
  void set_interval(std::uint32_t interval);
  /// Moves up to `max_count` samples to the end of `samples`.
  void take_samples(std::size_t max_count, std::vector<FlowSample>& samples);
  /// Returns the number of samples that have found the queue full.
  [[nodiscard]] std::uint64_t get_lost_count() const noexcept { return lost_count_.get_value(); }

 private:
  struct Queue;

  /// Returns a value from 1 to `2 * interval - 1`, or a very large one if `interval` is 0.
  [[nodiscard]] std::size_t draw_gap(std::uint32_t interval) noexcept;

  std::atomic<std::uint32_t> interval_ = 0;
  /// The interval for which `skip_count_` was drawn.
  std::uint32_t drawn_interval_ = 0;
  std::size_t skip_count_ = 0;
  std::uint64_t draw_count_ = 0;
  Counter lost_count_;
  std::unique_ptr<Queue> queue_;
};

}  // namespace zanmere
