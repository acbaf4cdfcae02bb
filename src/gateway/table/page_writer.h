#pragma once

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>

#include "gateway/bpf/label_map.h"
#include "net/interval_map.h"

namespace zanmere::gateway {

/// Copies the revisions of an `IntervalMap` into a `bpf::LabelMap`. It writes only the pages that
/// differ from those of the previous call, so nothing else may change the map meanwhile.
template <typename Value, typename Map>
class PageWriter {
 public:
  /// Writes the directory of `generation`, which must follow the current one. It changes no page
  /// of the current generation. Returns false if some pages did not fit beside those.
  bool write_map(const IntervalMap<Value>& labels, std::uint64_t generation, Map& map) {
    const auto& current = map.directories[(generation - 1) % 2];
    std::vector<bool> is_used(Map::kPageCount);
    for (std::size_t index = 0; index < std::min<std::size_t>(current.size, Map::kPageCount);
         ++index)
      is_used[current.page_indexes[index] % Map::kPageCount] = true;
    std::size_t free_index = 1;
    const auto add_page = [&](std::size_t index) -> std::uint16_t {
      while (free_index < Map::kPageCount && is_used[free_index]) ++free_index;
      if (free_index == Map::kPageCount) return 0;
      write_page(labels.list_intervals(index), map, free_index);
      return free_index++;
    };

    auto& directory = map.directories[generation % 2];
    // The last entry stands for all further pages.
    const std::size_t count = std::min<std::size_t>(labels.get_page_count(), Map::kPageCount - 1);
    decltype(page_indexes_) page_indexes(count);
    for (std::size_t index = 0; index < count; ++index) {
      const void* identity = labels.get_page_identity(index);
      const auto known = page_indexes_.find(identity);
      const std::uint16_t page_index =
          known != page_indexes_.end() ? known->second : add_page(index);
      if (page_index != 0) page_indexes[identity] = page_index;
      directory.keys[index] = make_key(labels.get_last_value(index));
      directory.page_indexes[index] = page_index;
    }
    directory.size = std::bit_ceil(count);
    std::fill(directory.keys + count, directory.keys + directory.size, make_key(~Value{0}));
    std::fill(directory.page_indexes + count, directory.page_indexes + directory.size, 0);
    page_indexes_ = std::move(page_indexes);
    labels_ = labels;
    return page_indexes_.size() == count;
  }

 private:
  static typename Map::Key make_key(Value value) {
    if constexpr (sizeof(Value) > sizeof(std::uint64_t)) {
      return {static_cast<std::uint64_t>(value >> 64), static_cast<std::uint64_t>(value)};
    } else {
      return value;
    }
  }

  static void write_page(std::span<const typename IntervalMap<Value>::Interval> intervals, Map& map,
                         std::size_t page_index) {
    static_assert(IntervalMap<Value>::kPageCapacity <= Map::kLeafCount * Map::kLeafCapacity);
    auto& keys = map.leaf_keys[page_index];
    std::memset(keys, 0xff, sizeof keys);
    std::memset(map.leaves[page_index], 0xff, sizeof map.leaves[page_index]);
    for (std::size_t index = 0; index < intervals.size(); ++index) {
      const std::size_t leaf_index = index / Map::kLeafCapacity;
      const std::size_t offset = index % Map::kLeafCapacity;
      auto& leaf = map.leaves[page_index][leaf_index];
      keys[leaf_index] = make_key(intervals[index].last);
      if (offset < std::size(leaf.keys)) leaf.keys[offset] = keys[leaf_index];
      leaf.labels[offset] = intervals[index].label;
    }
  }

  /// Keeps the pages alive, so that no new page gets the identity of one of them.
  IntervalMap<Value> labels_;
  /// By page identity.
  boost::unordered_flat_map<const void*, std::uint16_t> page_indexes_;
};

}  // namespace zanmere::gateway
