#pragma once

#include <algorithm>
#include <functional>
#include <vector>

namespace zanmere {

/// Returns a pointer to the first element whose `field` equals `value`, or null.
template <typename Container, typename Field, typename Value>
[[nodiscard]] auto* find_by(Container& container, Field field, const Value& value) {
  const auto match = std::ranges::find(container, value, field);
  return match == container.end() ? nullptr : &*match;
}

/// Returns a copy of the value of `key`, or `default_value` if `map` lacks the key.
template <typename Map>
[[nodiscard]] auto get_or_default(const Map& map, const typename Map::key_type& key,
                                  typename Map::mapped_type default_value = {}) {
  const auto entry = map.find(key);
  return entry == map.end() ? default_value : entry->second;
}

/// Returns the results of `convert` for `elements`, in their order.
template <typename Container, typename Function>
[[nodiscard]] auto transform_elements(Container&& elements, Function convert) {
  std::vector<std::decay_t<std::invoke_result_t<Function, decltype(*elements.begin())>>> results;
  results.reserve(elements.size());
  for (auto& element : elements) results.push_back(std::invoke(convert, element));
  return results;
}

/// Appends `element`, and drops the first one if there are then more than `limit`.
template <typename Container>
void append_bounded(Container& elements, typename Container::value_type element,
                    std::size_t limit) {
  elements.push_back(std::move(element));
  if (elements.size() > limit) elements.erase(elements.begin());
}

}  // namespace zanmere
