// The part of `DataPlane` that merges the records of the workers, the ports and a gateway's kernel.

#include "platform/clock.h"
#include "router/data_plane.h"

namespace zanmere {

DropTotals DataPlane::read_drop_totals() const {
  DropTotals totals;
  if (kernel_drops_) kernel_drops_->add_drop_totals(totals);
  const PortStatistics statistics = ports_->read_statistics();
  totals.packet_counts[static_cast<std::size_t>(DropReason::kQueueTimeout)] +=
      statistics.timeout_count;
  totals.packet_counts[static_cast<std::size_t>(DropReason::kUnsupportedFrame)] +=
      statistics.unsupported_count;
  for (const ForwardingCounters& counters : counters_) {
    for (std::size_t index = 0; index < kDropLabels.size(); ++index) {
      totals.packet_counts[index] += counters.drop_counts[index].get_value();
      totals.byte_counts[index] += counters.drop_byte_counts[index].get_value();
    }
  }
  return totals;
}

void DataPlane::set_sampling_interval(std::uint32_t interval) {
  sampling_interval_ = interval;
  for (ForwardingCounters& counters : counters_) counters.flow_sampler.set_interval(interval);
  if (kernel_drops_) kernel_drops_->set_sampling_interval(interval);
}

std::vector<FlowSample> DataPlane::take_flow_samples(std::size_t max_count) {
  std::vector<FlowSample> samples;
  // Each worker gets an equal part of what the previous ones have left.
  for (std::size_t index = 0; index < counters_.size(); ++index) {
    counters_[index].flow_sampler.take_samples(
        (max_count - samples.size()) / (counters_.size() - index), samples);
  }
  if (kernel_drops_) kernel_drops_->take_samples(read_clocks().wall, samples);
  return samples;
}

std::uint64_t DataPlane::count_lost_samples() const {
  std::uint64_t count = kernel_drops_ ? kernel_drops_->get_lost_count() : 0;
  for (const ForwardingCounters& counters : counters_)
    count += counters.flow_sampler.get_lost_count();
  return count;
}

}  // namespace zanmere
