#pragma once

#include <optional>
#include <utility>

#include "base/time.h"
#include "path/stream/block_pool.h"
#include "path/stream/growing_ring.h"
#include "tag/constants.h"

namespace zanmere {

/// Stamped packets for one participant that cannot be sent yet, in the order of their arrival.
class WaitQueue {
 public:
  static constexpr Duration kMaxWaitTime = kTimestampTolerance;

  [[nodiscard]] bool is_empty() const noexcept { return size_ == 0; }
  /// Returns the total size of the packets.
  [[nodiscard]] std::size_t get_size() const noexcept { return size_; }

  void add_packet(const PooledBytes& packet, BootTime now) {
    entries_.append_item({packet, now});
    size_ += packet.size;
    ++added_count_;
  }

  /// Returns the oldest packet if it has waited since `time` or longer.
  [[nodiscard]] std::optional<PooledBytes> find_packet(BootTime time) const noexcept {
    if (is_empty() || entries_.front().time > time) return std::nullopt;
    return entries_.front().packet;
  }

  /// Removes the oldest packet, which the caller owns from then on.
  [[nodiscard]] PooledBytes take_packet() {
    const PooledBytes packet = entries_.front().packet;
    size_ -= packet.size;
    is_blocked_ = false;
    entries_.pop_front();
    entries_.shrink_if_sparse();
    return packet;
  }

  /// Returns the argument of `find_packet` that selects the due packets.
  /// The queue empties at `release_speed` times the rate at which it was filled. One burst would
  /// overflow the next router's queue.
  [[nodiscard]] BootTime advance_release_time(double release_speed, BootTime now) noexcept {
    if (is_empty()) return released_time_;
    const Duration elapsed =
        std::min(now - std::exchange(last_release_time_, now), kMaxReleaseInterval);
    // An overloaded worker would otherwise not read its input for longer than its last batch.
    const std::size_t max_count = kMinReleaseLimit + 2 * std::exchange(added_count_, 0);
    const auto step = std::chrono::duration_cast<Duration>(release_speed * elapsed);
    released_time_ += step;
    // Skipping every gap would release a packet in each call, however frequent the calls are.
    if (entries_.front().time > released_time_ + kMaxGap) released_time_ = entries_.front().time;
    released_time_ =
        std::min(released_time_, entries_.size() > max_count ? entries_[max_count].time : now);
    return released_time_;
  }
  /// Notes that the oldest packet has no working path, so new packets may overtake it.
  void mark_blocked() noexcept {
    is_blocked_ = true;
    released_time_ = {};
  }
  [[nodiscard]] bool is_blocked() const noexcept { return is_blocked_; }

 private:
  static constexpr Duration kMaxReleaseInterval = std::chrono::milliseconds(100);
  static constexpr Duration kMaxGap = std::chrono::milliseconds(3);
  static constexpr std::size_t kMinReleaseLimit = 1024;

  struct Entry {
    PooledBytes packet;
    BootTime time;
  };

  bool is_blocked_ = false;
  std::size_t size_ = 0;
  /// Packets added since the last call of `advance_release_time`.
  std::size_t added_count_ = 0;
  GrowingRing<Entry> entries_;
  BootTime last_release_time_;
  BootTime released_time_;
};

}  // namespace zanmere
