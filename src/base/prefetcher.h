#pragma once

#include <algorithm>
#include <array>

#include "base/cache.h"

namespace zanmere {

/// The lines of a 1,500-byte buffer. The processor's own prefetcher loads the rest of a longer one.
constexpr std::size_t kMaxPrefetchLineCount = 24;

/// How far a cursor may pass the end of its list.
constexpr std::size_t kMaxUncheckedLineCount = 64;

/// The entries after the end of a list. A prefetch of an unmapped address would walk the page
/// table.
inline constexpr auto kPrefetchListEnd = [] {
  std::array<const void*, kMaxUncheckedLineCount> lines{};
  lines.fill("");
  return lines;
}();

/// A position in a `PrefetchList`. A loop works on a local copy, which stays in registers.
class PrefetchCursor {
 public:
  /// Starts to load the next cache line of the list, if there is one. `check_end` must follow after
  /// at most `kMaxUncheckedLineCount` calls.
  void prefetch_line() noexcept { __builtin_prefetch(*next_++); }
  void check_end() noexcept { next_ = std::min(next_, end_); }
  void prefetch_remaining_lines() noexcept {
    while (next_ < end_) prefetch_line();
  }

 private:
  template <std::size_t>
  friend class PrefetchList;

  const void* const* next_ = kPrefetchListEnd.data();
  const void* const* end_ = kPrefetchListEnd.data();
};

/// The cache lines of up to `kCapacity` buffers that a later stage will read.
///
/// A processor discards prefetches once about 100 are outstanding. The stages therefore prefetch
/// one line in each iteration of their loops, and not a whole buffer at once.
template <std::size_t kCapacity>
class PrefetchList {
 public:
  /// Replaces the list by the lines of `get_bytes(item)` for each of `items`. It omits the
  /// first line of each, which the port has read already.
  template <typename Items, typename Function>
  [[nodiscard]] PrefetchCursor assign_buffers(const Items& items,
                                              const Function& get_bytes) noexcept {
    const void** end = lines_.data();
    for (const auto& item : items) end = append_lines(get_bytes(item), end);
    std::ranges::copy(kPrefetchListEnd, end);
    PrefetchCursor cursor;
    cursor.next_ = lines_.data();
    cursor.end_ = end;
    return cursor;
  }

 private:
  /// Writes the maximum number of lines, because a branch on the size would be mispredicted.
  static const void** append_lines(ByteView bytes, const void** output) noexcept {
    using LinePair [[gnu::vector_size(2 * sizeof(std::uintptr_t))]] = std::uintptr_t;
    const auto begin = reinterpret_cast<std::uintptr_t>(bytes.data());
    LinePair lines{begin + kCacheLineSize, begin + 2 * kCacheLineSize};
#pragma GCC unroll 12
    for (std::size_t index = 0; index < kMaxPrefetchLineCount;
         index += 2, lines += 2 * kCacheLineSize)
      std::memcpy(output + index, &lines, sizeof lines);
    const std::size_t line_count = (begin % kCacheLineSize + bytes.size() - 1) / kCacheLineSize;
    return output + std::min(line_count, kMaxPrefetchLineCount);
  }

  std::array<const void*, kCapacity * kMaxPrefetchLineCount + kMaxUncheckedLineCount> lines_;
};

}  // namespace zanmere
