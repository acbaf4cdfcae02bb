#include "net/range_set.h"

#include <algorithm>

namespace zanmere {
namespace {

template <typename Value>
using Ranges = std::vector<Range<Value>>;

/// Requires `range.first` to be at least that of the last element.
template <typename Value>
void append_range(Ranges<Value>& ranges, Range<Value> range) {
  if (!ranges.empty() && !is_separated(ranges.back(), range)) {
    ranges.back().last = std::max(ranges.back().last, range.last);
  } else {
    ranges.push_back(range);
  }
}

template <typename Value>
RangeList<Value> normalize_ranges(Ranges<Value> ranges) {
  if (!std::is_sorted(ranges.begin(), ranges.end())) std::stable_sort(ranges.begin(), ranges.end());
  Ranges<Value> merged;
  for (const auto& range : ranges) append_range(merged, range);
  return RangeList<Value>(merged);
}

template <typename Value>
Range<Value> get_range(const Prefix& prefix) {
  return {static_cast<Value>(prefix.address.value),
          static_cast<Value>(prefix.get_last_address().value)};
}

RangeSet convert_prefixes(const auto& prefixes) {
  Ranges<std::uint32_t> ipv4;
  Ranges<Uint128> ipv6;
  for (const Prefix& prefix : prefixes) {
    if (prefix.address.family == Family::kIpv4) {
      ipv4.push_back(get_range<std::uint32_t>(prefix));
    } else {
      ipv6.push_back(get_range<Uint128>(prefix));
    }
  }
  return {std::move(ipv4), std::move(ipv6)};
}

/// Returns the first range that ends at or above `address`, or null.
template <typename Value>
const Range<Value>* find_next_range(const RangeList<Value>& ranges, Value address) {
  auto match = ranges.begin();
  match.skip_while([&](const Range<Value>& range) { return range.last < address; });
  return match.is_at_end() ? nullptr : &*match;
}

template <typename Value>
bool contains_range(const RangeList<Value>& ranges, Range<Value> range) {
  const Range<Value>* match = find_next_range(ranges, range.first);
  return match != nullptr && match->first <= range.first && range.last <= match->last;
}

template <typename Value>
RangeList<Value> merge_ranges(const RangeList<Value>& left, const RangeList<Value>& right) {
  if (left.size() < right.size()) return merge_ranges(right, left);
  if (right.empty()) return left;
  typename RangeList<Value>::Builder result;
  auto next = left.begin();
  for (auto added = right.begin(); !added.is_at_end();) {
    Range<Value> merged = *added;
    result.append_while(next, [&](const auto& range) { return is_separated(range, merged); });
    const auto absorb_range = [&](auto& source) {
      if (source.is_at_end() || is_separated(merged, *source)) return false;
      merged = {std::min(merged.first, source->first), std::max(merged.last, source->last)};
      ++source;
      return true;
    };
    while (absorb_range(added) || absorb_range(next)) {
    }
    result.append_element(merged);
  }
  return result.finish_list(next);
}

template <typename Value>
RangeList<Value> intersect_ranges(const RangeList<Value>& left, const RangeList<Value>& right) {
  if (left.size() < right.size()) return intersect_ranges(right, left);
  if (right.empty()) return {};
  // A state has thousands of single ranges during a burst of changes. These cases build no list.
  if (right.size() == 1) {
    const Range<Value> window = *right.begin();
    const Range<Value>* match = find_next_range(left, window.first);
    if (match == nullptr || match->first > window.last) return {};
    if (match->first <= window.first && window.last <= match->last) return right;
  }
  typename RangeList<Value>::Builder result;
  auto next = left.begin();
  for (const Range<Value>& window : right) {
    next.skip_while([&](const Range<Value>& range) { return range.last < window.first; });
    for (;; ++next) {
      result.append_while(next, [&](const Range<Value>& range) {
        return window.first <= range.first && range.last <= window.last;
      });
      if (next.is_at_end() || next->first > window.last) break;
      result.append_element(
          {std::max(next->first, window.first), std::min(next->last, window.last)});
      if (next->last > window.last) break;
    }
  }
  return result.finish_list();
}

template <typename Value>
RangeList<Value> complement_ranges(const RangeList<Value>& ranges) {
  typename RangeList<Value>::Builder gaps;
  Value first = 0;
  for (const Range<Value>& range : ranges) {
    if (range.first > first) gaps.append_element({first, range.first - 1});
    first = range.last + 1;
  }
  if (ranges.empty() || first != 0) gaps.append_element({first, ~Value{0}});
  return gaps.finish_list();
}

template <typename Value>
RangeList<Value> subtract_ranges(const RangeList<Value>& left, const RangeList<Value>& right) {
  const RangeList<Value> holes = intersect_ranges(left, right);
  return holes.empty() ? left : intersect_ranges(left, complement_ranges(holes));
}

/// Consumes the prefixes of `family` from `next`, and appends those that overlap `ranges`.
template <typename Value>
void append_overlapping(const RangeList<Value>& ranges, Family family, PrefixList::Iterator& next,
                        PrefixList::Builder& result) {
  while (!next.is_at_end() && next->address.family == family) {
    const auto [first, last] = get_range<Value>(*next);
    const Range<Value>* range = find_next_range(ranges, first);
    if (range == nullptr) break;
    if (range->first <= last) {
      result.append_element(*next++);
      continue;
    }
    // The next candidate is the shortest prefix of `range->first` that starts above `first`.
    Address candidate{family, range->first};
    while ((candidate.value & (candidate.value - 1)) > first)
      candidate.value &= candidate.value - 1;
    next.skip_while([&](const Prefix& prefix) { return prefix.address < candidate; });
  }
  next.skip_while([&](const Prefix& prefix) { return prefix.address.family == family; });
}

template <typename Value>
void append_prefixes(const RangeList<Value>& ranges, Family family, std::vector<Prefix>& prefixes) {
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

RangeSet::RangeSet(std::span<const Prefix> prefixes) : RangeSet(convert_prefixes(prefixes)) {}

RangeSet::RangeSet(const PrefixList& prefixes) : RangeSet(convert_prefixes(prefixes)) {}

bool RangeSet::contains(const Address& address) const noexcept {
  return contains(Prefix{address, static_cast<std::uint8_t>(get_bit_count(address.family))});
}

bool RangeSet::contains(const Prefix& prefix) const noexcept {
  return prefix.address.family == Family::kIpv4
             ? contains_range(ipv4_, get_range<std::uint32_t>(prefix))
             : contains_range(ipv6_, get_range<Uint128>(prefix));
}

PrefixList RangeSet::select_overlapping(const PrefixList& prefixes) const {
  PrefixList::Builder result;
  auto next = prefixes.begin();
  append_overlapping(ipv4_, Family::kIpv4, next, result);
  append_overlapping(ipv6_, Family::kIpv6, next, result);
  return result.finish_list();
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

std::string describe_ranges(const RangeSet& ranges, std::size_t max_count) {
  const std::vector<Prefix> prefixes = ranges.to_prefixes();
  if (prefixes.empty()) return "no address";
  std::string text = to_string(prefixes.front());
  for (std::size_t index = 1; index < prefixes.size(); ++index) {
    if (index == max_count)
      return text + " (+" + std::to_string(prefixes.size() - index) + " more)";
    text += ", " + to_string(prefixes[index]);
  }
  return text;
}

RangeSetDelta compute_delta(const RangeSet& base, const RangeSet& target) {
  const auto select_distinct_ranges = [](const RangeSet& set, const RangeSet& other) {
    return RangeSet(set.get_ipv4_ranges().subtract_elements(other.get_ipv4_ranges()),
                    set.get_ipv6_ranges().subtract_elements(other.get_ipv6_ranges()));
  };
  const RangeSet old_ranges = select_distinct_ranges(base, target);
  const RangeSet new_ranges = select_distinct_ranges(target, base);
  return {new_ranges - old_ranges, old_ranges - new_ranges};
}

RangeSet apply_delta(const RangeSet& base, const RangeSetDelta& delta) {
  return (base - delta.removed) | delta.added;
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
