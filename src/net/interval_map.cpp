#include "net/interval_map.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <bit>
#include <utility>

#include "base/vector_limit.h"

namespace zanmere {
namespace {

/// The nodes of this many pages stay in the caches, so prefetching them would only cost time.
constexpr std::size_t kMaxCachedPageCount = 256;
/// One in this many pages may be new, or kept although it has been replaced.
constexpr std::size_t kPagesPerSparePage = 32;

// A comparer counts the `keys` that are less than `value`. The keys start at a cache line, all of
// which may be read.

struct PortableComparer {
  template <typename Value, std::size_t Count>
  static unsigned count_smaller_keys(const std::array<Value, Count>& keys, Value value) {
    unsigned count = 0;
    for (const Value key : keys) count += key < value;
    return count;
  }
};

#ifdef __x86_64__
struct Avx2Comparer {
  /// Sets all bits of each smaller key. AVX2 compares only signed integers, so the sign bits are
  /// inverted.
  [[gnu::target("avx2")]] static __m256i compare_keys(const __m256i& keys, std::uint32_t value) {
    const __m256i sign = _mm256_set1_epi32(INT32_MIN);
    return _mm256_cmpgt_epi32(_mm256_set1_epi32(value) ^ sign, keys ^ sign);
  }
  [[gnu::target("avx2")]] static __m256i compare_keys(const __m256i& keys, std::uint64_t value) {
    const __m256i sign = _mm256_set1_epi64x(INT64_MIN);
    return _mm256_cmpgt_epi64(_mm256_set1_epi64x(value) ^ sign, keys ^ sign);
  }

  template <typename Value, std::size_t Count>
  [[gnu::target("avx2")]] static std::size_t count_smaller_keys(
      const std::array<Value, Count>& keys, Value value) {
    const auto* vectors = reinterpret_cast<const __m256i*>(&keys);
    constexpr std::size_t kWordCount = sizeof keys / sizeof(std::uint32_t);
    __m256i results =
        _mm256_packs_epi32(compare_keys(vectors[0], value), compare_keys(vectors[1], value));
    // Packing leaves one byte of each 32 bits, in the order 0-3, 8-11, 16-19, 24-27, 4-7, 12-15,
    // ...
    static_assert(kWordCount == 32 || kWordCount == 12 || kWordCount == 10);
    constexpr std::uint32_t kMask = kWordCount == 32   ? UINT32_MAX
                                    : kWordCount == 12 ? 0x000f'00ff
                                                       : 0x000f'003f;
    results = _mm256_packs_epi16(results, kWordCount == 32
                                              ? _mm256_packs_epi32(compare_keys(vectors[2], value),
                                                                   compare_keys(vectors[3], value))
                                              : results);
    return _mm_popcnt_u64(_mm256_movemask_epi8(results) & kMask) /
           (sizeof(Value) / sizeof(std::uint32_t));  // NOLINT(bugprone-sizeof-expression)
  }

  [[gnu::target("avx2"), gnu::flatten]] static void run_inlined(const auto& search) { search(); }
};

struct Avx512Comparer {
  template <std::size_t Count>
  [[gnu::target("avx512bw")]] static std::size_t count_smaller_keys(
      const std::array<std::uint32_t, Count>& keys, std::uint32_t value) {
    const __m512i values = _mm512_set1_epi32(value);
    const auto* vectors = reinterpret_cast<const __m512i*>(&keys);
    if constexpr (Count < 16)
      return _mm_popcnt_u64(_mm512_mask_cmpgt_epu32_mask((1 << Count) - 1, values, vectors[0]));
    return _mm_popcnt_u64(_mm512_kunpackw(_mm512_cmpgt_epu32_mask(values, vectors[0]),
                                          _mm512_cmpgt_epu32_mask(values, vectors[1])));
  }
  template <std::size_t Count>
  [[gnu::target("avx512bw")]] static std::size_t count_smaller_keys(
      const std::array<std::uint64_t, Count>& keys, std::uint64_t value) {
    const __m512i values = _mm512_set1_epi64(value);
    const auto* vectors = reinterpret_cast<const __m512i*>(&keys);
    if constexpr (Count < 8)
      return _mm_popcnt_u64(_mm512_mask_cmpgt_epu64_mask((1 << Count) - 1, values, vectors[0]));
    return _mm_popcnt_u64(_mm512_kunpackb(_mm512_cmpgt_epu64_mask(values, vectors[0]),
                                          _mm512_cmpgt_epu64_mask(values, vectors[1])));
  }

  [[gnu::target("avx512bw"), gnu::flatten]] static void run_inlined(const auto& search) {
    search();
  }
};
#endif

}  // namespace

VectorExtension detect_vector_extension() {
#ifdef __x86_64__
  const unsigned max_bit_count = read_vector_limit();
  if (__builtin_cpu_supports("avx512bw") && max_bit_count >= 512) return VectorExtension::kAvx512;
  if (__builtin_cpu_supports("avx2") && max_bit_count >= 256) return VectorExtension::kAvx2;
#endif
  return VectorExtension::kNone;
}

template <typename Value>
IntervalMap<Value>::IntervalMap() {
  append_pages(std::array{Interval{~Value{0}, kNoLabel}});
}

template <typename Value>
void IntervalMap<Value>::assign_labels(std::span<const LabelledRange<Value>> ranges) {
  if (ranges.empty()) return;
  std::vector<Interval> pending;
  const auto append_interval = [&](Value last, RangeLabel label) {
    if (!pending.empty() && pending.back().label == label) pending.pop_back();
    pending.push_back({last, label});
    if (pending.size() < 2 * kPageCapacity) return;
    append_pages(std::span(pending).first(kPageCapacity));
    pending.erase(pending.begin(), pending.begin() + kPageCapacity);
  };
  auto range = ranges.begin();
  Value next = 0;
  const auto overlay_interval = [&](const Interval& interval) {
    do {
      const bool is_assigned = range != ranges.end() && range->first <= next;
      Value last = interval.last;
      if (range != ranges.end())
        last = std::min(last, is_assigned ? range->last : range->first - 1);
      append_interval(last, is_assigned ? range->label : interval.label);
      if (is_assigned && range->last == last) ++range;
      next = last + 1;
    } while (next - 1 != interval.last);
  };

  const std::vector<PageReference> previous_pages = std::exchange(pages_, {});
  pages_.reserve(previous_pages.size() + 1);
  for (const PageReference& old : previous_pages) {
    const bool is_touched = range != ranges.end() && range->first <= old.last;
    // A page that has shrunk absorbs the next one, so that the tree does not degrade with age.
    if (is_touched || (!pending.empty() && pending.size() < kPageCapacity / 2)) {
      for (const Interval& interval : decode_page(*old.page)) overlay_interval(interval);
    } else {
      append_pages(pending);
      pending.clear();
      next = old.last + 1;
      pages_.push_back(old);
    }
  }
  append_pages(pending);
  build_directory();
  release_replaced_pages();
}

template <typename Value>
void IntervalMap<Value>::release_replaced_pages() {
  const std::size_t replaced_count = old_pages_->size() + new_pages_.size() - pages_.size();
  if (std::max(replaced_count, new_pages_.size()) <= pages_.size() / kPagesPerSparePage) return;
  PageOwners owners;
  owners.reserve(pages_.size());
  for (const PageReference& reference : pages_)
    owners.push_back(reference.page->shared_from_this());
  old_pages_ = std::make_shared<const PageOwners>(std::move(owners));
  new_pages_ = PageOwners();
}

template <typename Value>
auto IntervalMap<Value>::decode_page(const Page& page) -> std::vector<Interval> {
  std::vector<Interval> intervals(page.interval_count);
  for (std::size_t index = 0; index < intervals.size(); ++index) {
    const std::size_t leaf_index = index / kLeafCapacity;
    const std::size_t offset = index % kLeafCapacity;
    const Leaf& leaf = page.leaves[leaf_index];
    intervals[index] = {offset < leaf.keys.size() ? leaf.keys[offset] : page.node.keys[leaf_index],
                        leaf.labels[offset]};
  }
  return intervals;
}

template <typename Value>
void IntervalMap<Value>::append_pages(std::span<const Interval> intervals) {
  while (!intervals.empty()) {
    const std::size_t page_count = (intervals.size() - 1) / kPageCapacity + 1;
    const std::size_t count = (intervals.size() - 1) / page_count + 1;
    const auto page = std::make_shared<Page>();
    page->interval_count = count;
    page->leaves.resize((count - 1) / kLeafCapacity + 1);
    page->node.keys.fill(~Value{0});
    page->leaves.back().keys.fill(~Value{0});
    for (std::size_t index = 0; index < count; ++index) {
      const std::size_t offset = index % kLeafCapacity;
      Leaf& leaf = page->leaves[index / kLeafCapacity];
      page->node.keys[index / kLeafCapacity] = intervals[index].last;
      if (offset < leaf.keys.size()) leaf.keys[offset] = intervals[index].last;
      leaf.labels[offset] = intervals[index].label;
    }
    new_pages_.push_back(page);
    pages_.push_back({page.get(), page->leaves.data(), intervals[count - 1].last});
    intervals = intervals.subspan(count);
  }
}

template <typename Value>
void IntervalMap<Value>::build_directory() {
  directory_.clear();
  // `stride` is the number of pages that one key of the level stands for.
  for (std::size_t stride = 1; stride < pages_.size(); stride *= kFanout) {
    const std::size_t node_count = (pages_.size() - 1) / (stride * kFanout) + 1;
    std::size_t index = stride - 1;
    for (Node& node : *directory_.emplace(directory_.begin(), node_count)) {
      for (Value& key : node.keys) {
        key = index < pages_.size() ? pages_[index].last : ~Value{0};
        index += stride;
      }
    }
  }
}

// Packet data evicts the pages from the caches. All values descend one level of them at a time, so
// that their cache misses overlap.
template <typename Value>
template <typename Comparer>
void IntervalMap<Value>::search_values(std::span<const Value> values,
                                       std::span<RangeLabel> labels) const noexcept {
  std::array<const PageReference*, kMaxGroupSize> references;
  const auto find_pages = [&](std::size_t level_count) {
    const std::vector<Node>* levels = directory_.data();
    for (std::size_t index = 0; index < values.size(); ++index) {
      std::size_t rank = 0;
      for (std::size_t level = 0; level < level_count; ++level)
        rank =
            rank * kFanout + Comparer::count_smaller_keys(levels[level][rank].keys, values[index]);
      references[index] = &pages_[rank];
    }
  };
  // The compiler unrolls the loop for the usual height.
  directory_.size() == 2 ? find_pages(2) : find_pages(directory_.size());
  if (pages_.size() > kMaxCachedPageCount) {
    for (const PageReference* reference : std::span(references).first(values.size())) {
      __builtin_prefetch(&reference->page->node.keys.front());
      __builtin_prefetch(&reference->page->node.keys.back());
    }
  }
  std::array<const Leaf*, kMaxGroupSize> leaves;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const PageReference& reference = *references[index];
    leaves[index] =
        reference.leaves + Comparer::count_smaller_keys(reference.page->node.keys, values[index]);
    __builtin_prefetch(leaves[index]);
  }
  for (std::size_t index = 0; index < values.size(); ++index) {
    const Leaf& leaf = *leaves[index];
    labels[index] = leaf.labels[Comparer::count_smaller_keys(leaf.keys, values[index])];
  }
}

template <typename Value>
void IntervalMap<Value>::find_labels(std::span<const Value> values, std::span<RangeLabel> labels,
                                     [[maybe_unused]] VectorExtension extension) const noexcept {
#ifdef __x86_64__
  if constexpr (sizeof(Value) <= sizeof(std::uint64_t)) {
    if (extension == VectorExtension::kAvx512) {
      return Avx512Comparer::run_inlined([&] { search_values<Avx512Comparer>(values, labels); });
    }
    if (extension == VectorExtension::kAvx2) {
      return Avx2Comparer::run_inlined([&] { search_values<Avx2Comparer>(values, labels); });
    }
  }
#endif
  search_values<PortableComparer>(values, labels);
}

template <typename Value>
std::size_t IntervalMap<Value>::get_memory_size() const noexcept {
  std::size_t size = pages_.size() * (sizeof(PageReference) + sizeof(Page));
  for (const PageReference& reference : pages_) size += reference.page->leaves.size() * kLineSize;
  for (const std::vector<Node>& level : directory_) size += level.size() * sizeof(Node);
  return size;
}

template class IntervalMap<std::uint32_t>;
template class IntervalMap<std::uint64_t>;
template class IntervalMap<Uint128>;

}  // namespace zanmere
