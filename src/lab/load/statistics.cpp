#include "lab/load/statistics.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace zanmere {
namespace {

/// Each power of two has 2^5 buckets.
constexpr unsigned kMantissaBitCount = 5;

template <typename Element>
Element& get_or_append(std::vector<Element>& elements, std::size_t index) {
  if (index >= elements.size()) elements.resize(index + 1);
  return elements[index];
}

template <typename Element>
void add_elements(std::vector<Element>& sums, const std::vector<Element>& addends) {
  for (std::size_t index = 0; index < addends.size(); ++index) {
    get_or_append(sums, index) += addends[index];
  }
}

bool is_behind_schedule(std::uint64_t sent_count, std::uint64_t skipped_count) {
  return skipped_count > kMaxSkippedRatio * (sent_count + skipped_count);
}

}  // namespace

void LatencyHistogram::add_sample(Duration latency) {
  const std::uint64_t value = std::max(latency, Duration::zero()).count();
  const std::size_t shift = std::bit_width(value >> (kMantissaBitCount + 1));
  ++get_or_append(bucket_counts, (shift << kMantissaBitCount) + (value >> shift));
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  const double rank = fraction * std::reduce(bucket_counts.begin(), bucket_counts.end());
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < bucket_counts.size(); ++index) {
    cumulative_count += bucket_counts[index];
    if (cumulative_count < rank) continue;
    const std::size_t shift = std::max<std::size_t>(index >> kMantissaBitCount, 1) - 1;
    return Duration(((index - (shift << kMantissaBitCount) + 1) << shift) - 1);
  }
  return {};
}

LatencyHistogram& LatencyHistogram::operator+=(const LatencyHistogram& other) {
  add_elements(bucket_counts, other.bucket_counts);
  return *this;
}

std::uint64_t DeliveryCounts::get_lost_count() const {
  return sent_count - std::min(received_count, sent_count);
}

double DeliveryCounts::get_loss_ratio() const {
  return sent_count == 0 ? 0 : static_cast<double>(get_lost_count()) / sent_count;
}

DeliveryCounts& DeliveryCounts::operator+=(const DeliveryCounts& other) {
  sent_count += other.sent_count;
  received_count += other.received_count;
  return *this;
}

IntervalStatistics& IntervalStatistics::operator+=(const IntervalStatistics& other) {
  counts += other.counts;
  latency += other.latency;
  return *this;
}

IntervalStatistics& LoadStatistics::get_second(Duration send_time) {
  return get_or_append(seconds, send_time / std::chrono::seconds(1));
}

IntervalStatistics LoadStatistics::compute_total() const {
  IntervalStatistics total;
  for (const IntervalStatistics& second : seconds) total += second;
  return total;
}

std::uint64_t LoadStatistics::count_wrong_deliveries() const {
  return spoofed_count + corrupt_count + misdelivered_count + duplicate_count;
}

LoadStatistics& LoadStatistics::operator+=(const LoadStatistics& other) {
  add_elements(seconds, other.seconds);
  add_elements(destinations, other.destinations);
  skipped_count += other.skipped_count;
  flood_count += other.flood_count;
  skipped_flood_count += other.skipped_flood_count;
  spoofed_count += other.spoofed_count;
  corrupt_count += other.corrupt_count;
  misdelivered_count += other.misdelivered_count;
  duplicate_count += other.duplicate_count;
  reordered_count += other.reordered_count;
  sink_drop_count += other.sink_drop_count;
  return *this;
}

Bottleneck find_bottleneck(const LoadStatistics& statistics) {
  const DeliveryCounts counts = statistics.compute_total().counts;
  // Drops in the sink count as loss, so they cannot make a passing run look better.
  if (statistics.sink_drop_count > 0 && counts.get_loss_ratio() >= kMaxLossRatio) {
    return Bottleneck::kSink;
  }
  if (is_behind_schedule(counts.sent_count, statistics.skipped_count) ||
      is_behind_schedule(statistics.flood_count, statistics.skipped_flood_count)) {
    return Bottleneck::kGenerator;
  }
  return Bottleneck::kNone;
}

const char* to_string(Bottleneck bottleneck) {
  constexpr const char* kNames[] = {"none", "generator", "sink"};
  return kNames[static_cast<std::size_t>(bottleneck)];
}

}  // namespace zanmere
