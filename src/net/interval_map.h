#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "net/address.h"

namespace zanmere {

using RangeLabel = std::uint16_t;

/// The label of a value to which none has been assigned.
constexpr RangeLabel kNoLabel = 0;

/// A closed interval.
template <typename Value>
struct LabelledRange {
  Value first;
  Value last;
  RangeLabel label;
};

/// The instructions with which a lookup compares keys. Each implies those before it.
enum class VectorExtension : std::uint8_t { kNone, kAvx2, kAvx512 };

[[nodiscard]] VectorExtension detect_vector_extension();

/// A map from every `Value`, an unsigned integer of 32, 64 or 128 bits, to a label. It is a B+ tree
/// whose two lowest levels form immutable pages. A copy shares them, and an assignment replaces
/// only those that it touches. Lookups are thread-safe and do not allocate.
template <typename Value>
class IntervalMap {
 public:
  static constexpr std::size_t kMaxGroupSize = 128;
  static constexpr std::size_t kLineSize = 64;
  static constexpr std::size_t kFanout = sizeof(Value) == 4 ? 32 : 16;
  /// Intervals per leaf: 11, 7 or 4.
  static constexpr std::size_t kLeafCapacity =
      (kLineSize + sizeof(Value)) / (sizeof(Value) + sizeof(RangeLabel));
  static constexpr std::size_t kPageCapacity = kFanout * kLeafCapacity;

  /// It starts after the previous one.
  struct Interval {
    Value last;
    RangeLabel label;
  };

  IntervalMap();

  /// `ranges` must be sorted and disjoint.
  void assign_labels(std::span<const LabelledRange<Value>> ranges);

  /// Stores the label of `values[i]` in `labels[i]`, for at most `kMaxGroupSize` values. The
  /// processor must support `extension`.
  void find_labels(std::span<const Value> values, std::span<RangeLabel> labels,
                   VectorExtension extension) const noexcept;

  [[nodiscard]] std::size_t get_page_count() const noexcept { return pages_.size(); }
  /// Two maps that exist at the same time share a page exactly if these results are equal.
  [[nodiscard]] const void* get_page_identity(std::size_t index) const noexcept {
    return pages_[index].page;
  }
  [[nodiscard]] Value get_last_value(std::size_t page_index) const noexcept {
    return pages_[page_index].last;
  }
  [[nodiscard]] std::vector<Interval> list_intervals(std::size_t page_index) const {
    return decode_page(*pages_[page_index].page);
  }

  /// Returns the size of the heap memory in bytes, including shared pages.
  [[nodiscard]] std::size_t get_memory_size() const noexcept;

 private:
  /// The last value of each child, padded with the maximum. The number of keys below a value is
  /// therefore the index of its child.
  struct alignas(kLineSize) Node {
    std::array<Value, kFanout> keys;
  };
  /// The last value of the last interval is in the parent.
  struct alignas(kLineSize) Leaf {
    std::array<Value, kLeafCapacity - 1> keys;
    std::array<RangeLabel, kLeafCapacity> labels;
  };
  static_assert(sizeof(Leaf) == kLineSize);
  struct Page : std::enable_shared_from_this<Page> {
    Node node;
    std::vector<Leaf> leaves;
    std::size_t interval_count = 0;
  };
  /// Repeats what lookups and assignments would otherwise read from a cold page.
  struct PageReference {
    const Page* page;
    const Leaf* leaves;
    Value last;
  };

  using PageOwners = std::vector<std::shared_ptr<const Page>>;

  static std::vector<Interval> decode_page(const Page& page);
  /// Divides `intervals` evenly into as few pages as possible.
  void append_pages(std::span<const Interval> intervals);
  void build_directory();
  void release_replaced_pages();
  template <typename Comparer>
  void search_values(std::span<const Value> values, std::span<RangeLabel> labels) const noexcept;

  std::vector<PageReference> pages_;
  /// The levels above the pages, from the root. The positions of a node's children follow from its
  /// own.
  std::vector<std::vector<Node>> directory_;
  /// These two own `pages_` and a few replaced pages. Most are in the first, so that a copy does
  /// not count a reference in each cold page.
  std::shared_ptr<const PageOwners> old_pages_ = std::make_shared<PageOwners>();
  PageOwners new_pages_;
};

}  // namespace zanmere
