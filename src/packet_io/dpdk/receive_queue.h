#pragma once

#include "packet_io/dpdk/backlog.h"
#include "packet_io/dpdk/interface_table.h"
#include "packet_io/ethernet/outer_header.h"

namespace zanmere {

/// One worker's receive queue of an interface, extended by a backlog.
///
/// The mbuf of a frame in a long backlog is loaded from memory twice, which costs a fifth of the
/// worker's capacity. Frames therefore stay in the device's queue until that is half full.
///
/// An overloaded device drops acknowledgements and link protocols like any other frame. So once the
/// backlog is full, the worker discards the excess itself, except for those. Discarding a frame
/// costs a third as much as forwarding it, and nearly as much as rejecting a spoofed one. The
/// worker therefore discards at most one frame for each that it sends, and leaves the rest to the
/// device.
class ReceiveQueue : public InputBacklog {
 public:
  ReceiveQueue(const Interface& interface, const Endpoint& outside, std::size_t queue_index,
               BacklogBudget& budget)
      : InputBacklog(budget), interface_(interface), matcher_(outside), queue_index_(queue_index) {}

  /// Moves frames from the device to the backlog, and returns how many others it has discarded.
  /// `output_count` is the number of frames that the worker has sent so far. The caller consumes
  /// one batch after each call.
  [[nodiscard]] std::size_t receive_frames(std::size_t output_count) noexcept;
  [[nodiscard]] bool may_lose_acknowledgements() const noexcept {
    return is_overloaded_ && has_acknowledgements_;
  }
  /// Must be called when a frame of this queue turns out to be an acknowledgement.
  void record_acknowledgement() noexcept { has_acknowledgements_ = true; }

 private:
  /// Keeps the urgent frames among `buffers`, frees the others, and returns the number of those.
  std::size_t discard_excess(std::span<rte_mbuf*> buffers) noexcept;
  [[nodiscard]] bool is_urgent(const rte_mbuf& buffer) const noexcept;

  const Interface& interface_;
  OuterHeaderMatcher matcher_;
  std::size_t queue_index_;
  /// Set from when the backlog is full until the worker is idle. The backlog stays short.
  bool is_overloaded_ = false;
  /// The frames of the requests that the device has filled since the worker was last idle.
  std::size_t busy_frame_count_ = 0;
  bool has_acknowledgements_ = false;
  /// The `output_count` of the latest call that has discarded frames.
  std::size_t discard_output_count_ = 0;
  /// A token bucket: the number of urgent frames that a full backlog still takes.
  std::size_t urgent_token_count_ = 0;
};

}  // namespace zanmere
