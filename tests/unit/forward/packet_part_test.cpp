// Split packets whose parts share datagrams with other packets.

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "unit/forward/alliance_fixture.h"

namespace zanmere {
namespace {

using enum Origin;

std::vector<Bytes> list_bytes(const std::vector<PortOutput>& outputs) {
  std::vector<Bytes> result;
  std::ranges::transform(outputs, std::back_inserter(result), &PortOutput::bytes);
  return result;
}

struct PacketPartTest : testing::Test {
  static constexpr std::size_t kMaxDatagramSize = 1472;

  explicit PacketPartTest(ProtocolVersion version = kPacketPartVersion) {
    AllianceState region = make_region();
    region.active_version = version;
    alice.install_state(Side::kUpper, region);
    bob.install_state(Side::kUpper, region);
    // The first packet starts the search for the path MTU.
    alice.forward_datagrams(kInside, {make_numbered_packet(1400)});
    for (int round = 0; round < 4; ++round) exchange_datagrams();
    initial_count = alice.counters.forwarded_count.get_value();
  }

  /// Each packet differs from the others in every byte of its payload.
  Bytes make_numbered_packet(std::uint16_t size, std::uint8_t flow_index = 0) {
    Bytes packet = make_packet("10.1.1.1", "10.1.2.1", 0, size);
    for (std::size_t index = 28; index < size; ++index) packet[index] = packet_count + index % 251;
    packet[15] = 1 + flow_index;
    ++packet_count;
    return packet;
  }
  std::vector<Bytes> make_packets(const std::vector<std::uint16_t>& sizes) {
    std::vector<Bytes> packets;
    packets.reserve(sizes.size());
    for (const std::uint16_t size : sizes) packets.push_back(make_numbered_packet(size));
    return packets;
  }
  std::vector<Bytes> send_packets(const std::vector<Bytes>& packets) {
    return list_bytes(alice.forward_datagrams(kInside, packets));
  }
  std::vector<Bytes> deliver_datagrams(const std::vector<Bytes>& datagrams) {
    return list_bytes(bob.forward_datagrams(kOutside, datagrams));
  }
  /// Advances the time, and returns the packets that resends deliver.
  std::vector<Bytes> exchange_datagrams() {
    alice.now.boot += 20ms;
    alice.now.wall += 20ms;
    bob.now = alice.now;
    return deliver_datagrams(list_bytes(alice.exchange_control_datagrams(bob)));
  }

  TestRouter alice{kAlice};
  TestRouter bob{kBob};
  std::size_t packet_count = 0;
  std::uint64_t initial_count = 0;
};

TEST_F(PacketPartTest, FillsEachDatagram) {
  const std::vector packets = make_packets({64, 1500, 1500, 200, 1500, 1500, 64, 1500});
  const std::vector datagrams = send_packets(packets);
  ASSERT_EQ(datagrams.size(), 6);
  for (const Bytes& datagram : std::span(datagrams).first(5))
    EXPECT_EQ(datagram.size(), kMaxDatagramSize);
  EXPECT_EQ(deliver_datagrams(datagrams), packets);
  EXPECT_TRUE(deliver_datagrams(datagrams).empty());
}

TEST_F(PacketPartTest, SplitsAPacketIntoNoMorePartsThanNecessary) {
  const std::vector datagrams = send_packets(make_packets({1360, 1500}));
  ASSERT_EQ(datagrams.size(), 3);
  EXPECT_EQ(deliver_datagrams({datagrams[1], datagrams[2]}).size(), 1);
}

RC_GTEST_FIXTURE_PROP(PacketPartTest, KeepsTheContentAndOrderOfEachFlow, ()) {
  const auto size = rc::gen::oneOf(rc::gen::inRange(40, 200), rc::gen::inRange(40, 1425),
                                   rc::gen::inRange(1420, 1501), rc::gen::inRange(1500, 9001));
  std::vector<Bytes> packets;
  for (const int packet_size : *rc::gen::container<std::vector<int>>(rc::gen::resize(100, size)))
    packets.push_back(make_numbered_packet(packet_size, *rc::gen::inRange(0, 4)));
  std::vector delivered = deliver_datagrams(send_packets(packets));
  const auto get_flow = [](const Bytes& packet) { return packet[15]; };
  std::ranges::stable_sort(packets, {}, get_flow);
  std::ranges::stable_sort(delivered, {}, get_flow);
  RC_ASSERT(delivered == packets);
}

struct LostPartTest : PacketPartTest, testing::WithParamInterface<int> {};

TEST_P(LostPartTest, ResendsOnlyThePacketsOfTheLostDatagram) {
  std::vector packets = make_packets({64, 1500, 200, 1500, 1500, 64, 3000, 64});
  std::vector datagrams = send_packets(packets);
  ASSERT_EQ(datagrams.size(), 6);
  datagrams.erase(datagrams.begin() + GetParam());
  std::ranges::reverse(datagrams);
  std::vector delivered = deliver_datagrams(datagrams);
  const std::size_t missing_count = packets.size() - delivered.size();
  for (int round = 0; round < 20; ++round)
    std::ranges::copy(exchange_datagrams(), std::back_inserter(delivered));

  std::ranges::sort(packets);
  std::ranges::sort(delivered);
  EXPECT_EQ(delivered, packets);
  EXPECT_EQ(alice.counters.resent_count.get_value(), missing_count);
  EXPECT_EQ(alice.counters.forwarded_count.get_value() - initial_count, packets.size());
}

INSTANTIATE_TEST_SUITE_P(Datagrams, LostPartTest, testing::Range(0, 6));

struct InactivePartTest : PacketPartTest {
  InactivePartTest() : PacketPartTest(kPacketPartVersion - 1) {}
};

TEST_F(InactivePartTest, SendsFragments) {
  const std::vector datagrams = send_packets(make_packets({1500}));
  ASSERT_EQ(datagrams.size(), 2);
  for (const Bytes& datagram : datagrams)
    EXPECT_EQ(load_tag_header(datagram).type, DatagramType::kFragment);
}

// The gap between such parts would expose the bytes of another sender's packet.
TEST(ReassemblerPartTest, CompletesNoPacketFromRepeatedOrOverlappingParts) {
  Reassembler reassembler;
  const Bytes bytes(100);
  const auto add_part = [&](std::uint8_t index, std::uint16_t first_size) {
    const PartHeader header{
        .index = index, .total_size = 100, .first_size = first_size, .later_size = 25};
    return reassembler.add_part({}, {header, ByteView(bytes).first(header.get_size())}, 0)
        .bytes.size();
  };
  EXPECT_EQ(add_part(0, 50) + add_part(0, 50) + add_part(1, 50) + add_part(1, 25), 0);
  EXPECT_EQ(add_part(2, 50), 100);
}

TEST(PartHeaderTest, RejectsAnEmptyOrTruncatedPart) {
  const auto is_valid = [](std::uint8_t index, std::size_t size) {
    const PartHeader header{.index = index, .total_size = 100, .first_size = 70, .later_size = 50};
    Bytes bytes(sizeof header + size);
    std::memcpy(bytes.data(), &header, sizeof header);
    ByteView payload = bytes;
    return take_part(payload).has_value();
  };
  EXPECT_TRUE(is_valid(0, 70));
  EXPECT_FALSE(is_valid(0, 69));
  EXPECT_TRUE(is_valid(1, 30));
  EXPECT_FALSE(is_valid(2, 30));
}

}  // namespace
}  // namespace zanmere
