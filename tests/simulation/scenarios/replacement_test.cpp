// Interleavings around a replica's replacement that random schedules reach only rarely.

#include <gtest/gtest.h>

#include "simulation/federation.h"

namespace zanmere::simulation {
namespace {

class ReplacementTest : public testing::Test {
 protected:
  ReplacementTest() { start_hosts(); }

  void start_hosts() {
    for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
  }

  /// Returns whether the change completes within 20 s.
  bool complete_change(Alliance& alliance, const Change& change) {
    alliance.administrator.send_request(
        ChangeRequest{federation.generate_name("request"), {change}}, [](const Message& reply) {
          return std::get<ChangeReply>(reply).status == ChangeStatus::kComplete;
        });
    scheduler.run_for(20s);
    return alliance.administrator.is_idle();
  }

  /// Appoints and starts a replica of the root, with the first descriptor's version and with `log`.
  const Replica& replace_replica(std::uint32_t slot, const DiskImage& log = {}) {
    ReplicaHost& host = root.replica_hosts.emplace_back(
        federation.network, federation.generate_name("spare"), root.history);
    host.store.log = log;
    host.descriptor = root.descriptor;
    EXPECT_TRUE(complete_change(root, ReplaceReplica{slot, host.get_address()}));
    host.descriptor.replicas = root.descriptor.replicas = root.get_state().replicas;
    root.replicas[slot] = &host;
    host.set_enabled(true);
    scheduler.run_for(5s);
    return host.get_replica();
  }

  void force_election() {
    for (ReplicaHost* host : root.replicas) {
      if (!host->get_replica().get_status().consensus.is_leader) continue;
      for (const Host* peer : root.replicas)
        federation.network.cut_links.insert({{host, peer}, {peer, host}});
    }
    scheduler.run_for(3s);
    federation.network.cut_links.clear();
    scheduler.run_for(1s);
  }

  EventCounts event_counts;
  Scheduler scheduler{0, false, event_counts};
  Federation federation{scheduler};
  Alliance& root = federation.alliances[0];
};

TEST_F(ReplacementTest, SnapshotFromBeforeItsAppointmentDoesNotRetireANewReplica) {
  // This makes the others write a snapshot that is newer than the first descriptor.
  replace_replica(1);
  const Replica& replica = replace_replica(2, root.replicas[0]->store.log);
  EXPECT_EQ(replica.get_status().unready_reason, "");
  EXPECT_EQ(replica.get_ledger().state.version, root.get_state().version);
}

TEST_F(ReplacementTest, ChildAttachesToALeaderThatItsDescriptorLacks) {
  const AllianceDescriptor old_descriptor = root.descriptor;
  const Replica& replacement = replace_replica(0);
  for (int count = 0; !replacement.get_status().consensus.is_leader; ++count) {
    ASSERT_LT(count, 50);
    force_election();
  }

  Alliance& child = federation.alliances.emplace_back(federation.network, "child", &root);
  child.is_attaching = true;
  ASSERT_TRUE(complete_change(root, federation.create_borders(child)));
  federation.create_registry(child, {}, nullptr);
  start_hosts();
  EXPECT_TRUE(complete_change(child, AttachParent{old_descriptor}));
  EXPECT_TRUE(replacement.get_status().consensus.is_leader);
}

}  // namespace
}  // namespace zanmere::simulation
