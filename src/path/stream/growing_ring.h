#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory>

#include "base/cache.h"

namespace zanmere {

/// A queue that, unlike `std::deque`, allocates only when it reaches a new length. The position of
/// an item is the number of items that were appended before it.
template <typename Item>
class GrowingRing {
 public:
  [[nodiscard]] bool empty() const noexcept { return begin_ == end_; }
  [[nodiscard]] std::size_t size() const noexcept { return end_ - begin_; }
  [[nodiscard]] std::uint64_t get_begin_position() const noexcept { return begin_; }
  [[nodiscard]] std::uint64_t get_end_position() const noexcept { return end_; }

  [[nodiscard]] Item& get_item(std::uint64_t position) const noexcept {
    return items_[position & (capacity_ - 1)];
  }
  [[nodiscard]] Item& operator[](std::size_t index) const noexcept {
    return get_item(begin_ + index);
  }
  [[nodiscard]] Item& front() const noexcept { return get_item(begin_); }
  [[nodiscard]] Item& back() const noexcept { return get_item(end_ - 1); }

  void append_item(const Item& item) { append_item() = item; }
  /// Both return the new item, whose value the caller must replace. The second must follow
  /// `reserve_items`.
  Item& append_item() {
    reserve_items();
    return append_reserved_item();
  }
  Item& append_reserved_item() noexcept {
    Item& item = get_item(end_++);
    // A long ring does not stay in the caches.
    prefetch_for_writing(&item, 2 * kCacheLineSize);
    return item;
  }
  /// For a pass over the items from `position` to `end`, which are no longer in the caches. The
  /// first starts to load the first items, and the second belongs in each iteration.
  void start_prefetch(std::uint64_t position, std::uint64_t end) const noexcept {
    constexpr std::size_t kStride = std::max<std::size_t>(kCacheLineSize / sizeof(Item), 1);
    for (end = std::min(end, position + kPrefetchDistance); position < end; position += kStride)
      prefetch_for_writing(&get_item(position), 0);
    asm volatile("");
  }
  [[gnu::always_inline]] void continue_prefetch(std::uint64_t position,
                                                std::uint64_t end) const noexcept {
    prefetch_for_writing(&get_item(std::min(position + kPrefetchDistance, end - 1)), 0);
  }
  /// Returns how many more items fit, which is at least 1.
  std::size_t reserve_items() {
    if (size() == capacity_) [[unlikely]]
      fit_capacity();
    return capacity_ - size();
  }
  void pop_front() noexcept { ++begin_; }
  void pop_until(std::uint64_t position) noexcept { begin_ = position; }

  void shrink_if_sparse() {
    if (capacity_ > std::max(16 * size(), kMaxIdleCapacity)) fit_capacity();
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 96;
  static constexpr std::size_t kMinCapacity = 4;
  static constexpr std::size_t kMaxIdleCapacity = 256;

  [[gnu::noinline]] void fit_capacity() {
    const std::size_t capacity = std::bit_ceil(std::max(2 * size(), kMinCapacity));
    auto items = std::make_unique<Item[]>(capacity);
    for (std::uint64_t position = begin_; position < end_; ++position)
      items[position & (capacity - 1)] = get_item(position);
    items_ = std::move(items);
    capacity_ = capacity;
  }

  std::unique_ptr<Item[]> items_;
  std::size_t capacity_ = 0;
  std::uint64_t begin_ = 0;
  std::uint64_t end_ = 0;
};

}  // namespace zanmere
