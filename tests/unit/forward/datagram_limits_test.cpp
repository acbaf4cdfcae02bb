// Traffic at the limits of reassembly, acknowledgements and retention.

#include <gtest/gtest.h>

#include "unit/forward/alliance_fixture.h"

namespace zanmere {
namespace {

using enum Origin;

struct DatagramLimitsTest : testing::Test {
  static constexpr std::size_t kMib = 1 << 20;

  DatagramLimitsTest() {
    send_packet(64);
    deliver_datagrams(alice.exchange_control_datagrams(bob));
    exchange_acknowledgements();
  }

  std::vector<PortOutput> send_packet(std::uint16_t size, std::uint8_t dscp = 0) {
    Bytes packet = make_packet("10.1.1.1", "10.1.2.1", 0, size);
    packet[1] = dscp << 2;
    return alice.forward_datagrams(kInside, {packet});
  }
  /// Returns the number of delivered packets.
  std::size_t deliver_datagrams(const std::vector<PortOutput>& datagrams) {
    std::size_t count = 0;
    for (const PortOutput& datagram : datagrams)
      count += bob.forward_datagrams(kOutside, {datagram.bytes}).size();
    return count;
  }
  void advance_time(Duration duration) {
    alice.now.boot += duration;
    alice.now.wall += duration;
    bob.now = alice.now;
  }
  /// Returns the resends that follow.
  std::vector<PortOutput> exchange_acknowledgements() {
    advance_time(kMaxAcknowledgementDelay);
    return alice.exchange_control_datagrams(bob);
  }

  TestRouter alice{kAlice, {.recovery_memory = {.max_size = 16 * kMib}}};
  TestRouter bob{kBob};
};

TEST_F(DatagramLimitsTest, ReassemblesThousandsOfInterleavedPackets) {
  constexpr std::size_t kPacketCount = 3000;
  std::vector<PortOutput> second_fragments;
  for (std::size_t index = 0; index < kPacketCount; ++index) {
    const std::vector fragments = send_packet(1500);
    deliver_datagrams({fragments.at(0)});
    second_fragments.push_back(fragments.at(1));
  }
  EXPECT_EQ(deliver_datagrams(second_fragments), kPacketCount);
}

TEST_F(DatagramLimitsTest, AcknowledgesAWholeWindowWithinTheMinimumMtu) {
  constexpr std::size_t kPacketCount = 8100;
  for (std::size_t index = 0; index < kPacketCount; ++index) deliver_datagrams(send_packet(64));
  bob.control_outputs.clear();
  advance_time(kMaxAcknowledgementDelay);
  bob.forward_datagrams(kOutside, {});

  for (const PortOutput& output : bob.control_outputs)
    EXPECT_LE(kIpv4HeaderSize + kUdpHeaderSize + output.bytes.size(), 576);
  alice.forward_datagrams(kOutside, bob.take_control_datagrams(alice));
  EXPECT_EQ(alice.counters.forwarded_count.get_value(), 1 + kPacketCount);
}

TEST_F(DatagramLimitsTest, SplitsAndReassemblesWithAnExhaustedRetentionPool) {
  constexpr std::size_t kPacketCount = 1000;
  std::size_t delivered_count = 0;
  for (std::size_t index = 0; index < kPacketCount; ++index)
    delivered_count += deliver_datagrams(send_packet(9000));
  EXPECT_EQ(delivered_count, kPacketCount);

  std::string outcome;
  const Bytes reply = make_packet("10.1.2.1", "10.1.1.1", 0, 9000);
  const std::vector acknowledgements = bob.take_control_datagrams(alice);
  bob.forward_datagrams(kInside, {reply});
  for (const PortOutput& fragment : bob.exchange_control_datagrams(alice))
    outcome += alice.get_outcome(kOutside, fragment.bytes);
  EXPECT_EQ(outcome, "deliver");

  alice.forward_datagrams(kOutside, acknowledgements);
  exchange_acknowledgements();
  EXPECT_EQ(alice.counters.forwarded_count.get_value(), 2 + kPacketCount);
}

TEST_F(DatagramLimitsTest, StalledPeerPinsFewRetentionBlocks) {
  const Bytes sparse_packet = make_packet("10.1.1.1", "10.2.0.1", 0, 64);
  alice.forward_datagrams(kInside, {sparse_packet});
  for (const std::uint8_t number : kBorders) {
    TestRouter border(number);
    alice.exchange_control_datagrams(border);
  }
  alice.forward_datagrams(kInside, {sparse_packet});
  advance_time(50ms);

  // Each round fills more than one of the pool's 24 blocks.
  for (int round = 0; round < 30; ++round) {
    ASSERT_EQ(alice.forward_datagrams(kInside, {sparse_packet}).size(), 1);
    for (int index = 0; index < 256; ++index) deliver_datagrams(send_packet(1200));
    alice.exchange_control_datagrams(bob);
  }

  // The first packet is lost, and only a retained one can be resent.
  send_packet(1200);
  deliver_datagrams(send_packet(1200));
  std::size_t resent_count = 0;
  for (int round = 0; round < 5; ++round)
    resent_count += deliver_datagrams(exchange_acknowledgements());
  EXPECT_EQ(resent_count, 1);
}

struct DelayedClassTest : DatagramLimitsTest,
                          testing::WithParamInterface<std::tuple<std::pair<int, int>, bool>> {};

TEST_P(DelayedClassTest, LosesNoPacketThatIsDelayedByMoreThanAReplayWindow) {
  constexpr std::size_t kRoundCount = 20;
  constexpr std::size_t kBulkCount = ReplayWindow::kSize + 100;
  const auto [delayed_dscp, bulk_dscp] = std::get<0>(GetParam());
  alice.tags_in_place = std::get<1>(GetParam());
  std::size_t delivered_count = 0;
  std::vector<PortOutput> delayed;
  for (std::size_t round = 0; round < kRoundCount; ++round) {
    std::ranges::copy(send_packet(round % 2 == 0 ? 64 : 1500, delayed_dscp),
                      std::back_inserter(delayed));
    for (std::size_t index = 0; index < kBulkCount; ++index)
      deliver_datagrams(send_packet(64, bulk_dscp));
    delivered_count += deliver_datagrams(delayed);
    delayed = exchange_acknowledgements();
  }
  EXPECT_EQ(delivered_count, kRoundCount);
  EXPECT_EQ(alice.counters.forwarded_count.get_value(), 1 + kRoundCount * (1 + kBulkCount));
}

INSTANTIATE_TEST_SUITE_P(Classes, DelayedClassTest,
                         testing::Combine(testing::Values(std::pair(8, 0), std::pair(0, 46)),
                                          testing::Bool()));

/// Adds one of the two fragments of a packet. Returns whether that completes it.
bool add_fragment(Reassembler& reassembler, std::uint32_t sender_id, std::uint32_t packet_index,
                  std::uint8_t fragment_index) {
  const FragmentHeader fragment{1500, fragment_index, 2};
  TagHeader header{};
  header.sender_id = sender_id;
  header.sequence = 2 * packet_index + fragment_index;
  Bytes datagram(sizeof header + sizeof fragment + fragment.get_size());
  std::memcpy(datagram.data(), &header, sizeof header);
  std::memcpy(&datagram[sizeof header], &fragment, sizeof fragment);
  const std::optional result = reassembler.add_fragment(datagram, 0);
  return result && !result->bytes.empty();
}

TEST(ReassemblerTest, EvictsTheOldestPacketsOfTheLargestPeerAndExpiredOnes) {
  constexpr std::uint32_t kPacketCount = (16 << 20) / 1500;
  Reassembler reassembler;
  add_fragment(reassembler, 1, 0, 0);
  for (std::uint32_t index = 0; index <= kPacketCount; ++index)
    add_fragment(reassembler, 2, index, 0);
  EXPECT_TRUE(add_fragment(reassembler, 1, 0, 1));
  EXPECT_FALSE(add_fragment(reassembler, 2, 0, 1));

  reassembler.expire_packets();
  reassembler.expire_packets();
  EXPECT_TRUE(add_fragment(reassembler, 2, kPacketCount / 2, 1));
  reassembler.expire_packets();
  EXPECT_FALSE(add_fragment(reassembler, 2, kPacketCount, 1));
}

}  // namespace
}  // namespace zanmere
