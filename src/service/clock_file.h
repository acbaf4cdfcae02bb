#pragma once

#include <future>
#include <string>

#include "lease/lease.h"
#include "platform/files.h"
#include "platform/log.h"

namespace zanmere {

/// Stores how far a node's reference time has run, so that the next process detects a backward
/// step. A wrong time in the file costs at most a challenge of each stream.
class ClockFile {
 public:
  /// After a reboot, the earlier boot time is unknown. The file therefore has a time this far
  /// ahead.
  static constexpr std::chrono::minutes kLookahead{20};

  /// Reads the file. One that is damaged counts as absent. `boot_id` must change at each reboot.
  ClockFile(const Path& data_directory, std::string boot_id, BootTime now);

  /// Returns the highest reference time that earlier processes can have reached.
  [[nodiscard]] WallTime get_previous_time() const noexcept { return previous_time_; }
  /// Never waits for the disk. Call it every few seconds, which also repeats a failed write.
  /// It stores nothing while `offset` is unknown.
  void store_reference(std::optional<Duration> offset, WallTime repeated_time_end, BootTime now);

 private:
  Path path_;
  std::string boot_id_;
  WallTime previous_time_;
  /// The reference offset and `ClockHistory::repeated_time_end` of the last write.
  std::pair<Duration, WallTime> stored_reference_;
  BootTime next_write_time_ = BootTime::min();
  TransitionLog log_;
  std::future<void> write_result_;
};

/// Returns the kernel's identifier of this boot, or a random one if that is unreadable.
[[nodiscard]] std::string read_boot_id();

}  // namespace zanmere
