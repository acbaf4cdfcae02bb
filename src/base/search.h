#pragma once

#include <algorithm>

namespace zanmere {

/// Returns a pointer to the first element whose `field` equals `value`, or null.
template <typename Container, typename Field, typename Value>
[[nodiscard]] auto* find_by(Container& container, Field field, const Value& value) {
  const auto match = std::ranges::find(container, value, field);
  return match == container.end() ? nullptr : &*match;
}

}  // namespace zanmere
