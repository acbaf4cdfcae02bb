#include <gtest/gtest.h>

#include "simulation/scenarios/registry_fixture.h"
#include "simulation/sender_host.h"

namespace zanmere::simulation {
namespace {

TEST(ConfirmationTest, CountsWitnessesThatHaveTheStateFromAnotherServer) {
  EventCounts event_counts;
  Scheduler scheduler(0, false, event_counts);
  Federation federation(scheduler);
  Alliance& root = federation.alliances[0];
  for (ReplicaHost* replica : root.replicas) replica->set_enabled(true);
  root.administrator.set_enabled(true);
  root.administrator.send_request(ChangeRequest{"key", {RotateSeed{}}}, [](const Message& reply) {
    return std::get<ChangeReply>(reply).status == ChangeStatus::kComplete;
  });
  scheduler.run_for(10s);
  ASSERT_FALSE(root.administrator.is_idle());

  std::deque<SenderHost> routers;
  for (const RouterHost& router : federation.routers) {
    routers.emplace_back(federation.network, root.descriptor.replicas, router.key)
        .broadcast_message(encode_message(Watch{.alliance = root.descriptor.id,
                                                .version = root.get_state().version,
                                                .release = get_own_release()}));
  }
  scheduler.run_for(10s);
  EXPECT_TRUE(root.administrator.is_idle());
}

using CompletionTest = RegistryFixture;

TEST_F(CompletionTest, EveryRouterKnowsTheOwnerOfANewPrefix) {
  scheduler.run_for(5s);
  const std::string child = root.get_state().participants.back().name;
  const Prefix prefix = parse_prefix("198.18.0.0/24");
  std::size_t router_count = 0;
  const auto check_routers = [&](const Message& reply) {
    if (std::get<ChangeReply>(reply).status != ChangeStatus::kComplete) return false;
    for (const RouterHost& router : federation.routers) {
      const RouterSide& side = router.get_sides()[0];
      if (side.alliance != &root) continue;
      EXPECT_TRUE(side.get_state().find_participant(child)->owned.contains(prefix)) << router.name;
      ++router_count;
    }
    return true;
  };

  root.administrator.send_request(
      ChangeRequest{"key", {UpdatePrefixes{child, PrefixAction::kAdd, {prefix}}}}, check_routers);
  scheduler.run_for(20s);

  EXPECT_GT(router_count, 0);
}

}  // namespace
}  // namespace zanmere::simulation
