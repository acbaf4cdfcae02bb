#include "diagnosis/load_meter.h"

#include <numeric>
#include <utility>

namespace zanmere {
namespace {

/// Returns the increase of a counter, and stores its `value` in `previous`. A gateway's counters
/// start again with a new kernel table, so a decrease counts as 0.
std::uint64_t take_increase(std::uint64_t& previous, std::uint64_t value) {
  return value - std::min(value, std::exchange(previous, value));
}

}  // namespace

std::uint64_t LoadInterval::sum_dropped_packets() const {
  return std::reduce(drops.packet_counts.begin(), drops.packet_counts.end());
}

std::uint64_t LoadInterval::compute_rate(std::uint64_t count) const {
  if (duration == Duration::zero()) return 0;
  return static_cast<std::uint64_t>(static_cast<double>(count) /
                                    std::chrono::duration<double>(duration).count());
}

void LoadMeter::record_reading(std::span<const ForwardingCounters> workers, const DropTotals& drops,
                               BootTime now) {
  interval_ = {.duration = now - reading_time_};
  reading_time_ = now;
  busy_times_.resize(workers.size());
  std::uint64_t forwarded_count = 0;
  for (std::size_t index = 0; index < workers.size(); ++index) {
    const Duration busy_time = workers[index].utilization.get_busy_time();
    interval_.busy_time = std::max(interval_.busy_time, busy_time - busy_times_[index]);
    busy_times_[index] = busy_time;
    forwarded_count += workers[index].forwarded_count.get_value();
  }
  interval_.busy_time = std::min(interval_.busy_time, interval_.duration);
  interval_.forwarded_count = take_increase(forwarded_count_, forwarded_count);
  for (std::size_t index = 0; index < kDropLabels.size(); ++index) {
    interval_.drops.packet_counts[index] =
        take_increase(drops_.packet_counts[index], drops.packet_counts[index]);
    interval_.drops.byte_counts[index] =
        take_increase(drops_.byte_counts[index], drops.byte_counts[index]);
  }
}

}  // namespace zanmere
