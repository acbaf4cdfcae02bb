#pragma once

#include "path/stream/path_quality.h"

namespace zanmere {

/// Recognizes that a worker's own link is congested: much of its output is lost, and the loss is
/// not limited to one participant.
class CongestionDetector {
 public:
  void record_deliveries(std::uint32_t datagram_count, BootTime now) noexcept {
    quality_.record_deliveries(datagram_count, now);
  }

  void record_loss(std::uint16_t participant_index, BootTime now) noexcept {
    quality_.record_loss(/*is_unexpected=*/false, now);
    if (participant_index != participant_index_) other_loss_time_ = loss_time_;
    participant_index_ = participant_index;
    loss_time_ = now;
  }

  [[nodiscard]] bool is_congested(BootTime now) const noexcept {
    return now < other_loss_time_ + kHoldTime && quality_.get_loss_ratio(now) > kMinLossRatio;
  }

 private:
  static constexpr Duration kHoldTime = std::chrono::milliseconds(500);
  static constexpr float kMinLossRatio = 0.2;

  PathQuality quality_;
  /// The participant and the time of the latest loss.
  std::uint16_t participant_index_ = 0;
  BootTime loss_time_ = BootTime::min();
  /// The time of the latest loss towards another participant.
  BootTime other_loss_time_ = BootTime::min();
};

}  // namespace zanmere
