#pragma once

#include "packet_io/dpdk/backlog.h"
#include "packet_io/dpdk/interface_table.h"
#include "packet_io/ethernet/outer_header.h"

namespace zanmere {

/// One of a worker's receive queues of an interface, extended by a backlog.
///
/// The mbuf of a frame in a long backlog is loaded from memory twice, which costs a fifth of the
/// worker's capacity. Frames therefore stay in the device's queue until that is half full.
///
/// A worker that is behind filters the queues without a secret by the first cache line of each
/// frame. It discards most frames that no peer can have sent: datagrams without the queue secret,
/// and bare packets for a border. A few still pass, because a new peer does not know the secret.
///
/// An overloaded device without a queue for acknowledgements drops them like any other frame. So
/// once the backlog is full, the worker discards the excess itself, except for those and for link
/// protocols. It discards at most one frame for each that it sends, and leaves the rest to the
/// device.
class ReceiveQueue : public InputBacklog {
 public:
  ReceiveQueue(const InterfaceTable& table, const Interface& interface, std::size_t queue_index,
               QueueClass queue_class, BacklogBudget& budget)
      : InputBacklog(budget),
        table_(table),
        interface_(interface),
        matcher_(table.get_outside()),
        queue_index_(queue_index),
        queue_class_(queue_class) {}

  [[nodiscard]] const Interface& get_interface() const noexcept { return interface_; }

  /// Moves frames from the device to the backlog, and returns how many others it has discarded.
  /// `output_count` is the number of frames that the worker has sent so far. With
  /// `has_other_input`, it filters fewer frames. The caller consumes one batch after each call.
  [[nodiscard]] std::size_t receive_frames(std::size_t output_count, bool has_other_input) noexcept;
  [[nodiscard]] bool may_lose_acknowledgements() const noexcept {
    return is_overloaded_ && shares_queue_with_acknowledgements();
  }
  /// Must be called when a frame of this queue turns out to be an acknowledgement.
  void record_acknowledgement() noexcept { has_acknowledgements_ = true; }

 private:
  static constexpr std::size_t kMaxTokenCount = 256;

  [[nodiscard]] bool shares_queue_with_acknowledgements() const noexcept {
    return has_acknowledgements_ && !interface_.device.separates_acknowledgements();
  }
  /// Moves up to `max_count` frames from the device through the filter to the backlog. Returns the
  /// number of frames that the device has delivered.
  std::size_t fetch_frames(std::size_t max_count) noexcept;
  /// Moves the `buffers` for which `should_keep(frame)` holds to the backlog, and frees the others.
  void filter_buffers(std::span<rte_mbuf*> buffers, const auto& should_keep) noexcept;
  /// Returns whether `frame` passes the filter, and takes its token if it needs one.
  [[nodiscard]] bool try_admit_frame(ByteView frame, QueueSecrets secrets) noexcept;
  [[nodiscard]] bool is_urgent(ByteView frame) const noexcept;

  const InterfaceTable& table_;
  const Interface& interface_;
  OuterHeaderMatcher matcher_;
  std::size_t queue_index_;
  QueueClass queue_class_;
  /// Set from when the backlog is full until the worker is idle. The backlog stays short.
  bool is_overloaded_ = false;
  bool has_acknowledgements_ = false;
  /// The frames of the requests that the device has filled since the worker was last idle.
  std::size_t busy_frame_count_ = 0;
  /// The same since the device has last failed to fill a request.
  std::size_t filled_frame_count_ = 0;
  std::size_t deferred_poll_count_ = 0;
  /// The frames that the current call of `receive_frames` has freed.
  std::size_t discarded_count_ = 0;
  /// The `output_count` of the latest call that has discarded excess data.
  std::size_t discard_output_count_ = 0;
  /// Token buckets: the urgent frames that a full backlog still takes, and the frames of strangers
  /// that the filter still passes.
  std::size_t urgent_token_count_ = 0;
  std::size_t stranger_token_count_ = kMaxTokenCount;
  /// Packets for the host are expensive too. They have their own bucket, so that no other flood
  /// ends its routing sessions and control connections.
  std::size_t host_token_count_ = kMaxTokenCount;
};

}  // namespace zanmere
