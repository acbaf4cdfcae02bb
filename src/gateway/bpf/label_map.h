#pragma once

#include <linux/types.h>

// The kernel's copy of an `IntervalMap`. It has the same pages, so a change rewrites only the pages
// that the router has replaced. This header compiles for the host and for the BPF target.

namespace zanmere::bpf {

/// Hides the range of `value` from the compiler, which would otherwise remove a mask that the
/// verifier needs, or turn arithmetic into a branch.
[[gnu::always_inline]] inline __u64 hide_value(__u64 value) {
  asm("" : "+r"(value));
  return value;
}

struct WideKey {
  __u64 high_bits;
  __u64 low_bits;
};

// These return 1 if `left` is less than `right`, and else 0. A branch would be unpredictable, and
// would double the verifier's states at each step of a search.

[[gnu::always_inline]] inline __u64 is_less(__u32 left, __u32 right) {
  return hide_value(__u64{left} - right) >> 63;
}
[[gnu::always_inline]] inline __u64 is_less(__u64 left, __u64 right) {
  return hide_value((~left & right) | (~(left ^ right) & (left - right))) >> 63;
}
[[gnu::always_inline]] inline __u64 is_less(const WideKey& left, const WideKey& right) {
  return is_less(left.high_bits, right.high_bits) |
         ((is_less(right.high_bits, left.high_bits) ^ 1) & is_less(left.low_bits, right.low_bits));
}

/// Returns the index of the first of the sorted `keys` that is not less than `key`, or else the
/// last index. `size` is the number of keys in use, which is a power of 2.
template <typename Key, __u32 Count>
[[gnu::always_inline]] inline __u64 search_keys(const Key (&keys)[Count], const Key& key,
                                                __u64 size = Count) {
  static_assert((Count & (Count - 1)) == 0);
  __u64 index = 0;
#pragma GCC unroll 16
  for (__u64 step = Count / 2; step > 0; step /= 2) {
    if (step >= size) continue;
    index += step * is_less(keys[(hide_value(index) & (Count - 2 * step)) + step - 1], key);
  }
  return hide_value(index) & (Count - 1);
}

/// The label of the addresses whose page is not in the table.
constexpr __u16 kUnknownLabel = 0xfffe;
/// The label of an IPv6 /64 whose addresses differ in their labels.
constexpr __u16 kDividedLabel = 0xffff;

/// Each key is the last one of its interval, leaf or page. Unused keys have all bits set.
template <typename KeyType, __u32 PageCount>
struct LabelMap {
  using Key = KeyType;
  static constexpr __u32 kPageCount = PageCount;
  static constexpr __u32 kLeafCount = sizeof(Key) == 4 ? 32 : 16;
  static constexpr __u32 kLeafCapacity = (64 + sizeof(Key)) / (sizeof(Key) + sizeof(__u16));

  /// One cache line. The key of its last interval is in `leaf_keys`.
  struct alignas(64) Leaf {
    Key keys[kLeafCapacity - 1];
    __u16 labels[kLeafCapacity];
  };
  struct Directory {
    /// A power of 2, or 0 before the first use.
    __u64 size;
    Key keys[PageCount];
    /// Index 0 stands for a page that did not fit.
    __u16 page_indexes[PageCount];
  };

  /// By the lowest bit of the table's generation.
  Directory directories[2];
  /// By page. The keys are apart from the leaves, so that they need few entries of the TLB.
  alignas(128) Key leaf_keys[PageCount][kLeafCount];
  Leaf leaves[PageCount][kLeafCount];

  [[gnu::always_inline]] __u16 find_label(__u64 generation, const Key& key) const {
    const Directory& directory = directories[generation & 1];
    const __u64 page_index =
        hide_value(directory.page_indexes[search_keys(directory.keys, key, directory.size)]) %
        PageCount;
    if (page_index == 0) return kUnknownLabel;
    // BPF has no prefetch instruction. This load overlaps the misses of the keys' cache lines.
    hide_value(*reinterpret_cast<const volatile __u32*>(&leaf_keys[page_index][kLeafCount - 1]));
    const Leaf& leaf = leaves[page_index][search_keys(leaf_keys[page_index], key)];
    __u64 offset = 0;
#pragma GCC unroll 16
    for (const Key& last : leaf.keys) offset += is_less(last, key);
    return leaf.labels[offset];
  }
};

}  // namespace zanmere::bpf
