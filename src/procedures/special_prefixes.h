#pragma once

#include <span>
#include <string_view>

#include "net/address.h"

namespace zanmere {

/// A special-purpose range that no one network owns. Private, shared, benchmarking and
/// documentation ranges are not among them, because a federation can assign those itself.
struct SpecialRange {
  Prefix prefix;
  std::string_view purpose;
  /// Many networks send from it at once, so a member that lists it may be one of them.
  bool is_anycast = false;
  /// A longer prefix inside the range can have one owner.
  unsigned max_length = 128;
};

/// The ranges are disjoint.
[[nodiscard]] std::span<const SpecialRange> list_special_ranges();

/// Returns the range that makes `prefix` special, or null.
[[nodiscard]] const SpecialRange* find_special_range(const Prefix& prefix);

}  // namespace zanmere
