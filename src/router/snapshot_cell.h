#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "rules/forwarding_snapshot.h"

namespace zanmere {

/// Publishes snapshots from the control thread to a fixed set of readers, which never wait.
class SnapshotCell {
 public:
  SnapshotCell(std::size_t reader_count, const ForwardingSnapshot& initial)
      : readers_(reader_count) {
    publish_snapshot(initial);
  }

  /// Returns once no reader uses an older snapshot. For the control thread only.
  void publish_snapshot(const ForwardingSnapshot& snapshot) {
    const auto retired = std::exchange(owned_, std::make_unique<ForwardingSnapshot>(snapshot));
    current_ = owned_.get();
    for (const Reader& reader : readers_) {
      const std::uint64_t phase = reader.phase;
      while (phase % 2 == 1 && reader.phase == phase) std::this_thread::sleep_for(kPollInterval);
    }
  }

  /// For the control thread only.
  [[nodiscard]] const ForwardingSnapshot& get_snapshot() const noexcept { return *owned_; }

  /// Calls `use(snapshot)`, which must neither block nor keep a reference.
  template <typename Function>
  void read_snapshot(std::size_t reader_index, const Function& use) noexcept {
    ++readers_[reader_index].phase;
    use(*current_);
    ++readers_[reader_index].phase;
  }

 private:
  static constexpr std::chrono::microseconds kPollInterval{50};

  struct alignas(kCacheLineSize) Reader {
    /// Odd while the reader uses a snapshot.
    std::atomic<std::uint64_t> phase = 0;
  };

  std::vector<Reader> readers_;
  std::unique_ptr<ForwardingSnapshot> owned_;
  std::atomic<const ForwardingSnapshot*> current_ = nullptr;
};

}  // namespace zanmere
