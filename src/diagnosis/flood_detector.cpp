#include "diagnosis/flood_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace zanmere {
namespace {

std::uint64_t sum_dropped_bytes(const DropTotals& drops) {
  return std::reduce(drops.byte_counts.begin(), drops.byte_counts.end());
}

std::string_view find_main_reason(const DropTotals& drops) {
  return kDropLabels.at(std::ranges::max_element(drops.packet_counts) -
                        drops.packet_counts.begin());
}

}  // namespace

std::optional<std::string> FloodDetector::record_interval(const LoadInterval& interval) {
  const std::uint64_t rate = interval.compute_rate(interval.sum_dropped_packets());
  std::optional<std::string> event;
  if (!flood_) {
    if (rate < kStartRate) return std::nullopt;
    flood_ = Flood{};
    ++flood_count_;
    event = fmt::format("flood started: packets_per_second={} bytes_per_second={} reason={}", rate,
                        interval.compute_rate(sum_dropped_bytes(interval.drops)),
                        find_main_reason(interval.drops));
  }
  auto& [total, peak_rate, quiet_time] = *flood_;
  if (rate >= kEndRate) {
    total.duration += quiet_time + interval.duration;
    quiet_time = {};
    peak_rate = std::max(peak_rate, rate);
    for (std::size_t index = 0; index < kDropLabels.size(); ++index) {
      total.drops.packet_counts[index] += interval.drops.packet_counts[index];
      total.drops.byte_counts[index] += interval.drops.byte_counts[index];
    }
    return event;
  }
  quiet_time += interval.duration;
  if (quiet_time < kQuietTime) return std::nullopt;
  event = fmt::format(
      "flood ended: seconds={} packets={} bytes={} peak_packets_per_second={} reason={}",
      std::chrono::round<std::chrono::seconds>(total.duration).count(), total.sum_dropped_packets(),
      sum_dropped_bytes(total.drops), peak_rate, find_main_reason(total.drops));
  flood_.reset();
  return event;
}

}  // namespace zanmere
