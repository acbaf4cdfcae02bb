#include "lab/load/test_packet.h"

#include <netinet/in.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "net/checksum.h"
#include "net/ip_packet.h"

namespace zanmere {
namespace {

using boost::endian::load_big_u32;
using boost::endian::load_big_u64;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;
using boost::endian::store_big_u64;

constexpr std::uint8_t kHopLimit = 64;
/// The two UDP ports, read as one number, are this value plus the flow index.
constexpr std::uint32_t kFirstPortPair = 0x8000'0001;
constexpr std::size_t kFillerOffsetCount = 4096;

// Offsets from the start of the UDP header.
constexpr std::size_t kUdpLengthOffset = 4;
constexpr std::size_t kKindAndTimeOffset = 8;
constexpr std::size_t kSequenceOffset = 16;
constexpr std::size_t kHashOffset = 20;
constexpr unsigned kTimeBitCount = 56;

constexpr std::size_t get_udp_offset(Family family) {
  return family == Family::kIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
}

const std::uint8_t* get_udp_header(ByteView packet) {
  return packet.data() + get_udp_offset(packet[0] >> 4 == 4 ? Family::kIpv4 : Family::kIpv6);
}

}  // namespace

TestPacketCodec::TestPacketCodec(std::span<const TrafficFlow> flows, std::uint64_t random_seed)
    : filler_(kFillerOffsetCount + kMaxTestPacketSize), random_seed_(mix_bits(random_seed)) {
  std::ranges::generate(filler_, TrafficRandom(random_seed));
  for (const TrafficFlow& flow : flows) {
    templates_.push_back(make_template(flow, templates_.size()));
  }
}

TestPacketCodec::FlowTemplate TestPacketCodec::make_template(const TrafficFlow& flow,
                                                             std::uint32_t flow_index) {
  FlowTemplate result{.destination_index = flow.destination_index, .family = flow.source.family};
  auto& headers = result.headers;
  if (result.family == Family::kIpv4) {
    headers = {0x45, 0, 0, 0, 0, 0, 0x40, 0, kHopLimit, IPPROTO_UDP};
    store_address(flow.source, &headers[12]);
    store_address(flow.destination, &headers[16]);
    result.ipv4_header_sum = sum_words(std::span(headers).first(kIpv4HeaderSize));
  } else {
    headers = {0x60, 0, 0, 0, 0, 0, IPPROTO_UDP, kHopLimit};
    store_address(flow.source, &headers[8]);
    store_address(flow.destination, &headers[24]);
  }
  store_big_u32(&headers[get_udp_offset(result.family)], kFirstPortPair + flow_index);
  return result;
}

ByteView TestPacketCodec::write_head(const TestPacketStamp& stamp, std::size_t size,
                                     std::uint8_t* head) const noexcept {
  const FlowTemplate& flow = templates_[stamp.flow_index];
  const std::size_t udp_offset = get_udp_offset(flow.family);
  std::memset(head, 0, kMinTestPacketSize);
  std::memcpy(head, flow.headers.data(), flow.headers.size());
  if (flow.family == Family::kIpv4) {
    store_big_u16(head + 2, size);
    store_big_u16(head + 10, ~fold_sum(flow.ipv4_header_sum + size));
  } else {
    store_big_u16(head + 4, size - udp_offset);
  }

  const std::uint64_t kind_and_time =
      static_cast<std::uint64_t>(stamp.kind) << kTimeBitCount | stamp.send_time.count();
  const std::uint64_t identity = std::uint64_t{stamp.flow_index} << 32 | stamp.sequence;
  const std::uint64_t hash = mix_bits(mix_bits(random_seed_ + kind_and_time) + identity) + size;
  std::uint8_t* udp = head + udp_offset;
  store_big_u16(udp + kUdpLengthOffset, size - udp_offset);
  store_big_u64(udp + kKindAndTimeOffset, kind_and_time);
  store_big_u32(udp + kSequenceOffset, stamp.sequence);
  store_big_u32(udp + kHashOffset, hash);
  return ByteView(filler_).subspan(hash % kFillerOffsetCount, size - kMinTestPacketSize);
}

void TestPacketCodec::write_packet(const TestPacketStamp& stamp,
                                   std::span<std::uint8_t> packet) const noexcept {
  const ByteView tail = write_head(stamp, packet.size(), packet.data());
  std::memcpy(packet.data() + kMinTestPacketSize, tail.data(), tail.size());
}

std::optional<std::uint32_t> TestPacketCodec::find_flow_index(ByteView packet) const noexcept {
  if (packet.size() < kMinTestPacketSize || packet.size() > kMaxTestPacketSize) return std::nullopt;
  const std::uint32_t flow_index = load_big_u32(get_udp_header(packet)) - kFirstPortPair;
  return flow_index < templates_.size() ? std::optional(flow_index) : std::nullopt;
}

std::optional<TestPacketStamp> TestPacketCodec::verify_packet(ByteView packet) const noexcept {
  const std::optional<std::uint32_t> flow_index = find_flow_index(packet);
  if (!flow_index) return std::nullopt;
  const std::uint8_t* udp = get_udp_header(packet);
  const std::uint64_t kind_and_time = load_big_u64(udp + kKindAndTimeOffset);
  const TestPacketStamp stamp{.flow_index = *flow_index,
                              .sequence = load_big_u32(udp + kSequenceOffset),
                              .send_time = Duration(kind_and_time % (1ULL << kTimeBitCount)),
                              .kind = static_cast<TestPacketKind>(kind_and_time >> kTimeBitCount)};

  std::array<std::uint8_t, kMinTestPacketSize> head;
  const ByteView tail = write_head(stamp, packet.size(), head.data());
  const bool is_intact = std::memcmp(packet.data(), head.data(), head.size()) == 0 &&
                         std::memcmp(packet.data() + head.size(), tail.data(), tail.size()) == 0;
  return is_intact ? std::optional(stamp) : std::nullopt;
}

}  // namespace zanmere
