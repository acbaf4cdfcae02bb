#include "packet_io/udp/udp_sender.h"

#include <utility>

#include "net/ip_packet.h"

namespace zanmere {
namespace {

/// From this size on, the datagrams are sent as soon as that divides no GSO batch.
constexpr std::size_t kPreferredSendSize = 128 << 10;
constexpr std::size_t kMaxSendSize = 384 << 10;
/// The kernel refuses a packet that exceeds `kMaxDatagramSize`, and it is then counted.
constexpr std::size_t kMaxPacketSize = kIpv6HeaderSize + UINT16_MAX;
constexpr std::size_t kSendStorageSize = kMaxSendSize + kMaxDatagramGroupSize * kMaxPacketSize;
constexpr std::size_t kMaxSendMessageCount = 64;

}  // namespace

UdpSender::UdpSender(const Address& source, bool use_gso)
    : messages_(use_gso),
      storage_(std::make_unique_for_overwrite<std::uint8_t[]>(kSendStorageSize)) {
  sockets_[static_cast<std::size_t>(source.family)] = open_sending_socket(source);
}

std::span<const DatagramBuffer> UdpSender::append_datagrams(const Endpoint& destination,
                                                            std::span<const std::size_t> sizes) {
  const bool continues_message =
      destination == last_destination_ && messages_.can_extend_message(sizes.front());
  if (used_size_ >= (continues_message ? kMaxSendSize : kPreferredSendSize) ||
      messages_.get_message_count() + sizes.size() > kMaxSendMessageCount ||
      destination.address.family != last_destination_.address.family) {
    flush();
  }
  last_destination_ = destination;
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    const std::size_t size = sizes[index];
    buffers_[index] = {&storage_[std::exchange(used_size_, used_size_ + size)], size};
    if ((index > 0 || continues_message) && messages_.can_extend_message(size)) {
      messages_.extend_message(size);
    } else {
      messages_.start_message(destination, buffers_[index]);
    }
  }
  return std::span(buffers_).first(sizes.size());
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
  if (messages_.get_message_count() == 0) return;
  failure_count_ += messages_.send_messages(get_socket(last_destination_.address.family));
  used_size_ = 0;
}

}  // namespace zanmere
