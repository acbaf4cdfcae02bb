#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace zanmere {

/// The open-loop schedule of one generator thread: bursts at a constant rate, whatever happens to
/// the packets. Times count from the start of the run.
class Pacer {
 public:
  /// A burst holds the packets of at most 1 ms, so packets are sent singly at low rates.
  Pacer(double rate_pps, Duration duration, std::size_t max_burst_size);

  [[nodiscard]] bool is_finished() const { return position_ == packet_count_; }
  [[nodiscard]] Duration get_next_send_time() const;

  /// Returns the size of the burst to send at `now`, which must not be before the next send time.
  /// After a stall it skips what exceeds a backlog of 20 ms or 2,048 packets, whichever is more:
  /// catching up on all of it would offer more than the requested rate.
  [[nodiscard]] std::size_t take_burst(Duration now);

  [[nodiscard]] std::uint64_t get_skipped_count() const { return skipped_count_; }

 private:
  double rate_pps_;
  std::uint64_t packet_count_;
  std::uint64_t burst_size_;
  std::uint64_t max_backlog_;
  std::uint64_t position_ = 0;
  std::uint64_t skipped_count_ = 0;
};

}  // namespace zanmere
