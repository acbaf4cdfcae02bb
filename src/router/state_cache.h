#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "alliance/signed_state.h"
#include "base/time.h"
#include "lease/lease.h"
#include "platform/files.h"

namespace zanmere {

constexpr std::chrono::seconds kStateWriteInterval{3};
/// Replacing a small file takes much longer than appending to it.
constexpr std::size_t kMinStateFileSlack = 256 << 10;

[[nodiscard]] inline Path get_state_file(const Path& data_directory, Side side) {
  return data_directory / (side == Side::kLower ? "lower.state" : "upper.state");
}

/// A router's copy of one alliance's state on disk. It is only a cache, so a thread of its own
/// writes it, without fsync, and no failure reaches the caller. Changes are appended until the
/// file is larger than the state by half, and by `kMinStateFileSlack`.
class StateCache {
 public:
  explicit StateCache(Path path, Duration write_interval = kStateWriteInterval);

  /// Returns null if the file is missing, damaged or of another alliance.
  [[nodiscard]] SignedStatePointer read_state(const AllianceId& alliance) const;

  /// Never waits for the disk. The newest state is written as soon as `write_interval` has passed
  /// since the last attempt, and by the destructor. A failed write is repeated.
  void store_state(SignedStatePointer state);

  [[nodiscard]] bool has_write_failed() const noexcept { return has_write_failed_; }

 private:
  void run_writer(const std::stop_token& stop_token);
  /// Returns false if the file must be replaced instead.
  bool append_state(const SignedState& state);
  void replace_file(const SignedState& state);
  void write_unsaved_state(std::unique_lock<std::mutex>& lock);

  Path path_;
  Duration write_interval_;
  std::atomic<bool> has_write_failed_ = false;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  SignedStatePointer unsaved_state_;
  /// The writer waits for the end of `write_interval_`, so waking it would only cost time.
  bool is_pausing_ = false;
  /// The address lists of the last state in the file, and the size of the file, which is 0 before
  /// the first write. Used by the writer only.
  std::vector<AnyList> saved_lists_;
  std::size_t saved_size_ = 0;
  std::jthread writer_;
};

}  // namespace zanmere
