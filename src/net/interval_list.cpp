#include "net/interval_list.h"

#include <queue>
#include <type_traits>

namespace zanmere {
namespace {

template <typename Value>
const RangeList<Value>& get_ranges(const RangeSet& set) {
  if constexpr (std::is_same_v<Value, Uint128>) {
    return set.get_ipv6_ranges();
  } else {
    return set.get_ipv4_ranges();
  }
}

/// Tracks which sets contain an address that only ascends.
template <typename Value>
class SweepLine {
 public:
  explicit SweepLine(std::span<const RangeSet> sets) {
    for (std::uint32_t index = 0; index < sets.size(); ++index) {
      const auto& range = next_ranges_.emplace_back(get_ranges<Value>(sets[index]).begin());
      if (!range.is_at_end()) boundaries_.emplace(range->first, index);
    }
  }

  /// Moves to `address`, and returns the last address that has the same sets.
  Value advance_to(Value address) {
    while (!boundaries_.empty() && boundaries_.top().first <= address) {
      const std::uint32_t index = boundaries_.top().second;
      boundaries_.pop();
      auto& range = next_ranges_[index];
      const auto position = std::ranges::lower_bound(set_indexes_, index);
      if (position == set_indexes_.end() || *position != index) {
        set_indexes_.insert(position, index);
        if (range->last != ~Value{0}) boundaries_.emplace(range->last + 1, index);
      } else {
        set_indexes_.erase(position);
        if (!(++range).is_at_end()) boundaries_.emplace(range->first, index);
      }
    }
    return boundaries_.empty() ? ~Value{0} : boundaries_.top().first - 1;
  }

  [[nodiscard]] std::span<const std::uint32_t> get_set_indexes() const { return set_indexes_; }

 private:
  /// The next address that enters or leaves a set, and the index of that set.
  using Boundary = std::pair<Value, std::uint32_t>;

  std::vector<typename RangeList<Value>::Iterator> next_ranges_;
  std::priority_queue<Boundary, std::vector<Boundary>, std::greater<>> boundaries_;
  std::vector<std::uint32_t> set_indexes_;
};

}  // namespace

template <typename Value>
std::vector<LabelledRange<Value>> list_labelled_ranges(std::span<const RangeSet> sets,
                                                       const RangeSet& scope,
                                                       const LabelSelector& select_label) {
  SweepLine<Value> line(sets);
  std::vector<LabelledRange<Value>> ranges;
  for (const Range<Value>& window : get_ranges<Value>(scope)) {
    for (Value first = window.first;; first = ranges.back().last + 1) {
      const Value last = std::min(line.advance_to(first), window.last);
      const RangeLabel label = select_label(line.get_set_indexes());
      if (first == window.first || ranges.back().label != label)
        ranges.push_back({first, 0, label});
      ranges.back().last = last;
      if (last == window.last) break;
    }
  }
  return ranges;
}

template std::vector<LabelledRange<std::uint32_t>> list_labelled_ranges(std::span<const RangeSet>,
                                                                        const RangeSet&,
                                                                        const LabelSelector&);
template std::vector<LabelledRange<Uint128>> list_labelled_ranges(std::span<const RangeSet>,
                                                                  const RangeSet&,
                                                                  const LabelSelector&);

}  // namespace zanmere
