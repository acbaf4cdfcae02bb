#pragma once

#include <span>
#include <vector>

namespace zanmere {

/// A list that is refilled for each batch of packets. Unlike a `std::vector`, it does not
/// initialize an item that the caller is about to overwrite. It allocates only for its longest
/// batch so far.
template <typename Item>
class BatchArray {
 public:
  BatchArray() = default;
  BatchArray(BatchArray&&) noexcept = default;

  [[nodiscard]] std::span<Item> get_items() noexcept { return {storage_.data(), end_}; }
  [[nodiscard]] bool empty() const noexcept { return end_ == storage_.data(); }
  [[nodiscard]] std::size_t size() const noexcept { return end_ - storage_.data(); }
  [[nodiscard]] Item& operator[](std::size_t index) noexcept { return storage_[index]; }
  [[nodiscard]] const Item& operator[](std::size_t index) const noexcept { return storage_[index]; }

  /// Both return the new item, whose value the caller must replace. The second must follow
  /// `reserve_items`. It calls nothing, so the caller's values can stay in registers.
  [[nodiscard]] Item& append_item() {
    if (end_ == std::to_address(storage_.end())) [[unlikely]]
      reserve_items(1);
    return append_reserved_item();
  }
  [[nodiscard]] Item& append_reserved_item() noexcept { return *end_++; }
  /// Makes space for `count` more items.
  [[gnu::noinline]] void reserve_items(std::size_t count) {
    const std::size_t previous_count = size();
    if (previous_count + count > storage_.size()) storage_.resize(2 * previous_count + count);
    truncate(previous_count);
  }
  /// Keeps the first `count` items.
  void truncate(std::size_t count) noexcept { end_ = storage_.data() + count; }
  void clear() noexcept { truncate(0); }

 private:
  std::vector<Item> storage_;
  Item* end_ = nullptr;
};

}  // namespace zanmere
