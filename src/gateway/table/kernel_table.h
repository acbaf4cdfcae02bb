#pragma once

#include "gateway/table/decision_matrix.h"
#include "gateway/table/mapped_value.h"
#include "gateway/table/page_writer.h"

namespace zanmere::gateway {

/// Publishes a member router's addresses, decisions and lease to the BPF programs of its host. The
/// table outlasts the process, and stays in use until its lease ends. One thread may use it.
class KernelTable {
 public:
  /// `map_descriptor` refers to the map `shared_table`. Throws `std::system_error`.
  explicit KernelTable(int map_descriptor);

  /// After the return, the kernel decides by `addresses`, or by a newer state that the previous
  /// process has published. `has_new_addresses` must be set if they differ from the last call's.
  void publish_rules(const AddressTable& addresses, bool has_new_addresses,
                     const Authorization& authorization, Instant now);
  /// Returns whether `publish_rules` is due although its arguments have not changed. It must be
  /// called every second, or the kernel takes the process for dead. With
  /// `are_siblings_ready`, a link to a sibling admits enforced sources until the next call.
  [[nodiscard]] bool poll(const Authorization& authorization, bool are_siblings_ready, Instant now);

  [[nodiscard]] bpf::SharedTable& get_shared_table() const { return *table_; }

 private:
  /// Returns whether the table of the previous process is the better one.
  [[nodiscard]] bool keeps_inherited_table(const AddressTable& addresses,
                                           const Authorization& authorization, Instant now);
  /// Makes the inactive bank the current one. Returns false if some pages did not fit.
  bool publish_generation(const RangeTable& labels, const Authorization& authorization,
                          Instant now);

  std::shared_ptr<bpf::SharedTable> table_;
  /// The end of the previous process's lease. It covers every later state of the same alliance.
  BootTime inherited_deadline_;
  /// Absent until this process has published.
  std::optional<DecisionMatrix> matrix_;
  /// The last one that this process has published.
  std::uint64_t generation_ = 0;
  bool was_clock_valid_ = false;
  PageWriter<std::uint32_t, decltype(bpf::SharedTable::ipv4)> ipv4_writer_;
  PageWriter<std::uint64_t, decltype(bpf::SharedTable::ipv6)> ipv6_writer_;
  PageWriter<Uint128, decltype(bpf::SharedTable::divided)> divided_writer_;
};

}  // namespace zanmere::gateway
