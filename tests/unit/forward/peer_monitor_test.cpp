#include "forward/peer_monitor.h"

#include <gtest/gtest.h>

#include <set>

#include "unit/forward/alliance_fixture.h"

namespace zanmere {
namespace {

using NextHops = std::set<int>;

/// Runs the monitors of all routers in simulated time. A probe takes one step to arrive.
class PeerMonitorTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 500us;

  struct Node {
    explicit Node(std::uint8_t number) : router(number) {}

    TestRouter router;
    PeerMonitor monitor{1};
    bool is_running = true;
    bool is_ready = true;
    bool is_receiving = true;
    bool has_traffic = true;
    Duration clock_error{};
    std::uint64_t forwarded_count = 0;
    std::vector<Bytes> received;
  };

  PeerMonitorTest() {
    for (std::uint8_t number = kAlice; number <= kBorders.back(); ++number) {
      nodes.try_emplace(number, number);
    }
    run_for(1s);
  }

  void run_for(Duration duration) {
    for (const Duration end = elapsed + duration; elapsed < end; elapsed += kStep) {
      MemoryWriter network;
      for (auto& [number, node] : nodes) {
        node.forwarded_count += node.has_traffic ? 1 : 0;
        if (node.is_running) run_node(node, network);
      }
      probe_count += network.datagrams.size();
      for (auto& [destination, bytes] : network.datagrams) {
        const std::uint16_t port = destination.port;
        const bool is_lost = port == kAlice && load_tag_header(bytes).sender_id == unheard_id;
        if (!is_lost && nodes.at(port).is_receiving)
          nodes.at(port).received.push_back(std::move(bytes));
      }
    }
  }

  void repeat_stall(Duration duration, std::uint8_t number = kBorders[0]) {
    for (int count = 0; count < 20; ++count) {
      nodes.at(number).is_running = false;
      run_for(duration);
      nodes.at(number).is_running = true;
      run_for(100ms);
    }
  }

  void expect_first_border_unused_after(Duration delay) {
    run_for(delay);
    for (const Duration end = elapsed + 1s; elapsed < end; run_for(kStep)) {
      ASSERT_EQ(list_next_hops(kAlice), (NextHops{5, 6}));
    }
  }

  void run_node(Node& node, DatagramWriter& network) const {
    const Instant now = make_instant(elapsed, node.clock_error);
    const ForwardingSnapshot& snapshot = node.router.snapshot;
    for (const Bytes& datagram : std::exchange(node.received, {})) {
      EXPECT_EQ(node.monitor.accept_probe(snapshot, datagram, now), std::nullopt);
    }
    if (elapsed % kHeartbeatRenewalInterval == 0s) {
      PeerMonitor::sample_traffic(*snapshot.table, node.forwarded_count, now.boot);
    }
    node.monitor.poll_sessions(snapshot, node.is_ready, now, network);
  }

  /// Returns the borders to which the router with `number` sends packets without holding them.
  NextHops list_next_hops(std::uint8_t number) {
    const ForwardingTable& table = *nodes.at(number).router.snapshot.table;
    // The borders are the region's edge, and the parent's participant after its edge.
    const OwnerIndex owner = number == kAlice ? 0 : 1;
    NextHops next_hops;
    for (std::uint32_t flow_hash = 0; flow_hash < 100; ++flow_hash) {
      const Peer& peer = table.get_peers()[*table.select_next_hop(owner, flow_hash)];
      if (!peer.state->is_late) next_hops.insert(peer.link.endpoint.port);
    }
    return next_hops;
  }

  std::map<int, Node> nodes;
  Duration elapsed = 5s;
  std::uint64_t probe_count = 0;
  /// Alice receives nothing from the router with this identifier.
  std::uint32_t unheard_id = 0;
};

TEST_F(PeerMonitorTest, IdleSendersOnBothSidesAvoidFailedBorderWithin10Milliseconds) {
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{4, 5, 6}));
  nodes.at(4).is_running = false;
  run_for(10ms);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{5, 6}));
  EXPECT_EQ(list_next_hops(kRemoteBorder), (NextHops{5, 6}));
}

TEST_F(PeerMonitorTest, BorderThatReceivesNothingWithdrawsInsteadOfReportingItsSiblings) {
  nodes.at(4).is_receiving = false;
  run_for(10ms);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{5, 6}));
  EXPECT_EQ(list_next_hops(kRemoteBorder), (NextHops{5, 6}));
  EXPECT_EQ(nodes.at(kAlice).monitor.get_failover_count(), 0);
  run_for(1s);
  nodes.at(4).is_receiving = true;
  run_for(2 * kFailbackDelay);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{4, 5, 6}));
}

TEST(LivenessSessionTest, ProbesOfASilentPeerBackOffUntilTheRouterHasTraffic) {
  LivenessSession session;
  session.set_role(SessionRole::kMonitor);
  int probe_count = 0;
  for (BootTime now(1s); now < BootTime(60s); now += 10ms)
    probe_count += session.poll(Readiness::kReady, now) ? 1 : 0;
  EXPECT_LE(probe_count, 25);
  session.sample_traffic(0, BootTime(60s));
  EXPECT_LE(session.get_next_poll_time(), BootTime(60s) + kMinRecoveryProbeInterval);
}

TEST(LivenessSessionTest, OnlySendersHeedAnAnnouncementOfLateness) {
  for (const SessionRole role : {SessionRole::kMonitor, SessionRole::kSibling}) {
    LivenessSession session;
    session.set_role(role);
    session.handle_message({.readiness = Readiness::kLate}, BootTime(1s));
    EXPECT_EQ(session.get_detector().is_late(), role == SessionRole::kMonitor);
  }
}

TEST_F(PeerMonitorTest, FailbackIsDelayed) {
  nodes.at(4).is_running = false;
  run_for(1s);
  nodes.at(4).is_running = true;
  run_for(kFailbackDelay - 100ms);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{5, 6}));
  run_for(400ms);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{4, 5, 6}));
  EXPECT_EQ(nodes.at(kAlice).monitor.get_failover_count(), 1);
}

TEST_F(PeerMonitorTest, LastBorderIsNeverAbandoned) {
  nodes.at(4).is_running = nodes.at(5).is_running = false;
  run_for(10ms);
  EXPECT_EQ(list_next_hops(kAlice), NextHops{6});
  run_for(1s);
  nodes.at(6).is_ready = false;
  run_for(1s);
  EXPECT_EQ(list_next_hops(kAlice), NextHops{6});
}

TEST_F(PeerMonitorTest, LastBorderStaysReadyWhileItChecksItsReception) {
  const Peer& last = *nodes.at(kAlice).router.snapshot.table->find_peer(Side::kUpper, RouterId{7});
  run_for(20ms);
  nodes.at(4).is_running = nodes.at(5).is_running = false;
  run_for(2ms);  // Socket errors arrive before the siblings are late.
  for (const Peer& peer : nodes.at(6).router.snapshot.table->get_peers()) {
    if (peer.is_sibling()) peer.state->session.get_detector().handle_failure_hint();
  }
  run_for(20ms);
  EXPECT_EQ(last.state->health, Health::kLive);
  EXPECT_EQ(list_next_hops(kAlice), NextHops{6});
}

TEST_F(PeerMonitorTest, DrainMovesFlowsAtOnce) {
  nodes.at(5).is_ready = false;
  run_for(2 * kStep);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{4, 6}));
}

TEST_F(PeerMonitorTest, ClockStepMovesFlowsAtOnce) {
  for (const Duration clock_error : {1min, -1min}) {
    nodes.at(5).clock_error = clock_error;
    nodes.at(5).is_ready = false;
    run_for(2 * kStep);
    EXPECT_EQ(list_next_hops(kAlice), (NextHops{4, 6}));
    nodes.at(5).clock_error = {};
    nodes.at(5).is_ready = true;
    run_for(2 * kFailbackDelay);
    EXPECT_EQ(list_next_hops(kAlice), (NextHops{4, 5, 6}));
  }
}

TEST_F(PeerMonitorTest, PathFailureAffectsOnlyItsSender) {
  unheard_id = 4 + 1;
  for (std::uint16_t port = 0; port < 150; ++port) {
    TestRouter& alice = nodes.at(kAlice).router;
    alice.forward_datagrams(Port::kInside, {make_packet("10.1.1.1", "10.2.0.1", port)});
    run_for(10ms);
  }
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{5, 6}));
  EXPECT_EQ(list_next_hops(kRemoteBorder), (NextHops{4, 5, 6}));
}

TEST_F(PeerMonitorTest, SchedulingDelaysCauseNoFailover) {
  nodes.at(4).is_running = false;
  run_for(4ms);
  nodes.at(4).is_running = true;
  run_for(11ms);
  elapsed += 50ms;  // The whole machine pauses.
  run_for(1s);
  EXPECT_EQ(nodes.at(kAlice).monitor.get_failover_count(), 0);
}

TEST_F(PeerMonitorTest, ShortStallsCauseNoFailover) {
  repeat_stall(13ms);
  EXPECT_EQ(nodes.at(kAlice).monitor.get_failover_count(), 0);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{4, 5, 6}));
}

TEST_F(PeerMonitorTest, FailoverMeetsP2AfterRepeatedLongStalls) {
  repeat_stall(50ms);
  run_for(2 * kFailbackDelay);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{4, 5, 6}));
  nodes.at(4).is_running = false;
  expect_first_border_unused_after(8ms);
}

TEST_F(PeerMonitorTest, ReceptionFailureMeetsP2AfterRepeatedLongStallsOfTheSiblings) {
  repeat_stall(50ms, kBorders[1]);
  repeat_stall(50ms, kBorders[2]);
  nodes.at(4).is_receiving = false;
  expect_first_border_unused_after(9ms);
}

TEST_F(PeerMonitorTest, ReceptionFailureMeetsP2WhileTheSiblingsAreIdle) {
  nodes.at(5).has_traffic = nodes.at(6).has_traffic = false;
  run_for(1020ms);
  nodes.at(4).is_receiving = false;
  expect_first_border_unused_after(7ms);
}

TEST_F(PeerMonitorTest, BorderThatFailsBeforeItsFirstTrafficSampleMeetsP2) {
  nodes.at(4).has_traffic = false;
  run_for(1020ms);
  nodes.at(4).is_running = false;
  expect_first_border_unused_after(7ms);
}

TEST_F(PeerMonitorTest, ReceptionFailureMeetsP2AtTheLargestAllowance) {
  repeat_stall(150ms, kBorders[1]);
  repeat_stall(150ms, kBorders[2]);
  nodes.at(4).is_receiving = false;
  run_for(8ms);
  for (const Duration end = elapsed + 1s; elapsed < end; run_for(kStep)) {
    ASSERT_FALSE(list_next_hops(kAlice).contains(4));
  }
}

TEST_F(PeerMonitorTest, ReceptionFailureIsNoticedWhileTheSiblingsAreAlreadyLate) {
  repeat_stall(50ms, kBorders[1]);
  repeat_stall(50ms, kBorders[2]);
  nodes.at(5).is_running = nodes.at(6).is_running = false;
  // Each change makes Alice send a probe.
  for (int count = 0; count < 10; ++count) {
    nodes.at(kAlice).is_ready ^= true;
    run_for(1ms);
  }
  nodes.at(5).is_running = nodes.at(6).is_running = true;
  nodes.at(4).is_receiving = false;
  run_for(6ms);
  EXPECT_FALSE(list_next_hops(kAlice).contains(4));
}

TEST_F(PeerMonitorTest, StallWithinTheAllowanceHoldsTrafficAndMovesNoFlow) {
  repeat_stall(50ms);
  const std::uint64_t failover_count = nodes.at(kAlice).monitor.get_failover_count();
  nodes.at(4).is_running = false;
  run_for(50ms);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{5, 6}));
  nodes.at(4).is_running = true;
  run_for(3 * kStep);
  EXPECT_EQ(list_next_hops(kAlice), (NextHops{4, 5, 6}));
  EXPECT_EQ(nodes.at(kAlice).monitor.get_failover_count(), failover_count);
}

TEST_F(PeerMonitorTest, ProbesToAStartingRouterAreNotCountedAsDrops) {
  nodes.at(4).router.snapshot.process_start_time = make_instant(elapsed).boot;
  run_for(1s);  // `run_node` expects no drop reason.
  const Peer& sibling = *nodes.at(4).router.snapshot.table->find_peer(Side::kUpper, RouterId{5});
  EXPECT_EQ(sibling.state->health, Health::kDead);
}

TEST_F(PeerMonitorTest, HeartbeatsStopWithTraffic) {
  // One for each border and each of 3 other routers, and 10 for each ordered pair of siblings.
  constexpr std::uint64_t kRequestCount = 3 * 3 + 6 * 10;
  for (auto& [number, node] : nodes) node.has_traffic = false;
  run_for(3 * kIdleProbeInterval);
  probe_count = 0;
  run_for(kIdleProbeInterval);
  EXPECT_LE(probe_count, 2 * kRequestCount);
  EXPECT_EQ(nodes.at(kAlice).monitor.get_failover_count(), 0);
}

}  // namespace
}  // namespace zanmere
