#pragma once

#include <string>
#include <vector>

#include "net/address.h"

namespace zanmere::gateway {

/// One test of a NAT rule, in a form that shows whether another rule's is broader.
struct NatCondition {
  /// Both bounds are inclusive. The first bit of a field is the highest bit of a bound, so a test
  /// of the field's leading bytes is an interval too.
  struct Interval {
    Uint128 first = 0;
    Uint128 last = 0;
  };

  /// Equal for equal tests.
  std::string text;
  /// Identifies the tested field, or is empty if the test is not examined.
  std::string field;
  /// The values of that field that pass.
  std::vector<Interval> intervals;
};

inline constexpr const char* kFamilyField = "family";

/// Returns the values that start with `bytes`, of which at most 16 count.
[[nodiscard]] NatCondition::Interval make_interval(std::string_view bytes);

/// Returns whether a packet that passes all of `narrow` is known to pass all of `broad`. The family
/// counts only if both test it, because a translation's address can imply it.
[[nodiscard]] bool implies_conditions(const std::vector<NatCondition>& narrow,
                                      const std::vector<NatCondition>& broad);

}  // namespace zanmere::gateway
