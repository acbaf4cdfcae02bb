#include "net/interval_map.h"

#include <gtest/gtest.h>

#include <random>

namespace zanmere {
namespace {

/// Divides all values into equal cells, and keeps the expected label of each.
template <typename Value>
struct IntervalMapTest : testing::Test {
  static constexpr unsigned kCellBitCount = 15;
  static constexpr std::size_t kCellCount = 1 << kCellBitCount;

  static Value get_first_value(std::size_t cell) {
    return static_cast<Value>(cell) << (8 * sizeof(Value) - kCellBitCount);
  }

  /// Gives `count` cells random labels below `label_count`.
  void assign_cells(std::size_t first, std::size_t count, RangeLabel label_count) {
    std::vector<LabelledRange<Value>> ranges;
    for (std::size_t cell = first; cell < std::min(first + count, kCellCount); ++cell) {
      expected[cell] = random() % label_count;
      ranges.push_back({get_first_value(cell), get_first_value(cell + 1) - 1, expected[cell]});
    }
    map.assign_labels(ranges);
  }

  void check_cells() const {
    for (int extension = 0; extension <= static_cast<int>(detect_vector_extension()); ++extension) {
      for (std::size_t cell = 0; cell < kCellCount; ++cell) {
        const std::array<Value, 2> values{get_first_value(cell), get_first_value(cell + 1) - 1};
        std::array<RangeLabel, 2> labels{};
        map.find_labels(values, labels, static_cast<VectorExtension>(extension));
        ASSERT_EQ(labels, (std::array{expected[cell], expected[cell]}))
            << "cell=" << cell << " extension=" << extension;
      }
    }
  }

  std::mt19937 random;
  IntervalMap<Value> map;
  std::vector<RangeLabel> expected = std::vector<RangeLabel>(kCellCount);
};

using ValueTypes = testing::Types<std::uint32_t, std::uint64_t, Uint128>;
TYPED_TEST_SUITE(IntervalMapTest, ValueTypes);

TYPED_TEST(IntervalMapTest, AgreesWithAnArrayWhileItGrowsAndShrinks) {
  for (const RangeLabel label_count : {1000, 2, 1}) {
    for (unsigned step = 1; step <= 512; ++step) {
      this->assign_cells(this->random() % this->kCellCount, this->random() % step + 1, label_count);
      if (std::has_single_bit(step)) this->check_cells();
    }
  }
}

TYPED_TEST(IntervalMapTest, ReleasesMemoryWhenIntervalsMerge) {
  this->assign_cells(0, this->kCellCount, 1000);
  const std::size_t full_size = this->map.get_memory_size();
  for (std::size_t cell = 0; cell < this->kCellCount; cell += 32) this->assign_cells(cell, 31, 1);
  this->check_cells();
  EXPECT_LT(this->map.get_memory_size(), full_size / 12);
}

}  // namespace
}  // namespace zanmere
