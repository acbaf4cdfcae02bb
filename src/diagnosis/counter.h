#pragma once

#include <atomic>
#include <cstdint>

#include "base/cache.h"

namespace zanmere {

/// A statistic that one thread writes and any thread reads. Adding needs no locked instruction.
class Counter {
 public:
  void add(std::uint64_t amount) noexcept {
    value_.store(get_value() + amount, std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t get_value() const noexcept {
    return value_.load(std::memory_order_relaxed);
  }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

}  // namespace zanmere
