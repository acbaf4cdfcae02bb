#include <gtest/gtest.h>

#include "simulation/federation.h"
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

}  // namespace
}  // namespace zanmere::simulation
