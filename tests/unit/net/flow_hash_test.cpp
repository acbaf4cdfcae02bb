#include <gtest/gtest.h>

#include <set>

#include "net/ip_packet.h"

namespace zanmere {
namespace {

struct FlowHashCase {
  const char* name;
  bool is_ipv6;
  std::uint8_t protocol;
  /// The start of the payload, which has 32 bytes.
  Bytes header;
  /// The offsets of the bytes that change the hash, from the start of the payload. The offset -37
  /// is the end of the flow label.
  std::set<int> expected_offsets;
};

const FlowHashCase kCases[] = {
    {"Tcp", true, IPPROTO_TCP, {}, {0, 1, 2, 3}},
    {"Sctp", false, IPPROTO_SCTP, {}, {0, 1, 2, 3}},
    {"Icmp", false, IPPROTO_ICMP, {}, {}},
    {"GreWithKey", false, IPPROTO_GRE, {0x20}, {4, 5, 6, 7}},
    {"GreWithChecksumAndKey", true, IPPROTO_GRE, {0xa0}, {8, 9, 10, 11}},
    {"GreWithoutKey", true, IPPROTO_GRE, {0x10}, {-37}},
    {"Pptp", false, IPPROTO_GRE, {0x30, 1}, {6, 7}},
    {"Esp", false, IPPROTO_ESP, {}, {0, 1, 2, 3}},
    {"Ah", false, IPPROTO_AH, {}, {4, 5, 6, 7}},
    {"EspInUdp", false, IPPROTO_UDP, {0x11, 0x94, 0x11, 0x94}, {0, 1, 2, 3, 8, 9, 10, 11}},
    {"ClientOnIpsecPort", false, IPPROTO_UDP, {0x01, 0xbb, 0x11, 0x94}, {0, 1, 2, 3}},
    {"Gtp",
     false,
     IPPROTO_UDP,
     {8, 0x68, 8, 0x68, 0, 32, 0, 0, 0x30, 0xff, 0, 16},
     {0, 1, 2, 3, 12, 13, 14, 15}},
    {"ClientOnGtpPort", false, IPPROTO_UDP, {1, 0xbb, 8, 0x68, 0, 32, 0, 0, 0x30}, {0, 1, 2, 3}},
    {"IpInIpv6", true, IPPROTO_IPIP, {}, {-37}},
    {"Ipv6Fragment", true, IPPROTO_FRAGMENT, {}, {-37}},
};

Bytes make_packet(const FlowHashCase& test_case, std::uint8_t payload_size) {
  Bytes packet(test_case.is_ipv6 ? kIpv6HeaderSize : kIpv4HeaderSize);
  const std::size_t size = packet.size() + payload_size;
  packet[0] = test_case.is_ipv6 ? 0x60 : 0x45;
  packet[test_case.is_ipv6 ? 5 : 3] = test_case.is_ipv6 ? payload_size : size;
  packet[test_case.is_ipv6 ? 6 : 9] = test_case.protocol;
  std::ranges::copy(test_case.header, std::back_inserter(packet));
  packet.resize(size);
  packet.shrink_to_fit();
  return packet;
}

struct FlowHashTest : testing::TestWithParam<FlowHashCase> {};

TEST_P(FlowHashTest, DependsOnExactlyTheFieldsOfTheFlow) {
  constexpr int kPayloadSize = 32;
  const Bytes packet = make_packet(GetParam(), kPayloadSize);
  std::set<int> offsets;
  const auto change_byte = [&](int offset) {
    Bytes changed = packet;
    changed[packet.size() - kPayloadSize + offset] ^= 8;
    if (hash_flow(changed) != hash_flow(packet)) offsets.insert(offset);
  };
  for (int offset = 0; offset < kPayloadSize; ++offset) change_byte(offset);
  if (GetParam().is_ipv6) change_byte(-37);
  EXPECT_EQ(offsets, GetParam().expected_offsets);
}

TEST_P(FlowHashTest, IgnoresBytesAfterATruncatedHeader) {
  for (std::uint8_t payload_size = 0; payload_size < 20; ++payload_size) {
    const Bytes packet = make_packet(GetParam(), payload_size);
    Bytes buffer = packet;
    buffer.resize(packet.size() + 20, 0xff);
    EXPECT_EQ(hash_flow(ByteView(buffer).first(packet.size())), hash_flow(packet));
  }
}

TEST(FlowHashFragmentTest, IgnoresThePayloadOfIpv4Fragments) {
  Bytes first = make_packet({"Esp", false, IPPROTO_ESP, {1, 2, 3, 4}}, 32);
  Bytes last = make_packet({"Esp", false, IPPROTO_ESP, {5, 6, 7, 8}}, 32);
  first[6] = 0x20;
  last[7] = 4;
  EXPECT_EQ(hash_flow(first), hash_flow(last));
}

INSTANTIATE_TEST_SUITE_P(Protocols, FlowHashTest, testing::ValuesIn(kCases),
                         [](const auto& entry) { return entry.param.name; });

}  // namespace
}  // namespace zanmere
