#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "net/chunked_list.h"

namespace zanmere {

/// Closed interval of addresses of one family, in host byte order.
template <typename Value>
struct Range {
  Value first;
  Value last;

  auto operator<=>(const Range&) const = default;
};

template <typename Value>
[[nodiscard]] constexpr unsigned compute_boundary_height(const Range<Value>& range) noexcept {
  return compute_boundary_height(range.first);
}

/// Returns whether at least one address lies above `lower` and below `upper`.
template <typename Value>
[[nodiscard]] constexpr bool is_separated(const Range<Value>& lower, const Range<Value>& upper) {
  return upper.first != 0 && lower.last < upper.first - 1;
}

template <typename Value>
using RangeList = ChunkedList<Range<Value>>;

using Ipv4Range = Range<std::uint32_t>;
using Ipv6Range = Range<Uint128>;
using AnyList = std::variant<ChunkedList<Ipv4Range>, ChunkedList<Ipv6Range>, PrefixList>;

/// A set of addresses, stored per family as sorted ranges that neither overlap nor touch.
/// A set operation takes time for each range of the smaller operand, and searches in the larger.
/// The packet path uses its own lookup structure.
class RangeSet {
 public:
  RangeSet() = default;
  /// The arguments may be unsorted and may overlap. Requires `first <= last` in each range.
  RangeSet(std::vector<Ipv4Range> ipv4, std::vector<Ipv6Range> ipv6);
  /// Requires `is_separated` for consecutive ranges.
  RangeSet(ChunkedList<Ipv4Range> ipv4, ChunkedList<Ipv6Range> ipv6)
      : ipv4_(std::move(ipv4)), ipv6_(std::move(ipv6)) {}
  explicit RangeSet(std::span<const Prefix> prefixes);
  explicit RangeSet(const PrefixList& prefixes);
  explicit RangeSet(const Prefix& prefix) : RangeSet(std::span(&prefix, 1)) {}

  [[nodiscard]] const ChunkedList<Ipv4Range>& get_ipv4_ranges() const noexcept { return ipv4_; }
  [[nodiscard]] const ChunkedList<Ipv6Range>& get_ipv6_ranges() const noexcept { return ipv6_; }
  [[nodiscard]] std::size_t get_range_count() const noexcept { return ipv4_.size() + ipv6_.size(); }
  [[nodiscard]] bool empty() const noexcept { return get_range_count() == 0; }

  [[nodiscard]] bool contains(const Address& address) const noexcept;
  /// Returns whether every address of `prefix` is in the set.
  [[nodiscard]] bool contains(const Prefix& prefix) const noexcept;
  [[nodiscard]] bool overlaps(const RangeSet& other) const { return !(*this & other).empty(); }
  /// Returns those `prefixes` that have an address in the set.
  [[nodiscard]] PrefixList select_overlapping(const PrefixList& prefixes) const;

  /// Returns the shortest sorted list of prefixes that covers exactly this set.
  [[nodiscard]] std::vector<Prefix> to_prefixes() const;

  bool operator==(const RangeSet&) const = default;
  friend RangeSet operator|(const RangeSet& left, const RangeSet& right);
  friend RangeSet operator&(const RangeSet& left, const RangeSet& right);
  friend RangeSet operator-(const RangeSet& left, const RangeSet& right);

 private:
  ChunkedList<Ipv4Range> ipv4_;
  ChunkedList<Ipv6Range> ipv6_;
};

/// Returns the first `max_count` prefixes of `ranges` and the number of others, for messages.
[[nodiscard]] std::string describe_ranges(const RangeSet& ranges, std::size_t max_count = 1);

struct RangeSetDelta {
  RangeSet added;
  RangeSet removed;

  bool operator==(const RangeSetDelta&) const = default;
};

/// Does not read the nodes that the two sets share.
[[nodiscard]] RangeSetDelta compute_delta(const RangeSet& base, const RangeSet& target);
[[nodiscard]] RangeSet apply_delta(const RangeSet& base, const RangeSetDelta& delta);

/// Returns the union of `sets` in O(n log n) for n ranges in total.
[[nodiscard]] RangeSet merge_sets(std::span<const RangeSet> sets);

struct LabelledPrefix {
  Prefix prefix;
  std::size_t label;
};

/// Returns, for each label below `label_count`, the addresses whose longest match has that label.
/// Requires `prefixes` to be sorted by prefix and distinct.
[[nodiscard]] std::vector<RangeSet> resolve_longest_match(std::span<const LabelledPrefix> prefixes,
                                                          std::size_t label_count);

}  // namespace zanmere
