#pragma once

#include <sys/mman.h>

#include <memory>

#include "platform/file_descriptor.h"

namespace zanmere::gateway {

/// Maps the only value of a BPF array, which needs no privilege. Throws `std::system_error`.
template <typename Value>
[[nodiscard]] std::shared_ptr<Value> map_value(int map_descriptor) {
  void* memory =
      mmap(nullptr, sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED, map_descriptor, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot map a BPF array");
  return {static_cast<Value*>(memory), [](Value* value) { munmap(value, sizeof(Value)); }};
}

}  // namespace zanmere::gateway
