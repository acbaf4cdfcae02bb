#include "packet_io/udp/udp_receiver.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace zanmere {
namespace {

/// A batch of this many bytes stays in the level 2 cache.
constexpr std::size_t kMinBatchSize = 256 << 10;
constexpr std::size_t kMaxBatchSize = 1 << 20;
/// A peer has up to 8 paths, and each costs a kernel traversal (journal/design/socket-tuning.md).
constexpr std::size_t kBatchSizePerPath = 32 << 10;
/// A message counts as at least this many bytes, which bounds the duration of a batch.
constexpr std::size_t kMinMessageSize = 512;
constexpr std::size_t kMaxSmallMessageSize = 4 << 10;
/// The extra cache line keeps small messages from all mapping to the same cache sets.
constexpr std::size_t kBufferSize = (64 << 10) + 64;
constexpr std::size_t kExpectedDatagramCount = 8192;

}  // namespace

UdpReceiver::UdpReceiver() {
  // The last system call of a batch can exceed its size limit.
  constexpr std::size_t kBufferCount = kMaxBatchSize / kMaxSmallMessageSize + 2 * kMessagesPerCall;
  buffers_ = std::make_unique_for_overwrite<std::uint8_t[]>(kBufferCount * kBufferSize);
  small_messages_ =
      std::make_unique_for_overwrite<std::uint8_t[]>(kBufferCount * kMaxSmallMessageSize);
  datagrams_.reserve(kExpectedDatagramCount);
  for (std::size_t index = 0; index < kMessagesPerCall; ++index) {
    Slot& slot = slots_[index];
    messages_[index].msg_hdr = {.msg_iov = &slot.buffer,
                                .msg_iovlen = 1,
                                .msg_control = slot.control.data(),
                                .msg_controllen = slot.control.size()};
  }
}

std::span<Frame> UdpReceiver::receive_datagrams(int socket, std::size_t path_count) {
  datagrams_.clear();
  message_count_ = 0;
  std::size_t buffer_count = 0;
  const auto take_buffer = [&] {
    return iovec{&buffers_[buffer_count++ * kBufferSize], kBufferSize};
  };
  for (Slot& slot : slots_) slot.buffer = take_buffer();
  std::uint8_t* small_messages_end = small_messages_.get();

  const std::size_t size_limit =
      std::clamp(path_count * kBatchSizePerPath, kMinBatchSize, kMaxBatchSize);
  for (std::size_t batch_size = 0; batch_size < size_limit;) {
    const std::size_t count =
        std::max(recvmmsg(socket, messages_.data(), messages_.size(), MSG_DONTWAIT, nullptr), 0);
    for (std::size_t index = 0; index < count; ++index) {
      iovec& buffer = slots_[index].buffer;
      std::span bytes(static_cast<std::uint8_t*>(buffer.iov_base), messages_[index].msg_len);
      if (bytes.size() > kMaxSmallMessageSize) {
        buffer = take_buffer();
      } else {
        std::memcpy(small_messages_end, bytes.data(), bytes.size());
        bytes = {small_messages_end, bytes.size()};
        small_messages_end += bytes.size();
      }
      split_message(bytes, messages_[index].msg_hdr);
      batch_size += std::max(bytes.size(), kMinMessageSize);
    }
    message_count_ += count;
    is_batch_full_ = count == messages_.size();
    if (!is_batch_full_) break;
  }
  return datagrams_;
}

void UdpReceiver::split_message(std::span<std::uint8_t> bytes, msghdr& header) {
  std::uint32_t segment_size = bytes.size();
  std::uint8_t traffic_class = 0;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    // These sockets enable one control message per level. Only that of IPv4 is a single byte.
    int value = *CMSG_DATA(control);
    if (control->cmsg_level != SOL_IP) std::memcpy(&value, CMSG_DATA(control), sizeof value);
    if (control->cmsg_level == SOL_UDP) {
      segment_size = value;
    } else {
      traffic_class = value;
    }
  }
  header.msg_controllen = sizeof(Slot::control);
  for (; bytes.size() > segment_size; bytes = bytes.subspan(segment_size)) {
    datagrams_.push_back({bytes.data(), segment_size, traffic_class});
  }
  datagrams_.push_back({bytes.data(), static_cast<std::uint32_t>(bytes.size()), traffic_class});
}

}  // namespace zanmere
