#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace zanmere {

/// An immutable B+ tree over sorted keys. A node is one cache line and has no pointers: its
/// children's positions follow from its own. `Key` is `std::int32_t` or `std::int64_t`, because
/// AVX2 compares only signed integers.
template <typename Key>
class SearchTree {
 public:
  /// `keys` may contain duplicates.
  explicit SearchTree(std::span<const Key> keys = {});

  /// Stores in `ranks[i]` the number of keys that are less than `values[i]`.
  void find_ranks(std::span<const Key> values, std::span<std::uint32_t> ranks) const noexcept;
  /// What `find_ranks` runs on a processor without AVX2.
  void find_ranks_portably(std::span<const Key> values,
                           std::span<std::uint32_t> ranks) const noexcept;

  /// Returns the key at `rank`, or the maximum of `Key` if `rank` equals the number of keys.
  [[nodiscard]] Key get_key(std::size_t rank) const noexcept {
    return levels_.back()[rank / kFanout].keys[rank % kFanout];
  }

  /// Returns the size of the nodes in bytes.
  [[nodiscard]] std::size_t get_memory_size() const noexcept;

 private:
  static constexpr std::size_t kNodeSize = 64;
  static constexpr std::size_t kFanout = kNodeSize / sizeof(Key);

  /// An inner node holds the greatest key of each child. The maximum of `Key` pads each level.
  struct alignas(kNodeSize) Node {
    std::array<Key, kFanout> keys;
  };

  /// From the root to the leaves.
  std::vector<std::vector<Node>> levels_;
};

}  // namespace zanmere
