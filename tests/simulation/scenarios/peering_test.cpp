// Settlement waits for the offers of direct peers. `Peerings` throws `Violation` if an offer has an
// address of another member.

#include <gtest/gtest.h>

#include "simulation/peerings.h"

namespace zanmere::simulation {
namespace {

/// Offers are renewed every second, so a change that waits for one takes at least this long.
constexpr Duration kMinOfferDelay = kMaxOfferLifetime - 1s;

class OfferSettlementTest : public testing::Test {
 protected:
  OfferSettlementTest() {
    for (RouterHost& router : federation.routers) {
      if (router.is_border()) continue;
      (member == nullptr ? member : peer) = &router;
    }
    region = member->get_sides().front().alliance;
    prefix = *region->get_state().find_participant(member->participant)->prefixes.begin();
    heir = &federation.create_member_router(*region, "heir");
    for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(5s);
    start_change(*region, {AddParticipant{"heir", {}, {heir->get_descriptor()}}});
    scheduler.run_for(10s);
  }

  void start_peerings() {
    peerings.emplace(federation, /*percent=*/100);
    scheduler.run_for(5s);
    ASSERT_TRUE(has_offer());
    // The member goes on offering what it has lost.
    peerings->freeze_offers(*member, 1min);
  }
  [[nodiscard]] bool has_offer() const {
    return Peerings::get_offered_addresses(*peer, member->participant).contains(prefix);
  }
  void start_change(Alliance& alliance, std::vector<Change> changes) {
    alliance.administrator.send_request(
        ChangeRequest{federation.generate_name("request"), std::move(changes)},
        [](const Message& reply) {
          return std::get<ChangeReply>(reply).status == ChangeStatus::kComplete;
        });
  }
  void start_reassignment() {
    start_change(*region, {UpdatePrefixes{member->participant, PrefixAction::kRemove, {prefix}},
                           UpdatePrefixes{"heir", PrefixAction::kAdd, {prefix}}});
  }
  /// Returns the time until `is_done`, and then runs for the lifetime of an offer.
  Duration measure_time(const std::function<bool()>& is_done) {
    const Duration start_time = scheduler.get_time();
    while (!is_done() && scheduler.get_time() < start_time + 30s) scheduler.run_for(10ms);
    const Duration duration = scheduler.get_time() - start_time;
    scheduler.run_for(kOfferLifetime);
    return duration;
  }
  Duration measure_reassignment() {
    return measure_time(
        [&] { return region->get_state().find_participant("heir")->owned.contains(prefix); });
  }
  [[nodiscard]] std::vector<RouterHost*> list_borders() {
    std::vector<RouterHost*> borders;
    for (RouterHost& router : federation.routers) {
      if (router.is_border() && router.get_sides().back().alliance == region)
        borders.push_back(&router);
    }
    return borders;
  }

  EventCounts event_counts;
  Scheduler scheduler{0, false, event_counts};
  Federation federation{scheduler, /*min_border_count=*/3};
  std::optional<Peerings> peerings;
  RouterHost* member = nullptr;
  RouterHost* peer = nullptr;
  RouterHost* heir = nullptr;
  Alliance* region = nullptr;
  Prefix prefix;
};

TEST_F(OfferSettlementTest, MemberWithoutPeersIsNotDelayed) {
  start_reassignment();
  EXPECT_LT(measure_reassignment(), kMinOfferDelay);
}

TEST_F(OfferSettlementTest, ReassignmentWaitsForTheLastOffer) {
  start_peerings();
  start_reassignment();
  EXPECT_LT(measure_reassignment(), kMaxOfferLifetime + 500ms);
  EXPECT_FALSE(has_offer());
}

TEST_F(OfferSettlementTest, OtherChangesAreNotDelayed) {
  start_peerings();
  start_change(*region, {RotateSeed{}});
  EXPECT_LT(
      measure_time([&] {
        return region->get_state().find_router(heir->key.public_key)->router->seeds[0].phase ==
               SeedPhase::kRetiring;
      }),
      kMinOfferDelay);
}

TEST_F(OfferSettlementTest, RemovalIsConfirmedAtOnce) {
  start_peerings();
  start_change(*region, {RemoveParticipant{member->participant}});
  EXPECT_LT(measure_time([&] { return region->administrator.is_idle(); }), kMinOfferDelay);
  EXPECT_FALSE(has_offer());
}

TEST_F(OfferSettlementTest, RestartedBordersAssumeThatTheyHaveForwardedOffers) {
  start_peerings();
  start_reassignment();
  scheduler.run_for(200ms);
  for (RouterHost* border : list_borders()) {
    border->stop_process();
    border->start_process();
  }
  EXPECT_LT(measure_reassignment(), 5s);
}

TEST_F(OfferSettlementTest, BorderThatReportsThroughWitnessesDelaysTheSettlement) {
  // The other borders forward no offer, so only the report of this one can delay the settlement.
  RouterHost* silent = list_borders().front();
  start_peerings();
  for (RouterHost* border : list_borders()) {
    if (border != silent) peerings->excluded_routers.insert(border);
  }
  for (const ReplicaHost* replica : region->replicas)
    federation.network.cut_links.insert({{silent, replica}, {replica, silent}});
  scheduler.run_for(10s);
  ASSERT_TRUE(has_offer());
  start_reassignment();
  EXPECT_LT(measure_reassignment(), 6s);
}

TEST_F(OfferSettlementTest, TransferWaitsForTheLastOffer) {
  start_peerings();
  start_change(*region, {UpdatePrefixes{"heir", PrefixAction::kTransfer, {prefix}}});
  EXPECT_LT(measure_reassignment(), 10s);
  EXPECT_FALSE(has_offer());
}

TEST_F(OfferSettlementTest, RemovalOfTheRegionEndsItsOffers) {
  start_peerings();
  start_change(*region->parent, {RemoveParticipant{region->descriptor.name}});
  EXPECT_LT(measure_time([&] { return region->parent->administrator.is_idle(); }), kMinOfferDelay);
  EXPECT_FALSE(has_offer());
}

TEST_F(OfferSettlementTest, OffersContinueWithoutAnyRegistry) {
  start_peerings();
  for (Alliance& alliance : federation.alliances) {
    for (ReplicaHost* replica : alliance.replicas) replica->set_enabled(false);
  }
  for (Duration time{}; time < 60s; time += 100ms) {
    scheduler.run_for(100ms);
    ASSERT_TRUE(has_offer() && peer->has_lease()) << time / 1.0s;
  }
}

}  // namespace
}  // namespace zanmere::simulation
