#pragma once

#include <string>

namespace zanmere {

/// Returns the value of the driver's argument `key`, which is empty if `device` has none.
[[nodiscard]] inline std::string find_argument(const std::string& device, const std::string& key) {
  const std::size_t key_offset = device.find(',' + key + '=');
  if (key_offset == std::string::npos) return {};
  const std::size_t offset = key_offset + key.size() + 2;
  return device.substr(offset, device.find(',', offset) - offset);
}

}  // namespace zanmere
