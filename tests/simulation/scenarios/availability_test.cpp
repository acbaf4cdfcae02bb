// Leases while carriers' hosts are gone or restart, and settlement while routers are silent.

#include <gtest/gtest.h>

#include "registry/consensus/peer_messages.h"
#include "simulation/federation.h"

namespace zanmere::simulation {
namespace {

/// The start delay of a router. A lease by then does not postpone its readiness.
constexpr Duration kRestartTimeout = 3s;

/// From this parameter on, the federation is a root with members only.
constexpr int kFirstFlatParameter = 6;

/// The parameter is the random seed. It selects the federation's shape and one of its alliances.
class AvailabilityTest : public testing::TestWithParam<int> {
 protected:
  AvailabilityTest() {
    for (RouterHost& router : federation.routers) {
      router.may_lose_disk = false;
      if (std::ranges::count(router.get_sides(), &alliance, &RouterSide::alliance) > 0)
        routers.push_back(&router);
    }
    for (const Router* router : alliance.get_state().list_server_candidates())
      borders.push_back(&federation.get_router(router->descriptor.outside));
    if (borders.empty()) borders.assign(alliance.replicas.begin(), alliance.replicas.end());
    for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(8s);
  }

  void expect_leases_for(Duration duration) {
    for (const Duration end = scheduler.get_time() + duration; scheduler.get_time() < end;) {
      for (const RouterHost* router : routers)
        ASSERT_EQ(router->has_lease(), router->is_running()) << router->name;
      scheduler.run_for(100ms);
    }
  }

  void expect_no_lease(const RouterHost& router) {
    for (const AllianceAgentStatus& status : router.get_status()) {
      if (status.alliance_name != alliance.descriptor.name) continue;
      EXPECT_LE(status.lease_deadline, router.read_clock().boot);
    }
  }

  /// The hosts stay down for longer than a lease, and their routers return with any older state.
  void restart_hosts(std::initializer_list<Host*> hosts) {
    for (Host* host : hosts) host->stop_process();
    expect_leases_for(kLeaseDuration + 1s);
    for (Host* host : hosts) host->start_process();
    scheduler.run_for(kRestartTimeout);
    expect_leases_for(100ms);
  }

  void cut_off(const Host& host, const auto& other_hosts) {
    for (const Host* other : other_hosts)
      federation.network.cut_links.insert({{&host, other}, {other, &host}});
  }

  ReplicaHost& find_leader() {
    return **std::ranges::find_if(alliance.replicas, [](const ReplicaHost* host) {
      return host->is_running() && host->get_replica().get_status().consensus.is_leader;
    });
  }

  /// Returns how long a saved seed change takes to settle. The federation's invariants fail if a
  /// router with a lease then lacks the seed.
  Duration measure_settlement() {
    Duration start_time = scheduler.get_time();
    const auto get_salt = [&] {
      return alliance.get_state()
          .find_router(routers[0]->key.public_key)
          ->router->get_sending_seed()
          .salt;
    };
    const Salt salt = get_salt();
    alliance.administrator.send_request(
        ChangeRequest{federation.generate_name("request"), {RotateSeed{}}},
        [&](const Message& /*reply*/) {
          start_time = scheduler.get_time();
          return true;
        });
    while ((get_salt() == salt || !alliance.administrator.is_idle()) &&
           scheduler.get_time() < start_time + 60s)
      scheduler.run_for(50ms);
    return scheduler.get_time() - start_time;
  }

  const bool is_flat = GetParam() >= kFirstFlatParameter;
  EventCounts event_counts;
  Scheduler scheduler{static_cast<std::uint64_t>(GetParam()), false, event_counts};
  Federation federation{scheduler, /*min_border_count=*/3, is_flat};
  Alliance& alliance = federation.alliances[GetParam() % federation.alliances.size()];
  std::vector<RouterHost*> routers;
  /// The alliance's witness servers or, if it has none, its replicas.
  std::vector<Host*> borders;
};

TEST_P(AvailabilityTest, LeasesSurviveTheLossOfOneHostAndTheRestartOfAnother) {
  alliance.replicas[0]->stop_process();
  borders[0]->stop_process();
  expect_leases_for(scheduler.draw_duration(0s, 10s));
  restart_hosts({alliance.replicas[1], borders[1]});
  expect_leases_for(kLeaseDuration + 1s);
}

TEST_P(AvailabilityTest, LeasesSurviveARollingRestartWithoutTheRegistryAndOneBorder) {
  borders[0]->stop_process();
  for (ReplicaHost* replica : alliance.replicas) {
    // A replica that returns stays in the restart gate, and serves only as a witness.
    is_flat&& replica != borders[0] ? restart_hosts({replica}) : replica->stop_process();
  }
  for (RouterHost* router : routers) {
    if (router != borders[0]) restart_hosts({router});
  }
  expect_leases_for(kLeaseDuration + 1s);
}

TEST_P(AvailabilityTest, RouterWithoutALeaseDelaysNoSettlement) {
  scheduler.draw_element(routers)->stop_process();
  scheduler.run_for(kLeaseDuration + 1s);
  EXPECT_LT(measure_settlement(), 1s);
}

TEST_P(AvailabilityTest, RouterWithoutALeaseDelaysNoSettlementAfterAnElection) {
  scheduler.draw_element(routers)->stop_process();
  scheduler.run_for(kLeaseDuration + 1s);
  ReplicaHost& leader = find_leader();
  leader.set_paused(true);
  scheduler.run_for(4s);
  leader.set_paused(false);
  scheduler.run_for(1s);
  EXPECT_LT(measure_settlement(), 1s);
}

TEST_P(AvailabilityTest, SettlementWaitsForALeaseFromThePreviousLeaderAndAnyFollower) {
  RouterHost& router = *routers.back();
  for (const bool restarts_followers : {false, true}) {
    // The next leader can be the replica that has never had a request of the router.
    ReplicaHost& leader = find_leader();
    std::vector<Host*> unreachable_hosts = federation.network.get_hosts();
    std::erase(unreachable_hosts, &leader);
    std::erase(unreachable_hosts, alliance.replicas[alliance.replicas[0] == &leader ? 1 : 0]);
    cut_off(router, unreachable_hosts);
    scheduler.run_for(2 * kLeaseDuration);
    cut_off(router, alliance.replicas);
    for (ReplicaHost* replica : alliance.replicas) {
      if (replica == &leader || !restarts_followers) continue;
      replica->stop_process();
      replica->start_process();
      scheduler.run_for(500ms);
    }
    leader.set_paused(true);
    EXPECT_LT(measure_settlement(), kLeaseDuration + 1s);
    expect_no_lease(router);
    leader.set_paused(false);
    federation.network.cut_links.clear();
    scheduler.run_for(2 * kLeaseDuration);
  }
}

TEST_P(AvailabilityTest, RestartedFollowerSupportsNoLeaseUntilItHasCaughtUp) {
  const ReplicaHost& leader = find_leader();
  ReplicaHost& follower = *alliance.replicas[alliance.replicas[0] == &leader ? 1 : 0];
  // Routers ask only one follower for their leases.
  for (const ReplicaHost* replica : alliance.replicas) {
    if (replica != &leader && replica != &follower) cut_off(*replica, routers);
  }
  const DiskImage old_disk = follower.store.log;
  measure_settlement();
  const Version previous_version = follower.get_replica().get_ledger().state.version;
  follower.stop_process();
  follower.store.log = old_disk;

  // The follower is in contact with a leader, but gets none of the entries that it lacks.
  bool withholds_entries = true;
  std::size_t reply_count = 0;
  std::set<Version> supported_versions;
  federation.network.filter_message = [&](const Host& sender, const Host& receiver,
                                          const Bytes& bytes) -> std::vector<Bytes> {
    if (&sender != &follower && &receiver != &follower) return {bytes};
    const Message message = decode_message(bytes);
    if (const auto* reply = std::get_if<LeaseReply>(&message); reply && &sender == &follower) {
      reply_count += follower.get_replica().get_status().unready_reason.empty();
      if (reply->applied_version) supported_versions.insert(*reply->applied_version);
    }
    const auto* envelope = std::get_if<ConsensusMessage>(&message);
    if (envelope == nullptr || &receiver != &follower || !withholds_entries) return {bytes};
    consensus::PeerMessage peer_message = consensus::decode_peer_message(envelope->payload);
    if (std::holds_alternative<consensus::SnapshotRequest>(peer_message.body)) return {};
    auto* request = std::get_if<consensus::AppendRequest>(&peer_message.body);
    if (request == nullptr) return {bytes};
    *request = {.previous_position = old_disk.snapshot_position};
    return {encode_message(ConsensusMessage{encode_peer_message(peer_message)})};
  };
  follower.start_process();
  scheduler.run_for(2 * kLeaseDuration);
  ASSERT_LT(follower.get_replica().get_ledger().state.version, previous_version);
  EXPECT_GT(reply_count, 0);
  EXPECT_TRUE(supported_versions.empty());

  withholds_entries = false;
  scheduler.run_for(kLeaseDuration);
  ASSERT_FALSE(supported_versions.empty());
  EXPECT_GE(*supported_versions.begin(), previous_version);
  federation.network.filter_message = {};
}

TEST_P(AvailabilityTest, RouterWithALeaseFromWitnessesAcknowledgesThroughThem) {
  for (const ReplicaHost* replica : alliance.replicas) {
    if (!is_flat || replica->get_replica().get_status().consensus.is_leader)
      cut_off(*replica, std::array{routers.back()});
  }
  expect_leases_for(2 * kLeaseDuration);
  EXPECT_LT(measure_settlement(), 2s);
}

TEST_P(AvailabilityTest, ChangeSettlesWhileEveryWitnessServerIsCutOffFromTheRegistry) {
  if (is_flat || routers.size() == borders.size()) GTEST_SKIP() << "no other router can relay";
  for (const Host* border : borders) cut_off(*border, alliance.replicas);
  expect_leases_for(2 * kLeaseDuration);
  EXPECT_LT(measure_settlement(), 3s);
}

TEST_P(AvailabilityTest, SettlementWaitsForALeaseFromWitnessesThatHaveRestarted) {
  RouterHost& router = *routers.back();
  // One replica is a witness server, but renews no lease as the registry.
  cut_off(router, std::span(alliance.replicas).subspan(is_flat ? 1 : 0));
  expect_leases_for(2 * kLeaseDuration);
  cut_off(router, federation.network.get_hosts());
  const bool restarts_witnesses = scheduler.draw_boolean(50);
  for (RouterHost* witness : routers) {
    if (witness == &router || !restarts_witnesses) continue;
    witness->stop_process();
    witness->start_process();
  }
  EXPECT_LT(measure_settlement(), kLeaseDuration + 1s);
  expect_no_lease(router);
}

TEST_P(AvailabilityTest, LeasesSurviveACutBetweenAllRoutersAndAnyOneReplica) {
  for (const ReplicaHost* replica : alliance.replicas) {
    cut_off(*replica, routers);
    expect_leases_for(2 * kLeaseDuration);
    federation.network.cut_links.clear();
    expect_leases_for(2 * kLeaseDuration);
  }
}

INSTANTIATE_TEST_SUITE_P(RandomSeeds, AvailabilityTest, testing::Range(0, 9));

}  // namespace
}  // namespace zanmere::simulation
