#pragma once

#include <algorithm>

namespace zanmere {

/// Returns a pointer to the first element whose `field` equals `value`, or null.
template <typename Container, typename Field, typename Value>
[[nodiscard]] auto* find_by(Container& container, Field field, const Value& value) {
  const auto match = std::ranges::find(container, value, field);
  return match == container.end() ? nullptr : &*match;
}

/// Appends `element`, and drops the first one if there are then more than `limit`.
template <typename Container>
void append_bounded(Container& elements, typename Container::value_type element,
                    std::size_t limit) {
  elements.push_back(std::move(element));
  if (elements.size() > limit) elements.erase(elements.begin());
}

}  // namespace zanmere
