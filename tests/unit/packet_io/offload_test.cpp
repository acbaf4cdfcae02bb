#include "packet_io/tun/offload.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include <boost/endian/conversion.hpp>
#include <random>

#include "net/address.h"
#include "unit/packet_io/offload_support.h"

namespace zanmere {
namespace {

using boost::endian::store_big_u16;
using boost::endian::store_big_u32;

constexpr std::size_t kTcpHeaderSize = 24;
constexpr std::uint16_t kChecksumOffset = 16;

std::uint16_t sum_bytewise(ByteView bytes, std::uint64_t sum = 0) {
  for (std::size_t index = 0; index < bytes.size(); ++index)
    sum += bytes[index] << (index % 2 == 0 ? 8 : 0);
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

struct Segment {
  std::size_t index = 0;
  std::size_t stream_offset = 0;
  std::size_t payload_size = 100;
  std::uint8_t flags = TH_ACK;
  bool has_partial_checksum = false;
};

class OffloadTest : public testing::TestWithParam<Family> {
 protected:
  static bool is_ipv4() { return GetParam() == Family::kIpv4; }
  static std::uint16_t get_tcp_offset() { return is_ipv4() ? 20 : 40; }
  static Offload make_offload(std::uint16_t segment_size) {
    return {.transport_offset = get_tcp_offset(),
            .checksum_offset = kChecksumOffset,
            .segment_size = segment_size};
  }

  /// The identifier and the sequence number wrap after the first segment.
  static Bytes build_segment(const Segment& segment) {
    Bytes packet(get_tcp_offset() + kTcpHeaderSize + segment.payload_size);
    const auto ip = std::span(packet).first(get_tcp_offset());
    const auto tcp = std::span(packet).subspan(get_tcp_offset());
    if (is_ipv4()) {
      parse_hex("450000000000400040060000c0000201c6336401", ip);
      store_big_u16(&ip[2], packet.size());
      store_big_u16(&ip[4], segment.index - 1);
      store_big_u16(&ip[10], ~sum_bytewise(ip));
    } else {
      parse_hex("6000000000000640", ip.first(8));
      store_address(parse_address("2001:db8::1"), &ip[8]);
      store_address(parse_address("2001:db8::2"), &ip[24]);
      store_big_u16(&ip[4], tcp.size());
    }
    parse_hex("9c400050000000000a0b0c0d600020000000000001010101", tcp.first(kTcpHeaderSize));
    store_big_u32(&tcp[4], segment.stream_offset - 1);
    tcp[13] = segment.flags;
    for (std::size_t index = 0; index < segment.payload_size; ++index)
      tcp[kTcpHeaderSize + index] = (segment.stream_offset + index) % 251;
    const std::uint16_t partial_sum = sum_bytewise(ip.last(is_ipv4() ? 8 : 32), 6 + tcp.size());
    store_big_u16(&tcp[kChecksumOffset],
                  segment.has_partial_checksum ? partial_sum : ~sum_bytewise(tcp, partial_sum));
    return packet;
  }

  /// Returns consecutive segments, the last with `last_flags`.
  static std::vector<Bytes> build_segments(const std::vector<std::size_t>& payload_sizes,
                                           std::uint8_t last_flags = TH_ACK) {
    std::vector<Bytes> segments;
    for (Segment segment; segment.index < payload_sizes.size(); ++segment.index) {
      segment.payload_size = payload_sizes[segment.index];
      if (segment.index + 1 == payload_sizes.size()) segment.flags = last_flags;
      segments.push_back(build_segment(segment));
      segment.stream_offset += segment.payload_size;
    }
    return segments;
  }
};

TEST_P(OffloadTest, CompletesPartialChecksumAndKeepsCompleteOne) {
  for (std::size_t size = 0; size < 80; ++size) {
    const std::vector<Bytes> expected{build_segment({.payload_size = size})};
    const Bytes packet = build_segment({.payload_size = size, .has_partial_checksum = true});
    EXPECT_EQ(segment_packet(packet, make_offload(0)), expected);
    EXPECT_EQ(segment_packet(expected[0], {}), expected);
  }
}

TEST_P(OffloadTest, SegmentsCarryFinAndPushOnlyAtTheEnd) {
  constexpr std::uint8_t kFlags = TH_ACK | TH_PUSH | TH_FIN;
  for (const std::size_t last_size : {1, 1000, 1001}) {
    const Bytes packet = build_segment(
        {.payload_size = 2002 + last_size, .flags = kFlags, .has_partial_checksum = true});
    EXPECT_EQ(segment_packet(packet, make_offload(1001)),
              build_segments({1001, 1001, last_size}, kFlags));
  }
}

TEST_P(OffloadTest, TruncatedPacketBecomesOneEmptyPacket) {
  for (Bytes packet = build_segment({.payload_size = 0}); !packet.empty(); packet.pop_back()) {
    EXPECT_EQ(segment_packet(Bytes(packet), make_offload(1000)), std::vector<Bytes>(1));
  }
}

TEST_P(OffloadTest, CoalescingInvertsSegmentation) {
  constexpr std::uint8_t kFlags = TH_ACK | TH_PUSH;
  Bytes expected =
      build_segment({.payload_size = 2500, .flags = kFlags, .has_partial_checksum = true});
  expected.resize(get_tcp_offset() + kTcpHeaderSize);

  const CoalescedPacket result = coalesce_segments(build_segments({1000, 1000, 500}, kFlags));

  EXPECT_EQ(result.packet_count, 3);
  EXPECT_EQ(Bytes(result.header.begin(), result.header.begin() + result.header_size), expected);
  EXPECT_EQ(result.offload.transport_offset, get_tcp_offset());
  EXPECT_EQ(result.offload.checksum_offset, kChecksumOffset);
  EXPECT_EQ(result.offload.segment_size, 1000);
}

TEST_P(OffloadTest, CoalescingStopsAtEachLimit) {
  const std::pair<std::vector<std::size_t>, std::size_t> test_cases[] = {
      {{100}, 1},
      {{0, 0}, 1},
      {{100, 0}, 1},
      {{100, 101}, 1},
      {{100, 99, 99}, 2},
      {{7, 7}, 1},
      {{8, 8}, 2},
      {std::vector<std::size_t>(70, 10), kMaxCoalescedPacketCount},
      {std::vector<std::size_t>(50, 1400), 46}};
  for (const auto& [payload_sizes, expected_count] : test_cases) {
    EXPECT_EQ(coalesce_segments(build_segments(payload_sizes)).packet_count, expected_count)
        << testing::PrintToString(payload_sizes);
  }
}

TEST_P(OffloadTest, CoalescingStopsAfterShortOrPushedSegment) {
  for (auto segments : {build_segments({100, 99}), build_segments({100, 100}, TH_ACK | TH_PUSH)}) {
    segments.push_back(build_segment({.index = 2, .stream_offset = 200}));
    EXPECT_EQ(coalesce_segments(segments).packet_count, 2);
  }
}

TEST_P(OffloadTest, NeverCoalescesCorruptedSegment) {
  const std::vector<Bytes> intact_segments = build_segments({30, 30, 30});
  for (std::size_t index = 0; index < intact_segments.size(); ++index) {
    for (std::size_t bit = 0; bit < 8 * intact_segments[index].size(); ++bit) {
      std::vector<Bytes> segments = intact_segments;
      segments[index][bit / 8] ^= 1 << (bit % 8);
      ASSERT_EQ(coalesce_segments(segments).packet_count, std::max<std::size_t>(index, 1))
          << "index=" << index << " bit=" << bit;
    }
  }
}

TEST_P(OffloadTest, ArbitraryOffloadNeverGrowsPacket) {
  std::mt19937 random;
  const auto draw_value = [&] { return static_cast<std::uint16_t>(random() % 100); };
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const Bytes packet = build_segment({.stream_offset = random(), .payload_size = draw_value()});
    for (const Bytes& segment :
         segment_packet(packet, {draw_value(), draw_value(), draw_value()})) {
      ASSERT_LE(segment.size(), packet.size()) << "iteration=" << iteration;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Families, OffloadTest, testing::Values(Family::kIpv4, Family::kIpv6));

}  // namespace
}  // namespace zanmere
