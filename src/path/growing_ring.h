#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>

namespace zanmere {

/// A queue that, unlike `std::deque`, allocates only when it reaches a new length.
template <typename Item>
class GrowingRing : public boost::circular_buffer<Item> {
 public:
  void append_item(const Item& item) { append_item() = item; }

  /// Returns a new default item.
  Item& append_item() {
    if (this->full()) [[unlikely]]
      this->set_capacity(std::max(2 * this->capacity(), kMinCapacity));
    // A temporary would pass through the stack, and wait for all earlier stores.
    static constexpr Item kDefaultItem{};
    this->push_back(kDefaultItem);
    return this->back();
  }

  void shrink_if_empty() {
    if (this->empty() && this->capacity() > kMaxIdleCapacity) this->set_capacity(kMinCapacity);
  }

 private:
  static constexpr std::size_t kMinCapacity = 4;
  static constexpr std::size_t kMaxIdleCapacity = 256;
};

}  // namespace zanmere
