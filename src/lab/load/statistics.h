#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace zanmere {

/// Log-linear histogram of durations, with a relative error below 1/32.
struct LatencyHistogram {
  std::vector<std::uint64_t> bucket_counts;

  /// A negative `latency`, which unsynchronized hosts can measure, counts as zero.
  void add_sample(Duration latency);
  /// Returns an upper bound on the `fraction` quantile, or zero if there is no sample.
  [[nodiscard]] Duration get_quantile(double fraction) const;
  LatencyHistogram& operator+=(const LatencyHistogram& other);
};

/// Counts of genuine packets. A packet is received if it arrives intact at its destination.
struct DeliveryCounts {
  std::uint64_t sent_count = 0;
  std::uint64_t received_count = 0;

  [[nodiscard]] std::uint64_t get_lost_count() const;
  [[nodiscard]] double get_loss_ratio() const;
  DeliveryCounts& operator+=(const DeliveryCounts& other);
};

/// The genuine packets that were sent in one interval, whenever they arrived.
struct IntervalStatistics {
  DeliveryCounts counts;
  LatencyHistogram latency;

  IntervalStatistics& operator+=(const IntervalStatistics& other);
};

/// What generator and sink threads count. The statistics of a run are the sum over its threads.
struct LoadStatistics {
  std::vector<IntervalStatistics> seconds;
  /// By index of the destination network.
  std::vector<DeliveryCounts> destinations;
  /// Packets that a generator skipped because it was too far behind its schedule.
  std::uint64_t skipped_count = 0;
  std::uint64_t flood_count = 0;
  std::uint64_t skipped_flood_count = 0;

  /// Delivered packets of the flood.
  std::uint64_t spoofed_count = 0;
  /// Delivered packets that differ from every packet of this run.
  std::uint64_t corrupt_count = 0;
  std::uint64_t misdelivered_count = 0;
  std::uint64_t duplicate_count = 0;
  /// Received packets that arrived after a later packet of their flow.
  std::uint64_t reordered_count = 0;
  /// Datagrams or GRO batches that the kernel dropped from the sink's full receive queues.
  std::uint64_t sink_drop_count = 0;

  /// Returns the entry of `seconds` that contains `send_time`, which is appended if necessary.
  IntervalStatistics& get_second(Duration send_time);
  [[nodiscard]] IntervalStatistics compute_total() const;
  /// Returns the number of spoofed, corrupt, misdelivered and duplicate deliveries.
  [[nodiscard]] std::uint64_t count_wrong_deliveries() const;
  LoadStatistics& operator+=(const LoadStatistics& other);
};

/// Promise P2: a run passes if its loss ratio is below this value.
constexpr double kMaxLossRatio = 1e-4;
/// A run whose generator skipped a larger share of its schedule did not offer the requested rate.
constexpr double kMaxSkippedRatio = 0.02;

enum class Bottleneck : std::uint8_t { kNone, kGenerator, kSink };

/// Returns the part of the test harness that makes a run invalid, if any.
[[nodiscard]] Bottleneck find_bottleneck(const LoadStatistics& statistics);
/// Returns "none", "generator" or "sink".
[[nodiscard]] const char* to_string(Bottleneck bottleneck);

}  // namespace zanmere
