#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace zanmere {

/// Sorts the items of one batch into numbered first-in, first-out queues, by a counting sort. Empty
/// queues cost no time. It stops allocating once it has seen its largest batch.
template <typename Item>
class BatchQueues {
 public:
  void add_item(std::uint32_t queue_index, const Item& item) {
    if (queue_index >= counts_.size()) counts_.resize(queue_index + 1);
    if (counts_[queue_index]++ == 0) used_queue_indexes_.push_back(queue_index);
    entries_.emplace_back(item, queue_index);
  }

  /// Empties the queues into `consume(queue_index, items)`, by ascending index.
  template <typename Consumer>
  void consume_queues(const Consumer& consume) {
    std::ranges::sort(used_queue_indexes_);
    // Each count becomes the position of its queue's next item, and ends as the end of the queue.
    std::uint32_t position = 0;
    for (const std::uint32_t index : used_queue_indexes_) {
      position += std::exchange(counts_[index], position);
    }
    if (sorted_items_.size() < position) sorted_items_.resize(position);
    for (const auto& [item, index] : entries_) sorted_items_[counts_[index]++] = item;

    const Item* begin = sorted_items_.data();
    for (const std::uint32_t index : used_queue_indexes_) {
      const Item* end = sorted_items_.data() + std::exchange(counts_[index], 0);
      consume(index, std::span(std::exchange(begin, end), end));
    }
    used_queue_indexes_.clear();
    entries_.clear();
  }

 private:
  std::vector<std::pair<Item, std::uint32_t>> entries_;
  /// By queue index.
  std::vector<std::uint32_t> counts_;
  std::vector<std::uint32_t> used_queue_indexes_;
  std::vector<Item> sorted_items_;
};

}  // namespace zanmere
