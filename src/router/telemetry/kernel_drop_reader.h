#pragma once

#include <vector>

#include "diagnosis/flow_sample.h"
#include "diagnosis/load_meter.h"
#include "gateway/bpf/shared_table.h"

namespace zanmere {

/// Reads what a gateway's BPF programs record about their drops, from its construction on.
class KernelDropReader {
 public:
  /// `table` must outlive the reader.
  explicit KernelDropReader(bpf::SharedTable& table);

  void add_drop_totals(DropTotals& totals) const;

  /// Makes the programs sample one in `interval` drops, or none if it is 0.
  void set_sampling_interval(std::uint32_t interval);
  /// Appends the new samples to `samples`, with the time `now`.
  void take_samples(WallTime now, std::vector<FlowSample>& samples);
  /// Returns the number of samples that were overwritten before `take_samples` had read them.
  [[nodiscard]] std::uint64_t get_lost_count() const { return lost_count_; }

 private:
  bpf::SharedTable& table_;
  DropTotals initial_totals_;
  /// The index of the next sample, and that of the last one which was still being written.
  std::uint64_t next_index_;
  std::optional<std::uint64_t> incomplete_index_;
  std::uint64_t lost_count_ = 0;
};

}  // namespace zanmere
