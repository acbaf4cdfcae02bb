#pragma once

// Lookup structures that range_table_benchmark.cpp compares with `RangeTable`.

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>

#include "net/interval_list.h"

namespace zanmere {

constexpr std::size_t kChunkSize = 64;

template <typename Value>
struct BinarySearch {
  explicit BinarySearch(IntervalList<Value> list) : intervals(std::move(list)) {}
  void find_labels(std::span<const Value> values, RangeLabel* labels) const {
    for (const Value value : values) {
      const auto next = std::ranges::upper_bound(intervals.starts, value);
      *labels++ = intervals.labels[next - intervals.starts.begin() - 1];
    }
  }
  std::size_t get_memory_size() const {
    return intervals.starts.size() * (sizeof(Value) + sizeof(RangeLabel));
  }

  IntervalList<Value> intervals;
};

/// Branch-free binary searches that advance together.
template <typename Value>
struct LockstepSearch : BinarySearch<Value> {
  using BinarySearch<Value>::BinarySearch;
  void find_labels(std::span<const Value> values, RangeLabel* labels) const {
    const Value* starts = this->intervals.starts.data();
    std::array<std::uint32_t, kChunkSize> indices{};
    for (std::uint32_t size = this->intervals.starts.size(); size > 1; size -= size / 2) {
      for (std::size_t lane = 0; lane < values.size(); ++lane) {
        const std::uint32_t middle = indices[lane] + size / 2;
        indices[lane] = middle - (values[lane] < starts[middle]) * (size / 2);
      }
    }
    for (std::size_t lane = 0; lane < values.size(); ++lane)
      labels[lane] = this->intervals.labels[indices[lane]];
  }
};

/// A static B+ tree with one cache line per node, searched level by level.
template <typename Value>
struct StaticTree {
  static constexpr std::size_t kFanout = 64 / sizeof(Value);
  static constexpr Value kBias = sizeof(Value) == 4 ? 1U << 31 : 0;
  struct alignas(64) Node {
    std::array<Value, kFanout> lasts;
  };

  explicit StaticTree(IntervalList<Value> list) : leaf_labels(std::move(list.labels)) {
    const std::size_t count = list.starts.size();
    for (std::size_t stride = 1; stride < count; stride *= kFanout) {
      auto& level = *levels.emplace(levels.begin(), (count - 1) / (stride * kFanout) + 1);
      std::size_t next = stride;
      for (Node& node : level) {
        for (Value& last : node.lasts) {
          last = ((next < count ? list.starts[next] : 0) - 1) ^ kBias;
          next += stride;
        }
      }
    }
  }
  static unsigned find_child(const Node& node, Value value) {
    if constexpr (sizeof(Value) == 4) {
      const auto compare = [&](int index) {
        return _mm_cmpgt_epi32(_mm_set1_epi32(value ^ kBias),
                               reinterpret_cast<const __m128i*>(&node)[index]);
      };
      return std::countr_one<unsigned>(_mm_movemask_epi8(_mm_packs_epi16(
          _mm_packs_epi32(compare(0), compare(1)), _mm_packs_epi32(compare(2), compare(3)))));
    } else {
      return (node.lasts[0] < value) + (node.lasts[1] < value) + (node.lasts[2] < value);
    }
  }
  void find_labels(std::span<const Value> values, RangeLabel* labels) const {
    std::array<std::uint32_t, kChunkSize> indices{};
    for (const auto& level : levels) {
      for (std::size_t lane = 0; lane < values.size(); ++lane) {
        indices[lane] = indices[lane] * kFanout + find_child(level[indices[lane]], values[lane]);
      }
    }
    for (std::size_t lane = 0; lane < values.size(); ++lane)
      labels[lane] = leaf_labels[indices[lane]];
  }
  std::size_t get_memory_size() const {
    std::size_t size = leaf_labels.size() * sizeof(RangeLabel);
    for (const auto& level : levels) size += level.size() * sizeof(Node);
    return size;
  }

  std::vector<std::vector<Node>> levels;
  std::vector<RangeLabel> leaf_labels;
};

/// One entry per IPv4 /24, as in DIR-24-8. A divided /24 and IPv6 use the tree.
struct DirectTable : StaticTree<std::uint32_t> {
  static constexpr RangeLabel kDivided = 0xffff;
  explicit DirectTable(const IntervalList<std::uint32_t>& list)
      : StaticTree(list), entries(1 << 24) {
    for (std::size_t index = 0; index < list.starts.size(); ++index) {
      const auto end = index + 1 < list.starts.size()
                           ? entries.begin() + (list.starts[index + 1] >> 8)
                           : entries.end();
      std::fill(entries.begin() + (list.starts[index] >> 8), end, list.labels[index]);
    }
    for (const std::uint32_t start : list.starts) {
      if (start % 256 != 0) entries[start >> 8] = kDivided;
    }
  }
  void find_labels(std::span<const std::uint32_t> values, RangeLabel* labels) const {
    for (const std::uint32_t value : values) {
      *labels = entries[value >> 8];
      if (*labels == kDivided) StaticTree::find_labels({&value, 1}, labels);
      ++labels;
    }
  }
  std::size_t get_memory_size() const {
    return StaticTree::get_memory_size() + entries.size() * sizeof(RangeLabel);
  }

  std::vector<RangeLabel> entries;
};

/// Gives two single-family structures the interface of `RangeTable`, for up to `kChunkSize`
/// addresses.
template <typename Ipv4Table, typename Ipv6Table>
struct DualTable {
  explicit DualTable(std::span<const RangeLayer> layers)
      : ipv4(flatten_layers<std::uint32_t>(layers)), ipv6(flatten_layers<Uint128>(layers)) {}
  void find_labels(std::span<const Address> addresses, std::span<RangeLabel> labels) const {
    std::array<std::uint32_t, kChunkSize> ipv4_values;
    std::array<Uint128, kChunkSize> ipv6_values;
    std::array<std::uint8_t, kChunkSize> ipv4_positions, ipv6_positions;
    std::size_t ipv4_count = 0;
    std::size_t ipv6_count = 0;
    for (const Address& address : addresses) {
      ipv4_values[ipv4_count] = ipv6_values[ipv6_count] = address.value;
      ipv4_positions[ipv4_count] = ipv6_positions[ipv6_count] = ipv4_count + ipv6_count;
      ipv4_count += 1 - static_cast<int>(address.family);
      ipv6_count += static_cast<int>(address.family);
    }
    std::array<RangeLabel, kChunkSize> results;
    ipv4.find_labels({ipv4_values.data(), ipv4_count}, results.data());
    for (std::size_t lane = 0; lane < ipv4_count; ++lane)
      labels[ipv4_positions[lane]] = results[lane];
    ipv6.find_labels({ipv6_values.data(), ipv6_count}, results.data());
    for (std::size_t lane = 0; lane < ipv6_count; ++lane)
      labels[ipv6_positions[lane]] = results[lane];
  }
  std::size_t get_memory_size() const { return ipv4.get_memory_size() + ipv6.get_memory_size(); }

  Ipv4Table ipv4;
  Ipv6Table ipv6;
};

}  // namespace zanmere
