#include "packet_io/udp/udp_sender.h"

#include <netinet/udp.h>

#include <cstring>

namespace zanmere {
namespace {

/// From this size on, the datagrams are sent as soon as that divides no GSO batch.
constexpr std::size_t kPreferredSendSize = 128 << 10;
constexpr std::size_t kMaxSendSize = 384 << 10;
constexpr std::size_t kSendStorageSize = kMaxSendSize + kMaxDatagramGroupSize * kMaxDatagramSize;
constexpr std::size_t kMaxSendMessageCount = 64;
constexpr int kMaxSendAttemptCount = 3;
/// The kernel segments a batch in software if, with its headers, it reaches 64 KiB.
constexpr std::size_t kMaxGsoSize = 65'400;
constexpr std::size_t kMaxSegmentCount = 128;
/// The limit of Linux before 6.9.
constexpr std::size_t kPortableSegmentCount = 64;

}  // namespace

UdpSender::UdpSender(const Address& source, bool use_gso)
    : max_segment_count_(use_gso ? kMaxSegmentCount : 1),
      storage_(std::make_unique_for_overwrite<std::uint8_t[]>(kSendStorageSize)) {
  sockets_[static_cast<std::size_t>(source.family)] = open_sending_socket(source);
  messages_.reserve(kMaxSendMessageCount);
  headers_.reserve(kMaxSendMessageCount);
}

bool UdpSender::can_extend_message(std::size_t size) const {
  const Message& last = messages_.back();
  return size <= last.segment_size && last.segment_count < max_segment_count_ &&
         last.bytes.iov_len == std::size_t{last.segment_size} * last.segment_count &&
         last.bytes.iov_len + size <= kMaxGsoSize;
}

std::span<const DatagramBuffer> UdpSender::append_datagrams(const Endpoint& destination,
                                                            std::span<const std::size_t> sizes) {
  const bool is_new_destination = destination != last_destination_;
  const bool continues_message =
      !is_new_destination && !messages_.empty() && can_extend_message(sizes.front());
  if (used_size_ >= (continues_message ? kMaxSendSize : kPreferredSendSize) ||
      messages_.size() + sizes.size() > kMaxSendMessageCount ||
      destination.address.family != last_destination_.address.family) {
    flush();
  }
  last_destination_ = destination;
  destination_count_ += is_new_destination;
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    const std::size_t size = sizes[index];
    if (index == 0 ? messages_.empty() || !continues_message : !can_extend_message(size)) {
      messages_.push_back(
          {destination, {&storage_[used_size_], 0}, static_cast<std::uint16_t>(size)});
    }
    messages_.back().bytes.iov_len += size;
    ++messages_.back().segment_count;
    buffers_[index] = {&storage_[std::exchange(used_size_, used_size_ + size)], size};
  }
  return std::span(buffers_).first(sizes.size());
}

msghdr UdpSender::make_header(Message& message) {
  message.address = make_socket_address(message.destination);
  msghdr header{&message.address, sizeof message.address, &message.bytes, 1};
  if (message.segment_count > 1) {
    header.msg_control = message.control.data();
    header.msg_controllen = message.control.size();
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    *control = {CMSG_LEN(sizeof message.segment_size), SOL_UDP, UDP_SEGMENT};
    std::memcpy(CMSG_DATA(control), &message.segment_size, sizeof message.segment_size);
  }
  return header;
}

int UdpSender::get_socket(Family family) {
  FileDescriptor& socket = sockets_[static_cast<std::size_t>(family)];
  try {
    if (socket.get() < 0) socket = open_sending_socket({family, 0});
  } catch (const std::system_error&) {
    // The host lacks this family, so the datagrams fail and are counted.
  }
  return socket.get();
}

void UdpSender::flush() {
  if (messages_.empty()) return;
  const int socket = get_socket(messages_[0].destination.address.family);
  for (Message& message : messages_) headers_.push_back({make_header(message)});
  for (std::size_t index = 0; index < headers_.size();) {
    int sent_count = -1;
    // After `enable_error_queue`, an error about an earlier datagram makes one call fail.
    for (int attempt = 0; attempt < kMaxSendAttemptCount && sent_count < 0; ++attempt) {
      sent_count = sendmmsg(socket, &headers_[index], headers_.size() - index, 0);
    }
    if (sent_count >= 0) {
      index += sent_count;
    } else if (errno == EIO || errno == EINVAL || errno == EMSGSIZE) {
      if (errno == EINVAL) max_segment_count_ = std::min(max_segment_count_, kPortableSegmentCount);
      send_segments_singly(socket, messages_[index++]);
    } else {
      failure_count_ += messages_[index++].segment_count;
    }
  }
  messages_.clear();
  headers_.clear();
  used_size_ = 0;
}

// A route or device may refuse GSO with EIO, EINVAL or EMSGSIZE and still accept each segment.
void UdpSender::send_segments_singly(int socket, const Message& message) {
  ByteView bytes(static_cast<const std::uint8_t*>(message.bytes.iov_base), message.bytes.iov_len);
  while (!bytes.empty()) {
    const std::size_t size = std::min<std::size_t>(bytes.size(), message.segment_size);
    if (sendto(socket, bytes.data(), size, 0, &message.address.generic, sizeof message.address) <
        0) {
      ++failure_count_;
    }
    bytes = bytes.subspan(size);
  }
}

}  // namespace zanmere
