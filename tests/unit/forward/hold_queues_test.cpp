#include "forward/hold_queues.h"

#include <gtest/gtest.h>

#include "unit/forward/alliance_fixture.h"

namespace zanmere {
namespace {

/// Alice holds one packet of a flow whose border is late.
struct HoldQueuesTest : testing::Test {
  HoldQueuesTest() {
    border.is_late = true;
    EXPECT_TRUE(alice.forward_datagrams(Port::kInside, {packet}).empty());
  }

  std::vector<WrittenDatagram> forward_empty_batch() {
    return alice.forward_datagrams(Port::kOutside, {});
  }

  /// Returns the outcome of the held packet, during a batch that needs no border.
  std::string get_held_outcome() {
    const std::string outcome =
        alice.get_outcome(Port::kInside, make_packet("10.1.1.1", "192.0.2.1"));
    return outcome.starts_with("upstream") ? outcome.substr(std::strlen("upstream")) : outcome;
  }

  TestRouter alice{kAlice};
  Bytes packet = make_packet("10.1.1.1", "10.2.0.1");
  std::uint16_t border_port =
      alice.forward_datagrams(Port::kInside, {packet}).at(0).destination.port;
  PeerState& border =
      *alice.snapshot.table->find_peer(Side::kUpper, RouterId(border_port + 1))->state;
};

TEST_F(HoldQueuesTest, StalledBorderGetsItsPacketsInOrder) {
  const Bytes next_packet = make_packet("10.1.1.1", "10.2.0.1", 0, 100);
  EXPECT_TRUE(forward_empty_batch().empty());
  border.is_late = false;
  Bytes payloads;
  for (const auto& [destination, bytes] : alice.forward_datagrams(Port::kInside, {next_packet})) {
    EXPECT_EQ(destination.port, border_port);
    EXPECT_EQ(TestRouter(border_port).get_outcome(Port::kOutside, bytes), "tag");
    payloads.insert(payloads.end(), bytes.begin() + kTagHeaderSize, bytes.end());
  }
  packet.insert(packet.end(), next_packet.begin(), next_packet.end());
  EXPECT_EQ(payloads, packet);
  EXPECT_FALSE(alice.forwarder.has_held_packets());
}

TEST_F(HoldQueuesTest, PacketsOfAFailedBorderGoToASibling) {
  for (const Peer& peer : alice.snapshot.table->get_peers()) peer.state->health = Health::kLive;
  border.health = Health::kSuspect;
  border.is_late = false;
  EXPECT_NE(forward_empty_batch().at(0).destination.port, border_port);
}

TEST_F(HoldQueuesTest, PacketsOfAFailedBorderWaitForALateSibling) {
  for (const Peer& peer : alice.snapshot.table->get_peers()) {
    peer.state->health = Health::kLive;
    peer.state->is_late = true;
  }
  border.health = Health::kSuspect;
  border.is_late = false;
  EXPECT_TRUE(forward_empty_batch().empty());
  for (const Peer& peer : alice.snapshot.table->get_peers()) peer.state->is_late = false;
  EXPECT_NE(forward_empty_batch().at(0).destination.port, border_port);
}

TEST_F(HoldQueuesTest, OtherPeersAreNotDelayed) {
  EXPECT_EQ(alice.get_outcome(Port::kInside, make_packet("10.1.1.1", "10.1.2.1")), "tag");
  EXPECT_TRUE(alice.forwarder.has_held_packets());
  EXPECT_EQ(alice.counters.held_count.get_value(), 1);
}

TEST_F(HoldQueuesTest, PacketsPastEitherLimitGoToASibling) {
  for (const Peer& peer : alice.snapshot.table->get_peers()) peer.state->health = Health::kLive;
  alice.now = make_instant(5s + kMaxJitterAllowance);
  EXPECT_NE(forward_empty_batch().at(0).destination.port, border_port);

  const std::vector packets(HoldQueues::kMaxSize / 1024,
                            make_packet("10.1.1.1", "10.2.0.1", 0, 1024));
  EXPECT_TRUE(alice.forward_datagrams(Port::kInside, packets).empty());
  const std::vector datagrams = forward_empty_batch();
  ASSERT_EQ(datagrams.size(), packets.size());
  EXPECT_NE(datagrams.back().destination.port, border_port);
}

TEST_F(HoldQueuesTest, ResumedRouterDoesNotTagOldPackets) {
  alice.now = make_instant(5s + kTimestampTolerance + 1ms);
  EXPECT_EQ(get_held_outcome(), "queue_timeout");
}

TEST_F(HoldQueuesTest, ReleaseNeedsTheLease) {
  border.is_late = false;
  alice.snapshot.authorization.lease_deadline = alice.now.boot;
  EXPECT_EQ(get_held_outcome(), "no_lease");
}

TEST_F(HoldQueuesTest, PacketsOfARemovedPeerAreCounted) {
  AllianceState region = make_region();
  region.participants[0].routers.clear();
  alice.install_state(Side::kUpper, region);
  EXPECT_EQ(get_held_outcome(), "no_route");
}

}  // namespace
}  // namespace zanmere
