// Restarts of a replica while another has been down for a while.

#include "simulation/scenarios/registry_fixture.h"

namespace zanmere::simulation {
namespace {

class PairTest : public RegistryFixture {
 protected:
  PairTest() {
    scheduler.run_for(5s);
    old_log = root.replicas[0]->store.log;
    EXPECT_TRUE(complete_change(root, RotateSeed{}));
    root.replicas[2]->set_enabled(false);
    scheduler.run_for(35s);
  }

  void restart_replica(std::size_t slot, DiskImage log) {
    root.replicas[slot]->stop_process();
    root.replicas[slot]->store.log = std::move(log);
    root.replicas[slot]->start_process();
    scheduler.run_for(8s);
    EXPECT_EQ(root.replicas[slot]->get_replica().get_status().unready_reason, "");
  }

  DiskImage old_log;
};

TEST_F(PairTest, ChangesCompleteAfterRestartsWithIntactOldAndEmptyDisks) {
  restart_replica(1, root.replicas[1]->store.log);
  EXPECT_TRUE(complete_change(root, RotateSeed{}));
  restart_replica(0, old_log);
  EXPECT_TRUE(complete_change(root, RotateSeed{}));
  restart_replica(1, {});
  EXPECT_TRUE(complete_change(root, RotateSeed{}));

  root.replicas[2]->set_enabled(true);
  scheduler.run_for(5s);
  root.replicas[0]->set_enabled(false);
  EXPECT_TRUE(complete_change(root, RotateSeed{}));
}

TEST_F(PairTest, PairReplacesTheAbsentReplica) {
  restart_replica(0, old_log);
  EXPECT_EQ(replace_replica(2).get_status().unready_reason, "");
  root.replicas[1]->set_enabled(false);
  EXPECT_TRUE(complete_change(root, RotateSeed{}));
}

}  // namespace
}  // namespace zanmere::simulation
