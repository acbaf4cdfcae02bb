#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>
#include <vector>

#include "net/port.h"

namespace zanmere {

/// Receives batches of datagrams from any socket, and splits GRO batches. Its buffers occupy memory
/// only once traffic has touched them.
class UdpReceiver {
 public:
  UdpReceiver();
  UdpReceiver(const UdpReceiver&) = delete;

  /// Never blocks. The datagrams are valid until the next call. Each path of a batch costs a
  /// kernel traversal, so a higher `path_count` allows a larger batch.
  [[nodiscard]] std::span<Frame> receive_datagrams(int socket, std::size_t path_count = 1);

  /// Returns whether the last batch ended at its size limit, so that more datagrams may wait.
  [[nodiscard]] bool is_batch_full() const noexcept { return is_batch_full_; }
  /// Returns how many messages the last batch had. With GRO, each can hold several datagrams.
  [[nodiscard]] std::size_t get_message_count() const noexcept { return message_count_; }

 private:
  static constexpr std::size_t kMessagesPerCall = 16;

  struct Slot {
    iovec buffer;
    alignas(cmsghdr) std::array<std::uint8_t, 2 * CMSG_SPACE(sizeof(int))> control;
  };

  void split_message(std::span<std::uint8_t> bytes, msghdr& header);

  /// Buffers of the largest size, because a message's size is unknown until it is received.
  std::unique_ptr<std::uint8_t[]> buffers_;
  /// Small messages move here, back to back, which frees their buffers for the next system call.
  std::unique_ptr<std::uint8_t[]> small_messages_;
  std::array<Slot, kMessagesPerCall> slots_{};
  std::array<mmsghdr, kMessagesPerCall> messages_{};
  std::vector<Frame> datagrams_;
  std::size_t message_count_ = 0;
  bool is_batch_full_ = false;
};

}  // namespace zanmere
