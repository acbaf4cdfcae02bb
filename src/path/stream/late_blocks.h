#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <ranges>
#include <vector>

namespace zanmere {

/// The blocks of a replay window that have changed far below its highest sequence number.
///
/// Equal-cost paths with different delays deliver different parts of one stream at the same time.
/// An acknowledgement reports only these parts, so its size does not grow with that difference.
class LateBlocks {
 public:
  /// Both indexes are inclusive.
  struct Range {
    std::uint32_t first_index = 0;
    std::uint32_t last_index = 0;
    /// The acknowledgements that have reported the range.
    std::uint8_t report_count = 0;
  };

  /// A block that exceeds `kMaxRangeCount` is not reported, so the sender resends its packets.
  void add_block(std::uint32_t index) {
    for (Range& range : ranges_ | std::views::reverse) {
      if (range.report_count > 0) break;
      if (index + kMaxGap < range.first_index || index > range.last_index + kMaxGap) continue;
      range = {std::min(range.first_index, index), std::max(range.last_index, index)};
      return;
    }
    if (ranges_.size() < kMaxRangeCount) ranges_.push_back({index, index});
  }

  /// Calls `report(first_index, last_index)` for the disjoint ranges of the next acknowledgement.
  template <typename Function>
  void report_ranges(const Function& report) {
    if (ranges_.empty()) [[likely]]
      return;
    boost::container::static_vector<Range, kMaxRangeCount> sorted(ranges_.begin(), ranges_.end());
    std::ranges::sort(sorted, {}, &Range::first_index);
    Range merged = sorted.front();
    for (const Range& range : sorted) {
      if (range.first_index > merged.last_index + kMaxGap) {
        report(merged.first_index, merged.last_index);
        merged = range;
      }
      merged.last_index = std::max(merged.last_index, range.last_index);
    }
    report(merged.first_index, merged.last_index);
    for (Range& range : ranges_) ++range.report_count;
    std::erase_if(ranges_, [](const Range& range) { return range.report_count == kReportCount; });
  }

 private:
  /// Reporting this many unchanged blocks takes fewer bytes than a further datagram.
  static constexpr std::uint32_t kMaxGap = 12;
  /// Several acknowledgements report each range, so that the loss of one causes no resend.
  static constexpr std::uint8_t kReportCount = 4;
  /// Allows four ranges per acknowledgement for each of a sender's eight paths.
  static constexpr std::size_t kMaxRangeCount = 128;

  /// In the order of their creation.
  std::vector<Range> ranges_;
};

}  // namespace zanmere
