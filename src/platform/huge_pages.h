#pragma once

#include <linux/mman.h>
#include <sys/mman.h>

#include <cstddef>
#include <cstdint>

namespace zanmere {

constexpr std::size_t kHugePageSize = std::size_t{2} << 20;

/// Asks the kernel to move memory that is in use to transparent huge pages, from the start of the
/// one that contains `address`. The memory stays as it is if the kernel cannot do so.
inline void request_huge_pages(const void* address, std::size_t size) noexcept {
  const auto begin = reinterpret_cast<std::uintptr_t>(address);
  // One call would stop at the first page that is not in use.
  for (std::uintptr_t page = begin & -kHugePageSize; page < begin + size; page += kHugePageSize) {
    madvise(reinterpret_cast<void*>(page), kHugePageSize, MADV_COLLAPSE);
  }
}

}  // namespace zanmere
