// Alliances with more borders than witness servers.

#include <gtest/gtest.h>

#include "base/search.h"
#include "lease/witnesses.h"
#include "simulation/federation.h"

namespace zanmere::simulation {
namespace {

/// The parameter is the index of the alliance, of which the first is the root.
class ManyBordersTest : public testing::TestWithParam<int> {
 protected:
  ManyBordersTest() {
    for (RouterHost& router : federation.routers) router.may_lose_disk = false;
    for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(8s);
  }

  [[nodiscard]] std::vector<RouterHost*> list_servers() const {
    return transform_elements(
        list_witness_servers(alliance.get_state()),
        [&](const Router* server) { return &federation.get_router(server->descriptor.outside); });
  }

  /// Stops each of the first five servers, once the previous one has been replaced.
  void replace_first_servers() {
    const std::vector<RouterHost*> servers = list_servers();
    for (RouterHost* server : std::span(servers).first(kMaxServerCountPerParticipant)) {
      server->stop_process();
      expect_leases_for(4s);
      EXPECT_EQ(std::ranges::count(list_servers(), server), 0) << server->name;
    }
    EXPECT_EQ(list_servers().size(), servers.size());
  }

  void expect_leases_for(Duration duration) {
    for (const Duration end = scheduler.get_time() + duration; scheduler.get_time() < end;) {
      scheduler.run_for(100ms);
      for (const RouterHost& router : federation.routers)
        ASSERT_EQ(router.has_lease(), router.is_running()) << router.name;
    }
  }

  void stop_registry() {
    for (Host* replica : alliance.replicas) replica->stop_process();
  }

  EventCounts event_counts;
  Scheduler scheduler{0, false, event_counts};
  Federation federation{scheduler, /*min_border_count=*/10};
  Alliance& alliance = federation.alliances[GetParam()];
};

TEST_P(ManyBordersTest, SuccessorsOfFailedServersRenewLeasesWithoutTheRegistry) {
  replace_first_servers();
  stop_registry();
  list_servers().front()->stop_process();
  expect_leases_for(kLeaseDuration + 3s);
}

TEST_P(ManyBordersTest, RouterThatKnowsOnlyFormerServersGetsTheStateFromThem) {
  const std::vector<RouterHost*> former_servers = list_servers();
  RouterHost& router = federation.get_router(
      alliance.get_state().list_server_candidates().back()->descriptor.outside);
  router.stop_process();
  for (RouterHost* server : std::span(former_servers).first(kMaxServerCountPerParticipant)) {
    server->stop_process();
    scheduler.run_for(4s);
    server->start_process();
  }
  scheduler.run_for(4s);
  stop_registry();
  router.start_process();
  scheduler.run_for(3s);
  expect_leases_for(1s);
}

INSTANTIATE_TEST_SUITE_P(Alliances, ManyBordersTest, testing::Values(0, 1));

}  // namespace
}  // namespace zanmere::simulation
