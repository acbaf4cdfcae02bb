// One host holds its own key and sends any message. Without an authorized request, it must change
// no router's members, owners or trusted keys.

#include <gtest/gtest.h>

#include "alliance/codec.h"
#include "simulation/scenarios/adversary.h"

namespace zanmere::simulation {
namespace {

constexpr std::uint64_t kRandomSeedCount = 6;
constexpr Duration kAttackDuration = 40s;

/// Returns the encoding of what only an authorized request may change.
Bytes encode_guarded_fields(const AllianceState& state) {
  AllianceState guarded{.replicas = state.replicas,
                        .administrators = state.administrators,
                        .protected_ranges = state.protected_ranges,
                        .parent = state.parent,
                        .delegation = state.delegation,
                        .stages = state.stages,
                        .recovery_key = state.recovery_key};
  for (const Participant& participant : state.participants) {
    for (Router& router : guarded.participants.emplace_back(participant).routers)
      router = {router.id, router.descriptor, router.is_drained, router.is_switched_off};
  }
  return encode_value(1, guarded);
}

class FaultyHostTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  FaultyHostTest() {
    for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(5s);
  }

  static ReplicaHost& find_replica(const Alliance& alliance, bool is_leader) {
    return **std::ranges::find(alliance.replicas, is_leader, [](const ReplicaHost* host) {
      return host->get_replica().get_status().consensus.is_leader;
    });
  }

  Alliance& draw_child_alliance() {
    return federation.alliances[1 + scheduler.draw_number(federation.alliances.size() - 1)];
  }

  ChangeStatus submit_change(ClientHost& client, const Change& change) {
    const auto status = std::make_shared<ChangeStatus>(ChangeStatus::kSaved);
    client.send_request(ChangeRequest{federation.generate_name("request"), {change}},
                        [status](const Message& reply) {
                          *status = std::get<ChangeReply>(reply).status;
                          return *status != ChangeStatus::kSaved;
                        });
    for (int count = 0; count < 30 && !client.is_idle(); ++count) scheduler.run_for(1s);
    scheduler.run_for(1s);
    return *status;
  }

  void complete_change(Alliance& alliance, const Change& change) {
    EXPECT_EQ(submit_change(alliance.administrator, change), ChangeStatus::kComplete)
        << describe_changes({change});
  }

  /// Makes and undoes changes everywhere, which leaves requests, reports and grants to replay.
  void make_history() {
    for (Alliance& alliance : federation.alliances) {
      complete_change(alliance, AddAdministrator{{"former", scheduler.draw_secret()}});
      complete_change(alliance, RevokeAdministrator{"former"});
      if (!alliance.has_members) continue;
      const Participant member = alliance.get_state().participants.back();
      Prefix prefix = *member.prefixes.begin();
      ++prefix.length;
      complete_change(alliance, UpdatePrefixes{member.name, PrefixAction::kExclude, {prefix}});
      EXPECT_FALSE(federation.alliances[0].get_state().protected_ranges.contains(prefix));
      complete_change(alliance, UpdatePrefixes{member.name, PrefixAction::kInclude, {prefix}});
    }
    scheduler.run_for(5s);
  }

  void start_attack(Adversary& adversary) {
    make_history();
    for (Alliance& alliance : federation.alliances) {
      expected_fields_[&alliance] = encode_guarded_fields(alliance.get_state());
      alliance.history.is_frozen = true;
    }
    adversary.is_active = true;
  }

  /// Checks that changes, reports and grants work again.
  void end_attack(Adversary& adversary) {
    adversary.is_active = false;
    for (Alliance& alliance : federation.alliances) alliance.history.is_frozen = false;
    scheduler.run_for(kLeaseDuration);
    make_history();
  }

  void check_routers_for(Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      scheduler.run_for(100ms);
      for (const RouterHost& router : federation.routers) {
        for (const RouterSide& side : router.get_sides()) {
          require_that(encode_guarded_fields(side.get_state()) == expected_fields_[side.alliance],
                       "{} has a forged state of {}", router.name, side.get_state().name);
        }
        require_that(std::ranges::none_of(router.get_status(), &AllianceAgentStatus::is_removed),
                     "{} takes itself for revoked", router.name);
      }
    }
  }

  EventCounts event_counts;
  Scheduler scheduler{GetParam(), false, event_counts};
  Federation federation{scheduler};

 private:
  std::map<const Alliance*, Bytes> expected_fields_;
};

TEST_P(FaultyHostTest, LeaderChangesNoRouter) {
  Alliance& alliance = federation.alliances[GetParam() % federation.alliances.size()];
  Adversary adversary(federation, find_replica(alliance, /*is_leader=*/true), alliance);
  start_attack(adversary);
  check_routers_for(kAttackDuration);
  adversary.forges_snapshots = true;
  check_routers_for(5s);
  // A forged snapshot must not become trusted by being read from the disk.
  for (ReplicaHost* replica : alliance.replicas) replica->stop_process();
  adversary.forges_snapshots = false;
  for (ReplicaHost* replica : alliance.replicas) replica->start_process();
  check_routers_for(10s);
  EXPECT_GT(event_counts["forged log entries"], 50);
  EXPECT_GT(event_counts["forged snapshots"], 0);
}

TEST_P(FaultyHostTest, FollowerChangesNoRouterAndEndsNoLease) {
  Alliance& alliance = federation.alliances[GetParam() % federation.alliances.size()];
  Adversary adversary(federation, find_replica(alliance, /*is_leader=*/false), alliance);
  start_attack(adversary);
  // A router that starts asks every replica.
  for (RouterHost& router : federation.routers) {
    router.stop_process();
    router.start_process();
  }
  check_routers_for(kAttackDuration);
  EXPECT_TRUE(std::ranges::all_of(federation.routers, &RouterHost::has_lease));
  EXPECT_GT(event_counts["forged states"], 0);
  end_attack(adversary);
}

TEST_P(FaultyHostTest, ChildReplicaChangesNothingAtItsParentAndBlocksNoReport) {
  Alliance& child = draw_child_alliance();
  Adversary adversary(federation, find_replica(child, /*is_leader=*/false), child);
  start_attack(adversary);
  check_routers_for(kAttackDuration);
  for (Alliance& alliance : federation.alliances) alliance.history.is_frozen = false;
  make_history();
}

TEST_P(FaultyHostTest, LeaderAloneRenewsNoLease) {
  const RouterHost& router = federation.routers.back();
  const Host* leader = &find_replica(*router.get_sides().front().alliance, /*is_leader=*/true);
  for (const Host* host : federation.network.get_hosts()) {
    if (host != leader) federation.network.cut_links.emplace(&router, host);
  }
  ASSERT_TRUE(router.has_lease());
  scheduler.run_for(kLeaseDuration);
  EXPECT_TRUE(router.get_status().front().is_registry_connected);
  EXPECT_FALSE(router.has_lease());
}

TEST_P(FaultyHostTest, BorderChangesNoOtherRouter) {
  Alliance& lower = draw_child_alliance();
  RouterHost& border =
      *std::ranges::find(federation.routers, lower.descriptor.name, &RouterHost::participant);
  Adversary adversary(federation, border, lower);
  start_attack(adversary);

  Forger forger(scheduler, border.key);
  std::deque<ClientHost> clients;
  for (const RouterSide& side : border.get_sides()) {
    ClientHost& client =
        clients.emplace_back(federation.network, "attacker", side.alliance->descriptor);
    client.key = border.key;
    client.set_enabled(true);
    for (int count = 0; count < 20; ++count) {
      EXPECT_EQ(submit_change(client, forger.draw_change(side.alliance->get_state())),
                ChangeStatus::kRefused);
    }
  }
  // Routers fall back to the borders when the registries are down.
  for (const RouterSide& side : border.get_sides()) {
    for (ReplicaHost* replica : side.alliance->replicas) replica->stop_process();
  }
  check_routers_for(kAttackDuration);
  EXPECT_GT(event_counts["forged states"], 10);
}

INSTANTIATE_TEST_SUITE_P(RandomSeeds, FaultyHostTest,
                         testing::Range(std::uint64_t{0}, kRandomSeedCount));

}  // namespace
}  // namespace zanmere::simulation
