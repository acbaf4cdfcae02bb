#pragma once

#include <cstring>

#include "base/bytes.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

// Control of the processor's caches, for the packet path (journal/design/wire-tuning.md).

namespace zanmere {

constexpr std::size_t kCacheLineSize = 64;

/// Starts to load the cache line at `offset` bytes from `object`, which need not exist.
[[gnu::always_inline]] inline void prefetch_for_writing(const void* object,
                                                        std::ptrdiff_t offset) noexcept {
  __builtin_prefetch(
      reinterpret_cast<const void*>(reinterpret_cast<std::intptr_t>(object) + offset), /*rw=*/1);
}

/// Starts to load each cache line of `bytes`, for writing if `kIsWrite` is set.
template <bool kIsWrite = false>
void prefetch_bytes(ByteView bytes) noexcept {
  const auto begin = reinterpret_cast<std::uintptr_t>(bytes.data());
  for (std::uintptr_t line = begin & -kCacheLineSize; line < begin + bytes.size();
       line += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const void*>(line), kIsWrite, /*locality=*/2);
  }
  // GCC sees no effect in a function that only prefetches, and would remove each call of it.
  asm volatile("");
}

constexpr std::size_t kUncachedCopyUnit = 16;

/// Copies bytes that are unlikely to be read, and so should evict nothing from the caches. `output`
/// and the size must be multiples of `kUncachedCopyUnit`. Only this thread may read the copy, until
/// `publish_uncached_copies`.
inline void copy_without_caching(ByteView bytes, std::uint8_t* output) noexcept {
#ifdef __SSE2__
  for (std::size_t offset = 0; offset < bytes.size(); offset += kUncachedCopyUnit) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(output + offset),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(&bytes[offset])));
  }
#else
  std::memcpy(output, bytes.data(), bytes.size());
#endif
}

/// Orders this thread's uncached copies before its later stores.
inline void publish_uncached_copies() noexcept {
#ifdef __SSE2__
  _mm_sfence();
#endif
}

}  // namespace zanmere
