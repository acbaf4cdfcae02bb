// Traffic at the limits of reassembly, acknowledgements and retention.

#include <gtest/gtest.h>

#include <deque>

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
  /// Passes the acknowledgements of `bob` to `alice`, after `alter` has changed their headers.
  void forge_acknowledgements(const std::function<void(AcknowledgementHeader&)>& alter) {
    bob.forward_datagrams(kOutside, {});
    for (Bytes& datagram : bob.take_control_datagrams(alice)) {
      if (load_tag_header(datagram).type != DatagramType::kAcknowledgement ||
          datagram.size() == kTagHeaderSize)
        continue;
      alter(*reinterpret_cast<AcknowledgementHeader*>(&datagram[kTagHeaderSize]));
      const std::array datagrams{std::span(datagram)};
      bob_sealer.seal_datagrams(DatagramType::kAcknowledgement, 0, bob.now.wall, datagrams);
      alice.forward_datagrams(kOutside, {datagram});
    }
  }

  TestRouter alice{kAlice, {.recovery_memory = {.max_size = 16 * kMib}}};
  TestRouter bob{kBob};
  DatagramSealer bob_sealer = bob.make_sealer(kAlice);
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

TEST_F(DatagramLimitsTest, FalseEchoValuesDelayNoResendToAnotherPeer) {
  const Bytes remote_packet = make_packet("10.1.1.1", "10.2.0.1", 0, 64);
  std::deque<TestRouter> borders(std::begin(kBorders), std::end(kBorders));
  const auto run_borders = [&](Duration duration) {
    for (; duration > 0ms; duration -= 5ms) {
      advance_time(5ms);
      std::vector<PortOutput> outputs = alice.forward_datagrams(kOutside, {});
      for (TestRouter& border : borders) {
        border.now = alice.now;
        std::ranges::copy(alice.exchange_control_datagrams(border), std::back_inserter(outputs));
      }
      for (TestRouter& border : borders) {
        for (const PortOutput& output : outputs) border.forward_datagrams(kOutside, {output.bytes});
      }
    }
  };
  alice.forward_datagrams(kInside, {remote_packet});
  for (int round = 0; round < 8; ++round) {
    run_borders(kMaxAcknowledgementDelay);
    deliver_datagrams(send_packet(64));
    forge_acknowledgements([](auto& header) { header.echo_ns -= Duration(1400ms).count(); });
  }
  // The true round trip of the first packet makes the timeout of the second one overdue.
  deliver_datagrams(send_packet(64));
  send_packet(64);
  run_borders(1s);
  ASSERT_EQ(alice.counters.resent_count.get_value(), 0);
  forge_acknowledgements([](auto&) {});
  ASSERT_EQ(alice.counters.failover_count.get_value(), 0);

  borders.clear();
  ASSERT_EQ(alice.forward_datagrams(kInside, {remote_packet}).size(), 1);
  run_borders(100ms);
  EXPECT_GT(alice.counters.failover_count.get_value(), 0);
}

// Only a further acknowledgement applies `retention_time`, and a peer need not send one.
TEST(NeighborTableTest, LimitsTheRetentionTimeThatAPeerCanRequest) {
  const auto count_rewound_datagrams = [](Duration age, bool releases_idle_resources) {
    const TestRouter router(kAlice);
    const BootTime start_time = router.now.boot;
    NeighborTable table({}, 0);
    table.update_table(*router.snapshot.table, start_time);
    Neighbor& peer = *table.get_neighbors().front();
    table.set_worker_count(peer, 1);
    OutgoingStream& stream = table.get_channel(peer, 0).outgoing;
    stream.reserve_datagrams();
    stream.add_datagram(start_time, 104, 0).packet_data =
        table.get_retention_pool().allocate_bytes(64).data;
    const Bytes blocks(8, 0xff);
    AcknowledgementHeader header{.block_count = 1, .retention_time = UINT8_MAX};
    header.stream_id = stream.get_stream_number();
    EXPECT_TRUE(
        stream.apply_acknowledgement({header, blocks}, start_time, table.get_retention_pool()));
    if (releases_idle_resources) table.release_idle_resources(start_time + age);
    table.rewind_neighbor(peer, releases_idle_resources ? start_time : start_time + age);
    std::size_t count = 0;
    table.take_lost_packets([&](const LostPackets&) { ++count; });
    return count;
  };
  for (const bool releases_idle_resources : {false, true}) {
    EXPECT_EQ(count_rewound_datagrams(2590ms, releases_idle_resources), 1);
    EXPECT_EQ(count_rewound_datagrams(2610ms, releases_idle_resources), 0);
  }
}

// The two slower paths lag by 20,000 and 40,000 datagrams.
TEST_F(DatagramLimitsTest, AcceptsAndAcknowledgesPathsWithUnequalDelays) {
  constexpr std::size_t kRoundCount = 100;
  constexpr std::size_t kPacketsPerRound = 2000;
  constexpr std::size_t kLagRoundCount = 10;
  std::vector<std::vector<PortOutput>> arrivals(kRoundCount + 2 * kLagRoundCount);
  std::size_t delivered_count = 0;
  std::size_t acknowledgement_count = 0;
  for (std::size_t round = 0; round < arrivals.size(); ++round) {
    for (std::size_t index = 0; round < kRoundCount && index < kPacketsPerRound; ++index)
      arrivals[round + index % 3 * kLagRoundCount].push_back(send_packet(64).at(0));
    delivered_count += deliver_datagrams(arrivals[round]);
    EXPECT_EQ(deliver_datagrams({arrivals[round].back()}), 0);
    acknowledgement_count += bob.control_outputs.size();
    alice.forward_datagrams(kOutside, bob.take_control_datagrams(alice));
    advance_time(500us);
  }
  exchange_acknowledgements();
  EXPECT_EQ(delivered_count, kRoundCount * kPacketsPerRound);
  EXPECT_EQ(alice.counters.forwarded_count.get_value(), 1 + delivered_count);
  EXPECT_LT(acknowledgement_count, delivered_count / 100);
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
                         testing::Combine(testing::Values(std::pair(8, 0), std::pair(0, 46),
                                                          std::pair(14, 10)),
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
  return !reassembler.add_part(header, parse_fragment(datagram).value(), 0).bytes.empty();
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
