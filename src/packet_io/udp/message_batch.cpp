#include "packet_io/udp/message_batch.h"

#include <netinet/udp.h>

#include <cstring>

namespace zanmere {
namespace {

/// The kernel segments a batch in software if, with its headers, it reaches 64 KiB.
constexpr std::size_t kMaxGsoSize = 65'400;
constexpr std::size_t kMaxSegmentCount = 128;
/// The limit of Linux before 6.9.
constexpr std::size_t kPortableSegmentCount = 64;

template <typename Value>
void append_control_message(msghdr& header, int level, int type, Value value) {
  auto* output = static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen;
  const cmsghdr control{CMSG_LEN(sizeof value), level, type};
  std::memcpy(output, &control, sizeof control);
  std::memcpy(output + CMSG_LEN(0), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

}  // namespace

MessageBatch::MessageBatch(bool use_gso) : max_segment_count_(use_gso ? kMaxSegmentCount : 1) {}

bool MessageBatch::can_extend_message(std::size_t size) const noexcept {
  if (messages_.empty()) return false;
  const Message& last = messages_.back();
  return size <= last.segment_size && last.segment_count < max_segment_count_ &&
         last.bytes.iov_len == std::size_t{last.segment_size} * last.segment_count &&
         last.bytes.iov_len + size <= kMaxGsoSize;
}

void MessageBatch::start_message(const Endpoint& destination, ByteView bytes,
                                 std::uint8_t traffic_class) {
  messages_.push_back({make_socket_address(destination),
                       {const_cast<std::uint8_t*>(bytes.data()), bytes.size()},
                       static_cast<std::uint16_t>(bytes.size()),
                       1,
                       traffic_class});
}

msghdr MessageBatch::make_header(Message& message) {
  msghdr header{&message.address, sizeof message.address, &message.bytes, 1,
                message.control.data()};
  if (message.segment_count > 1)
    append_control_message(header, SOL_UDP, UDP_SEGMENT, message.segment_size);
  if (const int traffic_class = message.traffic_class) {
    const bool is_ipv4 = message.address.generic.sa_family == AF_INET;
    append_control_message(header, is_ipv4 ? SOL_IP : SOL_IPV6, is_ipv4 ? IP_TOS : IPV6_TCLASS,
                           traffic_class);
  }
  return header;
}

std::size_t MessageBatch::send_messages(int socket) {
  std::size_t failure_count = 0;
  for (Message& message : messages_) headers_.push_back({make_header(message)});
  for (std::size_t index = 0; index < headers_.size();) {
    const int sent_count = sendmmsg(socket, &headers_[index], headers_.size() - index, 0);
    if (sent_count >= 0) {
      index += sent_count;
    } else if (errno == EIO || errno == EINVAL || errno == EMSGSIZE) {
      if (errno == EINVAL) max_segment_count_ = std::min(max_segment_count_, kPortableSegmentCount);
      failure_count += send_segments_singly(socket, messages_[index++]);
    } else {
      failure_count += messages_[index++].segment_count;
    }
  }
  messages_.clear();
  headers_.clear();
  return failure_count;
}

// A route or device may refuse GSO with EIO, EINVAL or EMSGSIZE and still accept each segment.
std::size_t MessageBatch::send_segments_singly(int socket, const Message& message) {
  std::size_t failure_count = 0;
  Message segment = message;
  segment.segment_count = 1;
  for (std::size_t offset = 0; offset < message.bytes.iov_len; offset += message.segment_size) {
    segment.bytes = {static_cast<std::uint8_t*>(message.bytes.iov_base) + offset,
                     std::min<std::size_t>(message.bytes.iov_len - offset, message.segment_size)};
    const msghdr header = make_header(segment);
    failure_count += sendmsg(socket, &header, 0) < 0;
  }
  return failure_count;
}

}  // namespace zanmere
