#include "net/range_set.h"

#include <algorithm>

namespace zanmere {
namespace {

template <typename Value>
using Ranges = std::vector<Range<Value>>;

/// Requires `range.first` to be at least that of the last element.
template <typename Value>
void append_range(Ranges<Value>& ranges, Range<Value> range) {
  if (!ranges.empty() && (range.first == 0 || range.first - 1 <= ranges.back().last)) {
    ranges.back().last = std::max(ranges.back().last, range.last);
  } else {
    ranges.push_back(range);
  }
}

template <typename Value>
Ranges<Value> normalize_ranges(Ranges<Value> ranges) {
  const auto has_no_gap = [](const Range<Value>& left, const Range<Value>& right) {
    return right.first == 0 || right.first - 1 <= left.last;
  };
  if (std::adjacent_find(ranges.begin(), ranges.end(), has_no_gap) != ranges.end()) {
    if (!std::is_sorted(ranges.begin(), ranges.end()))
      std::stable_sort(ranges.begin(), ranges.end());
    Ranges<Value> merged;
    for (const auto& range : ranges) append_range(merged, range);
    ranges = std::move(merged);
  }
  ranges.shrink_to_fit();
  return ranges;
}

template <typename Value>
Range<Value> get_range(const Prefix& prefix) {
  return {static_cast<Value>(prefix.address.value),
          static_cast<Value>(prefix.get_last_address().value)};
}

template <typename Value>
bool contains_range(const Ranges<Value>& ranges, Range<Value> range) {
  const auto match = std::partition_point(
      ranges.begin(), ranges.end(), [&](const auto& other) { return other.last < range.first; });
  return match != ranges.end() && match->first <= range.first && range.last <= match->last;
}

template <typename Value>
Ranges<Value> merge_ranges(const Ranges<Value>& left, const Ranges<Value>& right) {
  Ranges<Value> result(left.size() + right.size());
  std::merge(left.begin(), left.end(), right.begin(), right.end(), result.begin());
  return result;
}

template <typename Value>
Ranges<Value> intersect_ranges(const Ranges<Value>& left, const Ranges<Value>& right) {
  Ranges<Value> result;
  for (auto first = left.begin(), second = right.begin();
       first != left.end() && second != right.end();) {
    const Range<Value> overlap{std::max(first->first, second->first),
                               std::min(first->last, second->last)};
    if (overlap.first <= overlap.last) result.push_back(overlap);
    ++(first->last < second->last ? first : second);
  }
  return result;
}

template <typename Value>
Ranges<Value> subtract_ranges(const Ranges<Value>& left, const Ranges<Value>& right) {
  Ranges<Value> result;
  auto hole = right.begin();
  for (Range<Value> range : left) {
    while (hole != right.end() && hole->last < range.first) ++hole;
    bool is_consumed = false;
    for (; hole != right.end() && hole->first <= range.last; ++hole) {
      if (hole->first > range.first) result.push_back({range.first, hole->first - 1});
      is_consumed = hole->last >= range.last;
      if (is_consumed) break;
      range.first = hole->last + 1;
    }
    if (!is_consumed) result.push_back(range);
  }
  return result;
}

template <typename Value>
void append_prefixes(const Ranges<Value>& ranges, Family family, std::vector<Prefix>& prefixes) {
  for (Range<Value> range : ranges) {
    while (true) {
      Value host_mask = 0;
      unsigned length = get_bit_count(family);
      for (; length > 0; --length) {
        const Value wider_mask = host_mask << 1 | 1;
        if ((range.first & wider_mask) != 0 || (range.first | wider_mask) > range.last) break;
        host_mask = wider_mask;
      }
      prefixes.push_back(make_prefix({family, range.first}, length));
      if ((range.first | host_mask) == range.last) break;
      range.first = (range.first | host_mask) + 1;
    }
  }
}

/// Sweeps the sorted prefixes of one family with a stack of those that cover the current address.
template <typename Value>
std::vector<Ranges<Value>> resolve_family(std::span<const LabelledPrefix> prefixes, Family family,
                                          std::size_t label_count) {
  struct OpenPrefix {
    Value last;
    std::size_t label;
  };
  std::vector<Ranges<Value>> result(label_count);
  std::vector<OpenPrefix> stack;
  Value cursor = 0;
  const auto close_prefix = [&] {
    const OpenPrefix top = stack.back();
    append_range(result[top.label], {cursor, top.last});
    while (!stack.empty() && stack.back().last == top.last) stack.pop_back();
    cursor = top.last + 1;
  };
  for (const auto& [prefix, label] : prefixes) {
    if (prefix.address.family != family) continue;
    const auto range = get_range<Value>(prefix);
    while (!stack.empty() && stack.back().last < range.first) close_prefix();
    if (!stack.empty() && cursor < range.first) {
      append_range(result[stack.back().label], {cursor, range.first - 1});
    }
    cursor = range.first;
    stack.push_back({range.last, label});
  }
  while (!stack.empty()) close_prefix();
  return result;
}

}  // namespace

RangeSet::RangeSet(std::vector<Ipv4Range> ipv4, std::vector<Ipv6Range> ipv6)
    : ipv4_(normalize_ranges(std::move(ipv4))), ipv6_(normalize_ranges(std::move(ipv6))) {}

RangeSet::RangeSet(std::span<const Prefix> prefixes) {
  for (const Prefix& prefix : prefixes) {
    if (prefix.address.family == Family::kIpv4) {
      ipv4_.push_back(get_range<std::uint32_t>(prefix));
    } else {
      ipv6_.push_back(get_range<Uint128>(prefix));
    }
  }
  *this = RangeSet(std::move(ipv4_), std::move(ipv6_));
}

bool RangeSet::contains(const Address& address) const noexcept {
  return contains(Prefix{address, static_cast<std::uint8_t>(get_bit_count(address.family))});
}

bool RangeSet::contains(const Prefix& prefix) const noexcept {
  return prefix.address.family == Family::kIpv4
             ? contains_range(ipv4_, get_range<std::uint32_t>(prefix))
             : contains_range(ipv6_, get_range<Uint128>(prefix));
}

std::vector<Prefix> RangeSet::to_prefixes() const {
  std::vector<Prefix> prefixes;
  append_prefixes(ipv4_, Family::kIpv4, prefixes);
  append_prefixes(ipv6_, Family::kIpv6, prefixes);
  return prefixes;
}

RangeSet operator|(const RangeSet& left, const RangeSet& right) {
  return {merge_ranges(left.ipv4_, right.ipv4_), merge_ranges(left.ipv6_, right.ipv6_)};
}

RangeSet operator&(const RangeSet& left, const RangeSet& right) {
  return {intersect_ranges(left.ipv4_, right.ipv4_), intersect_ranges(left.ipv6_, right.ipv6_)};
}

RangeSet operator-(const RangeSet& left, const RangeSet& right) {
  return {subtract_ranges(left.ipv4_, right.ipv4_), subtract_ranges(left.ipv6_, right.ipv6_)};
}

RangeSet merge_sets(std::span<const RangeSet> sets) {
  std::vector<Ipv4Range> ipv4;
  std::vector<Ipv6Range> ipv6;
  for (const RangeSet& set : sets) {
    ipv4.insert(ipv4.end(), set.get_ipv4_ranges().begin(), set.get_ipv4_ranges().end());
    ipv6.insert(ipv6.end(), set.get_ipv6_ranges().begin(), set.get_ipv6_ranges().end());
  }
  return {std::move(ipv4), std::move(ipv6)};
}

std::vector<RangeSet> resolve_longest_match(std::span<const LabelledPrefix> prefixes,
                                            std::size_t label_count) {
  auto ipv4 = resolve_family<std::uint32_t>(prefixes, Family::kIpv4, label_count);
  auto ipv6 = resolve_family<Uint128>(prefixes, Family::kIpv6, label_count);
  std::vector<RangeSet> result;
  result.reserve(label_count);
  for (std::size_t label = 0; label < label_count; ++label) {
    result.emplace_back(std::move(ipv4[label]), std::move(ipv6[label]));
  }
  return result;
}

}  // namespace zanmere
