#pragma once

#include <optional>
#include <string>

#include "diagnosis/load_meter.h"

namespace zanmere {

/// Turns a router's drops into one event at the start of a flood, and one at its end.
class FloodDetector {
 public:
  /// Dropped packets per second. The lower second value keeps a flood near the first from ending
  /// and starting repeatedly.
  static constexpr std::uint64_t kStartRate = 1'000;
  static constexpr std::uint64_t kEndRate = 500;
  /// A flood ends after this long below `kEndRate`, so the pulses of one attack are one flood.
  static constexpr std::chrono::seconds kQuietTime{10};

  /// Takes the next interval. Returns the log line if a flood starts or ends with it.
  [[nodiscard]] std::optional<std::string> record_interval(const LoadInterval& interval);

  [[nodiscard]] bool is_flooded() const { return flood_.has_value(); }
  /// Returns the number of floods that have started.
  [[nodiscard]] std::uint64_t get_flood_count() const { return flood_count_; }

 private:
  struct Flood {
    /// The sum of its intervals at or above `kEndRate`. The duration includes the gaps.
    LoadInterval total;
    std::uint64_t peak_rate = 0;
    Duration quiet_time{};
  };

  std::optional<Flood> flood_;
  std::uint64_t flood_count_ = 0;
};

}  // namespace zanmere
