#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <utility>

namespace zanmere {

/// Counts the datagrams that the receive queue of one socket has dropped. It is thread-safe.
///
/// The kernel counts messages, in 32 bits, and does not report how many datagrams GRO had joined in
/// them. Each dropped message therefore counts like the mean one of the next received batch.
class DropCounter {
 public:
  explicit DropCounter(std::function<std::uint32_t()> read_kernel_count)
      : read_kernel_count_(std::move(read_kernel_count)) {}

  /// Follows a batch that may have come from a full queue. Requires `message_count > 0`.
  void record_batch(std::uint64_t datagram_count, std::uint64_t message_count) {
    const std::scoped_lock lock(mutex_);
    const std::uint32_t new_count = read_kernel_count_() - kernel_count_;
    kernel_count_ += new_count;
    datagram_count_ += (new_count * datagram_count + message_count / 2) / message_count;
  }

  /// Never decreases. A message that no batch has followed yet counts as one datagram.
  [[nodiscard]] std::uint64_t read_count() const {
    const std::scoped_lock lock(mutex_);
    return datagram_count_ + (read_kernel_count_() - kernel_count_);
  }

 private:
  std::function<std::uint32_t()> read_kernel_count_;
  mutable std::mutex mutex_;
  /// The kernel's count that `datagram_count_` covers.
  std::uint32_t kernel_count_ = 0;
  std::uint64_t datagram_count_ = 0;
};

}  // namespace zanmere
