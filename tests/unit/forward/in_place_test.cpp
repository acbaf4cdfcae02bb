// Tagging a packet in the frame in which it has arrived.

#include <gtest/gtest.h>

#include "unit/forward/alliance_fixture.h"

namespace zanmere {
namespace {

using enum Origin;

Bytes build_packet(std::uint16_t size) { return make_packet("10.1.1.1", "10.1.2.1", 0, size); }

struct InPlaceTest : testing::Test {
  InPlaceTest() {
    alice.tags_in_place = true;
    connect_router(alice, bob);
  }

  static void connect_router(TestRouter& sender, TestRouter& receiver) {
    sender.forward_datagrams(kInside, {build_packet(1000)});
    for (const PortOutput& output : sender.exchange_control_datagrams(receiver))
      receiver.forward_datagrams(kOutside, {output.bytes});
    sender.exchange_control_datagrams(receiver);
  }

  std::vector<Bytes> deliver_datagrams(const std::vector<PortOutput>& datagrams) {
    std::vector<Bytes> packets;
    for (const PortOutput& datagram : datagrams) {
      for (const PortOutput& output : bob.forward_datagrams(kOutside, {datagram.bytes}))
        packets.push_back(output.bytes);
    }
    return packets;
  }

  TestRouter alice{kAlice};
  TestRouter bob{kBob};
};

TEST_F(InPlaceTest, BuildsTheSameDatagramsAsACopy) {
  TestRouter copier(kAlice, {.use_bundles = false});
  TestRouter other_bob(kBob);
  connect_router(copier, other_bob);
  std::vector<Bytes> packets;
  for (std::size_t index = 0; index < 2 * kFrameGroupSize + 1; ++index) {
    packets.push_back(build_packet(28 + 9 * index));
    packets.back()[1] = index;
    packets.back()[19] = index;
  }
  const std::vector<PortOutput> expected = copier.forward_datagrams(kInside, packets);
  const std::vector<PortOutput> outputs = alice.forward_datagrams(kInside, packets);
  ASSERT_EQ(outputs.size(), packets.size());
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    const auto list_fields = [](const PortOutput& output) {
      return std::tie(output.bytes, output.destination, output.source_port_index,
                      output.traffic_class);
    };
    EXPECT_EQ(outputs[index].frame_index, index);
    EXPECT_EQ(list_fields(outputs[index]), list_fields(expected.at(index))) << "index=" << index;
  }
}

TEST_F(InPlaceTest, UnreadyBorderWithoutTransfersCopiesNoPacket) {
  TestRouter border(kBorders[0]);
  TestRouter remote_border(kRemoteBorder);
  border.tags_in_place = border.snapshot.is_shutting_down = true;
  DatagramSealer sealer = alice.make_sealer(kBorders[0]);
  const auto forward_packet = [&] {
    const Bytes packet = make_packet("10.1.1.1", "10.2.0.1");
    return border.forward_datagrams(kOutside, {sealer.seal_packet(0, border.now.wall, packet)});
  };
  forward_packet();
  ASSERT_EQ(border.exchange_control_datagrams(remote_border).size(), 1);
  border.now = make_instant(5s + kRouteCheckInterval);
  forward_packet();
  border.exchange_control_datagrams(remote_border);

  EXPECT_EQ(forward_packet().at(0).frame_index, 0);
}

TEST_F(InPlaceTest, NoPacketOvertakesFragments) {
  const std::vector packets{build_packet(64), build_packet(3000), build_packet(65)};
  EXPECT_EQ(deliver_datagrams(alice.forward_datagrams(kInside, packets)), packets);
}

TEST_F(InPlaceTest, UsesTheKeyOfANewEpochAtOnce) {
  const std::vector<Bytes> packets{build_packet(64)};
  const Duration time_to_rotation =
      kRotationPeriod - alice.now.wall.time_since_epoch() % kRotationPeriod;
  // No timer runs between the last two packets.
  for (const Duration time : {time_to_rotation - 2ms, time_to_rotation - 1ms, time_to_rotation}) {
    alice.now = bob.now = make_instant(5s + time);
    EXPECT_EQ(deliver_datagrams(alice.forward_datagrams(kInside, packets)), packets);
    if (time < time_to_rotation - 1ms) alice.exchange_control_datagrams(bob);
  }
}

TEST_F(InPlaceTest, ResendsALostPacket) {
  const std::vector packets{build_packet(64), build_packet(1200)};
  std::vector<PortOutput> outputs = alice.forward_datagrams(kInside, packets);
  ASSERT_EQ(outputs.at(0).frame_index, 0);
  EXPECT_EQ(deliver_datagrams({outputs.at(1)}), std::vector<Bytes>{packets[1]});
  std::vector<Bytes> resent_packets;
  for (int step = 1; step < 50; ++step) {
    alice.now = bob.now = make_instant(5s + step * 10ms);
    bob.forward_datagrams(kOutside, {});
    outputs = alice.exchange_control_datagrams(bob);
    std::ranges::copy(deliver_datagrams(outputs), std::back_inserter(resent_packets));
  }
  EXPECT_EQ(resent_packets, std::vector<Bytes>{packets[0]});
}

}  // namespace
}  // namespace zanmere
