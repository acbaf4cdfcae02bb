#include "router/telemetry/kernel_drop_reader.h"

#include <atomic>
#include <utility>

namespace zanmere {
namespace {

__u64 load_word(__u64& word) { return std::atomic_ref(word).load(); }

FlowSample convert_sample(const bpf::KernelSample& source, WallTime now) {
  // The link index is 0 for the host's own packets.
  const FlowInterface input = source.link_index == 0
                                  ? FlowInterface::kInside
                                  : offset_interface(FlowInterface::kFirstLink, source.link_index);
  FlowSample sample{now, input, get_discard_interface(DropReason{source.reason}), source.size};
  sample.set_header({source.header, source.header_size});
  return sample;
}

}  // namespace

KernelDropReader::KernelDropReader(bpf::SharedTable& table)
    : table_(table), next_index_(load_word(table.drop_sample_count)) {
  static_assert(sizeof(bpf::KernelSample::header) == FlowSample::kMaxHeaderSize);
  DropTotals totals;
  add_drop_totals(totals);
  initial_totals_ = totals;
}

void KernelDropReader::add_drop_totals(DropTotals& totals) const {
  for (auto& cpu_counts : table_.drop_counts) {
    for (std::size_t reason = 0; reason < kDropLabels.size(); ++reason) {
      totals.packet_counts[reason] += load_word(cpu_counts[reason].packet_count);
      totals.byte_counts[reason] += load_word(cpu_counts[reason].byte_count);
    }
  }
  for (std::size_t reason = 0; reason < kDropLabels.size(); ++reason) {
    totals.packet_counts[reason] -= initial_totals_.packet_counts[reason];
    totals.byte_counts[reason] -= initial_totals_.byte_counts[reason];
  }
}

void KernelDropReader::set_sampling_interval(std::uint32_t interval) {
  std::atomic_ref(table_.sampling_interval).store(interval);
}

void KernelDropReader::take_samples(WallTime now, std::vector<FlowSample>& samples) {
  const std::uint64_t end_index = load_word(table_.drop_sample_count);
  if (end_index - next_index_ > bpf::kDropSampleCount) {
    lost_count_ += end_index - bpf::kDropSampleCount - next_index_;
    next_index_ = end_index - bpf::kDropSampleCount;
  }
  for (; next_index_ < end_index; ++next_index_) {
    bpf::KernelSample& entry = table_.drop_samples[next_index_ % bpf::kDropSampleCount];
    const std::uint64_t sequence_number = load_word(entry.sequence_number);
    // A program is writing the entry, so the next call reads it.
    if (sequence_number <= next_index_ && incomplete_index_ != next_index_) {
      incomplete_index_ = next_index_;
      return;
    }
    const FlowSample sample = convert_sample(entry, now);
    std::atomic_thread_fence(std::memory_order_acquire);
    if (sequence_number == next_index_ + 1 && load_word(entry.sequence_number) == sequence_number) {
      samples.push_back(sample);
    } else {
      ++lost_count_;
    }
  }
}

}  // namespace zanmere
