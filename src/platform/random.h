#pragma once

#include <unistd.h>

#include <type_traits>

#include "base/error.h"

namespace zanmere {

/// Returns a value from the kernel's cryptographic random number generator. Thread-safe.
template <typename Value>
[[nodiscard]] Value generate_random() noexcept {
  static_assert(std::is_trivially_copyable_v<Value> && sizeof(Value) <= 256);
  Value value{};
  check_invariant(getentropy(&value, sizeof value) == 0, "getentropy succeeds");
  return value;
}

}  // namespace zanmere
