#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "net/address.h"

namespace zanmere {

/// Closed interval of addresses of one family, in host byte order.
template <typename Value>
struct Range {
  Value first;
  Value last;

  auto operator<=>(const Range&) const = default;
};

using Ipv4Range = Range<std::uint32_t>;
using Ipv6Range = Range<Uint128>;

/// A set of addresses, stored per family as sorted ranges that neither overlap nor touch.
/// Set operations take linear time. The packet path uses its own lookup structure.
class RangeSet {
 public:
  RangeSet() = default;
  /// The arguments may be unsorted and may overlap. Requires `first <= last` in each range.
  RangeSet(std::vector<Ipv4Range> ipv4, std::vector<Ipv6Range> ipv6);
  explicit RangeSet(std::span<const Prefix> prefixes);
  explicit RangeSet(const Prefix& prefix) : RangeSet(std::span(&prefix, 1)) {}

  [[nodiscard]] const std::vector<Ipv4Range>& get_ipv4_ranges() const noexcept { return ipv4_; }
  [[nodiscard]] const std::vector<Ipv6Range>& get_ipv6_ranges() const noexcept { return ipv6_; }
  [[nodiscard]] std::size_t get_range_count() const noexcept { return ipv4_.size() + ipv6_.size(); }
  [[nodiscard]] bool empty() const noexcept { return get_range_count() == 0; }

  [[nodiscard]] bool contains(const Address& address) const noexcept;
  /// Returns whether every address of `prefix` is in the set.
  [[nodiscard]] bool contains(const Prefix& prefix) const noexcept;

  /// Returns the shortest sorted list of prefixes that covers exactly this set.
  [[nodiscard]] std::vector<Prefix> to_prefixes() const;

  bool operator==(const RangeSet&) const = default;
  friend RangeSet operator|(const RangeSet& left, const RangeSet& right);
  friend RangeSet operator&(const RangeSet& left, const RangeSet& right);
  friend RangeSet operator-(const RangeSet& left, const RangeSet& right);

 private:
  std::vector<Ipv4Range> ipv4_;
  std::vector<Ipv6Range> ipv6_;
};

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
