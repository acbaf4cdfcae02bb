#pragma once

#include "net/port.h"
#include "path/forwarder_context.h"

namespace zanmere {

/// The cache lines of the current and of the next group of frames.
///
/// Two groups exceed the level 1 cache, so the prefetches of the previous group bring a line only
/// as far as level 2. The first MAC therefore prefetches it again, shortly before it reads it.
class GroupLines {
 public:
  /// Makes the previous call's group the current one, and returns a cursor for `frames`.
  [[nodiscard]] PrefetchCursor list_next_group(std::span<const Frame> frames) noexcept {
    current_index_ ^= 1;
    return groups_[current_index_ ^ 1].assign_frames(frames);
  }

  /// Returns a cursor that stays ahead of a MAC over `frames`, which are the current group.
  [[nodiscard]] PrefetchCursor start_current_group(std::span<const Frame> frames) noexcept {
    Group& group = groups_[current_index_];
    if (frames.size() < kMinFrameCount) return {};
    // A port announces no next batch after a pause in the traffic.
    if (group.first_frame != frames.front().data) group.assign_frames(frames);
    PrefetchCursor cursor = group.start;
    for (std::size_t index = 0; index < kLookaheadLineCount; ++index) cursor.prefetch_line();
    cursor.check_end();
    return cursor;
  }

 private:
  /// The processor overlaps the loads of a smaller group by itself.
  static constexpr std::size_t kMinFrameCount = 4;
  static constexpr std::size_t kLookaheadLineCount = 32;

  struct Group {
    PrefetchCursor assign_frames(std::span<const Frame> frames) noexcept {
      first_frame = frames.empty() ? nullptr : frames.front().data;
      const auto get_bytes = [](const Frame& frame) { return frame.get_bytes(); };
      return start = frames.empty() ? PrefetchCursor() : lines.assign_buffers(frames, get_bytes);
    }

    const std::uint8_t* first_frame = nullptr;
    PrefetchCursor start;
    PrefetchList<kFrameGroupSize> lines;
  };

  std::size_t current_index_ = 0;
  std::array<Group, 2> groups_;
};

}  // namespace zanmere
