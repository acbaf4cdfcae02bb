#pragma once

#include <vector>

#include "path/stream/channel.h"

namespace zanmere {

/// The channels that may have a deadline.
///
/// A busy worker has hundreds, and the poll of each one misses the caches. It therefore skips those
/// that are not due. A deadline can also move forward through the state of another channel, so all
/// are polled once per `kFullPollInterval`.
class ActiveChannels {
 public:
  static constexpr Duration kFullPollInterval = std::chrono::milliseconds(4);
  /// So few channels stay in the caches, and each poll covers all of them.
  static constexpr std::size_t kMaxCachedCount = 32;

  [[nodiscard]] std::span<Channel* const> get_channels() const noexcept { return channels_; }

  /// Makes sure that the first poll from `deadline` on covers `channel`.
  void add_channel(Channel& channel, BootTime deadline) {
    if (channel.active_index_ == Channel::kInactive) {
      channel.active_index_ = channels_.size();
      channels_.push_back(&channel);
      deadlines_.push_back(deadline);
    }
    deadlines_[channel.active_index_] = std::min(deadlines_[channel.active_index_], deadline);
  }
  void remove_channel(Channel& channel) noexcept {
    const std::uint32_t index = channel.active_index_;
    if (index == Channel::kInactive) return;
    channels_[index] = channels_.back();
    deadlines_[index] = deadlines_.back();
    channels_[index]->active_index_ = index;
    channel.active_index_ = Channel::kInactive;
    channels_.pop_back();
    deadlines_.pop_back();
  }

  [[nodiscard]] bool is_full_poll_due(BootTime now) const noexcept {
    return channels_.size() <= kMaxCachedCount || now >= next_full_poll_time_;
  }
  /// Revokes the quota of each due channel, and calls `poll(channel)`. That returns the channel's
  /// next deadline, or `BootTime::max()` to remove it, and may add channels. Returns the earliest
  /// deadline, apart from those of such additions.
  template <typename Function>
  [[nodiscard]] BootTime poll_channels(BootTime now, const Function& poll) {
    const bool is_full = is_full_poll_due(now);
    if (is_full) next_full_poll_time_ = now + kFullPollInterval;
    BootTime first_deadline = BootTime::max();
    for (std::size_t index = 0; index < channels_.size();) {
      if (is_full || deadlines_[index] <= now) {
        Channel& channel = *channels_[index];
        channel.frame_quota.datagram_count = 0;
        deadlines_[index] = BootTime::max();
        const BootTime deadline = poll(channel);
        if (deadline == BootTime::max()) {
          remove_channel(channel);
          continue;
        }
        deadlines_[index] = std::min(deadlines_[index], deadline);
      }
      first_deadline = std::min(first_deadline, deadlines_[index++]);
    }
    return first_deadline;
  }

 private:
  std::vector<Channel*> channels_;
  /// By the same index.
  std::vector<BootTime> deadlines_;
  BootTime next_full_poll_time_;
};

}  // namespace zanmere
