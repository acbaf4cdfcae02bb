#pragma once

#include <span>
#include <vector>

#include "diagnosis/forwarding_counters.h"

namespace zanmere {

/// A router's drops since its start, by reason.
struct DropTotals {
  std::array<std::uint64_t, kDropLabels.size()> packet_counts{};
  std::array<std::uint64_t, kDropLabels.size()> byte_counts{};
};

/// A router's load between two readings of its counters.
struct LoadInterval {
  Duration duration{};
  /// That of the busiest worker.
  Duration busy_time{};
  std::uint64_t forwarded_count = 0;
  DropTotals drops;

  [[nodiscard]] std::uint64_t sum_dropped_packets() const;
  /// Returns `count` per second, or 0 for an empty interval.
  [[nodiscard]] std::uint64_t compute_rate(std::uint64_t count) const;
};

/// Derives intervals from a router's cumulative counters.
class LoadMeter {
 public:
  static constexpr std::chrono::seconds kMinDuration{1};

  /// All counters are 0 at `start_time`.
  explicit LoadMeter(BootTime start_time) : reading_time_(start_time) {}

  [[nodiscard]] bool is_reading_due(BootTime now) const {
    return now >= reading_time_ + kMinDuration;
  }
  /// Ends an interval.
  void record_reading(std::span<const ForwardingCounters> workers, const DropTotals& drops,
                      BootTime now);
  [[nodiscard]] const LoadInterval& get_last_interval() const { return interval_; }

 private:
  BootTime reading_time_;
  /// The last reading.
  std::vector<Duration> busy_times_;
  std::uint64_t forwarded_count_ = 0;
  DropTotals drops_;
  LoadInterval interval_;
};

}  // namespace zanmere
