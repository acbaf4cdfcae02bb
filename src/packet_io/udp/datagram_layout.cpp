#include "packet_io/udp/datagram_layout.h"

#include "net/ip_packet.h"

namespace zanmere {
namespace {

constexpr std::size_t kEthernetOverhead = 18;
/// With padding, the frames of a path are at most this much larger than their packets.
constexpr std::size_t kMaxOverheadPercent = 28;
/// A smaller packet may cause as much overhead as one of this size.
constexpr std::size_t kMinBudgetedSize = 500;

void pad_datagrams(std::span<OutgoingDatagram> datagrams, std::span<const std::uint16_t> indexes) {
  std::uint16_t padded_size = 0;
  std::size_t packet_byte_count = 0;
  std::size_t packet_count = 0;
  for (const std::uint16_t index : indexes) {
    padded_size = std::max(padded_size, datagrams[index].size);
    packet_byte_count += datagrams[index].packet_byte_count;
    packet_count += datagrams[index].packet_count;
  }
  // The last datagram of a GSO batch may be shorter.
  const OutgoingDatagram& last = datagrams[indexes.back()];
  const bool is_ipv4 = last.destination->address.family == Family::kIpv4;
  const std::size_t header_size =
      kEthernetOverhead + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kUdpHeaderSize;
  const std::size_t overhead = indexes.size() * header_size + (indexes.size() - 1) * padded_size +
                               last.size - packet_byte_count;
  if (100 * overhead >
      kMaxOverheadPercent * std::max(packet_byte_count, kMinBudgetedSize * packet_count))
    return;
  for (const std::uint16_t index : indexes.first(indexes.size() - 1)) {
    datagrams[index].size = std::min(padded_size, datagrams[index].max_size);
  }
}

}  // namespace

void DatagramLayout::allocate_datagrams(std::span<OutgoingDatagram> datagrams) {
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    path_queues_.add_item(datagrams[index].path_index, index);
  }
  std::size_t total_size = 0;
  path_queues_.consume_queues(
      [&](std::uint32_t /*path_index*/, std::span<const std::uint16_t> indexes) {
        if (indexes.size() > 1) pad_datagrams(datagrams, indexes);
        for (const std::uint16_t index : indexes) {
          source_port_queues_.add_item(datagrams[index].source_port_index, index);
          total_size += datagrams[index].size;
        }
      });
  if (total_size > storage_size_) {
    storage_size_ = 2 * total_size;
    storage_ = std::make_unique_for_overwrite<std::uint8_t[]>(storage_size_);
  }
  order_.clear();
  std::uint8_t* output = storage_.get();
  source_port_queues_.consume_queues(
      [&](std::uint32_t /*source_port_index*/, std::span<const std::uint16_t> indexes) {
        for (const std::uint16_t index : indexes) {
          datagrams[index].data = std::exchange(output, output + datagrams[index].size);
          order_.push_back(index);
        }
      });
}

}  // namespace zanmere
