#include "gateway/nat_condition.h"

#include <algorithm>

namespace zanmere::gateway {
namespace {

using Interval = NatCondition::Interval;

bool implies_condition(const NatCondition& narrow, const NatCondition& broad) {
  if (broad.field.empty() || narrow.field != broad.field) return narrow.text == broad.text;
  return std::ranges::all_of(narrow.intervals, [&](const Interval& inner) {
    return std::ranges::any_of(broad.intervals, [&](const Interval& outer) {
      return outer.first <= inner.first && inner.last <= outer.last;
    });
  });
}

}  // namespace

Interval make_interval(std::string_view bytes) {
  Interval interval;
  for (std::size_t index = 0; index < sizeof(Uint128); ++index) {
    const bool is_given = index < bytes.size();
    const std::uint8_t byte = is_given ? static_cast<std::uint8_t>(bytes[index]) : 0;
    interval.first = interval.first << 8 | byte;
    interval.last = interval.last << 8 | (is_given ? byte : UINT8_MAX);
  }
  return interval;
}

bool implies_conditions(const std::vector<NatCondition>& narrow,
                        const std::vector<NatCondition>& broad) {
  return std::ranges::all_of(broad, [&](const NatCondition& condition) {
    if (condition.field == kFamilyField &&
        std::ranges::count(narrow, condition.field, &NatCondition::field) == 0)
      return true;
    return std::ranges::any_of(
        narrow, [&](const NatCondition& other) { return implies_condition(other, condition); });
  });
}

}  // namespace zanmere::gateway
