#pragma once

#include "net/range_table.h"

namespace zanmere {

/// Identifies a set across revisions of its addresses.
using SetKey = std::uint64_t;

struct KeyedSet {
  SetKey key;
  const RangeSet* addresses;
};

/// Tells which of many overlapping sets contain an address. A label stands for one combination of
/// sets for as long as all of them exist, so a change relabels only the addresses that it affects.
class MembershipTable {
 public:
  /// The label of the addresses whose combination exceeds the number of labels. Its keys are empty.
  static constexpr RangeLabel kOverflowLabel = 1;

  /// Changes the table from `old_sets`, which must be the `sets` of the previous call, to `sets`.
  /// Both must be sorted by key, without duplicates. Keeps no reference to either.
  void update_sets(std::span<const KeyedSet> old_sets, std::span<const KeyedSet> sets);

  [[nodiscard]] const RangeTable& get_labels() const noexcept { return labels_; }
  /// Returns, by label, the sorted keys of the sets that contain its addresses.
  [[nodiscard]] const std::vector<std::vector<SetKey>>& get_combinations() const noexcept {
    return combinations_;
  }

 private:
  void update_labels(std::span<const KeyedSet> sets, const RangeSet& scope);

  RangeTable labels_;
  /// Above `kOverflowLabel`, an empty element is a free label.
  std::vector<std::vector<SetKey>> combinations_{{}, {}};
  bool has_overflowed_ = false;
};

}  // namespace zanmere
