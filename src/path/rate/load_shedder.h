#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace zanmere {

/// Decides which flows one worker withholds from a peer that nears its capacity
/// (journal/design/border-selection.md).
///
/// A load of 1 means that the peer is at its capacity. The peer reports the utilization of its
/// workers. A limit outside the workers, such as a link, shows as a standing queue instead.
class LoadShedder {
 public:
  /// Follows each acknowledgement. `utilization` is from 0 to 1.
  void record_sample(float utilization, Duration round_trip, Duration min_rtt,
                     BootTime now) noexcept;
  /// Returns 0 without recent samples.
  [[nodiscard]] float get_load(BootTime now) const noexcept;

  /// Sheds or restores flows. `mean_load` is that of the participant's ready routers.
  void update_shed_flows(float mean_load, bool has_new_loss, Duration round_trip,
                         BootTime now) noexcept;
  /// A flow is shed if its 16-bit hash is below the result.
  [[nodiscard]] std::uint16_t get_shed_threshold() const noexcept { return shed_threshold_; }
  /// Returns whether the peer is or was near its capacity. Loss then sheds flows too.
  [[nodiscard]] bool is_active(BootTime now) const noexcept;
  /// Returns whether any recent sample has shown a queue, even that of a burst.
  [[nodiscard]] bool has_recent_queue(BootTime now) const noexcept { return now < queue_end_time_; }

 private:
  /// The highest utilization and the lowest queue delay of the current window.
  float utilization_ = 0;
  Duration queue_delay_{};
  /// That of the last two windows, and that at which the link has recently lost packets.
  std::array<Duration, 2> queue_delays_{};
  Duration overflow_delay_ = Duration::max();
  std::uint32_t sample_count_ = 0;
  /// The loads of the last two windows.
  std::array<float, 2> loads_{};
  /// Their moving average, so that the random variation of steady traffic moves no flows.
  float average_load_ = 0;
  std::uint16_t shed_threshold_ = 0;
  /// The part of the restore duration for which the peer has had spare capacity since it last shed.
  float restore_progress_ = 0;
  BootTime window_start_time_;
  BootTime update_time_;
  BootTime next_shed_time_;
  BootTime active_end_time_;
  BootTime queue_end_time_;
};

}  // namespace zanmere
