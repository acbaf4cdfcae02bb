// Interleavings around a replica's replacement that random schedules reach only rarely.

#include "simulation/scenarios/registry_fixture.h"

namespace zanmere::simulation {
namespace {

using ReplacementTest = RegistryFixture;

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
  elect_replica(replacement);

  Alliance& child = federation.alliances.emplace_back(federation.network, "child", &root);
  child.is_attaching = true;
  ASSERT_TRUE(complete_change(root, federation.create_borders(child)));
  federation.create_registry(child, {}, nullptr);
  start_hosts();
  EXPECT_TRUE(complete_change(child, AttachParent{old_descriptor}));
  EXPECT_TRUE(replacement.get_status().consensus.is_leader);
}

TEST_F(ReplacementTest, ReplacedReplicaInformsPeersThatHaveNotStoredTheReplacement) {
  scheduler.run_for(5s);
  elect_replica(root.replicas[1]->get_replica());
  const std::array remaining_hosts{root.replicas[1], root.replicas[2]};
  // Each host's backup becomes its last disk image before the snapshot with the replacement.
  for (ReplicaHost* host : remaining_hosts) {
    host->backup = host->store.log;
    host->store.defer_write = [host](WriteTask write) {
      write();
      if (host->store.log.snapshot_position == host->backup.snapshot_position)
        host->backup = host->store.log;
    };
  }
  ReplicaHost& spare = root.replica_hosts.emplace_back(federation.network, "spare", root.history);
  root.administrator.send_request(
      ChangeRequest{"replacement", {ReplaceReplica{0, spare.get_address()}}},
      [](const Message&) { return true; });
  while (root.replicas[0]->get_replica().get_retirement_reason().empty()) scheduler.run_for(10us);
  for (ReplicaHost* host : remaining_hosts) {
    host->stop_process();
    host->store.log = host->backup;
    host->start_process();
  }

  root.descriptor.replicas[0] = spare.get_address();
  spare.descriptor = root.descriptor;
  spare.set_enabled(true);

  EXPECT_TRUE(complete_change(root, RotateSeed{}));
  EXPECT_TRUE(spare.get_replica().is_ready());
}

TEST_F(ReplacementTest, RemovedWitnessesFindALeaderThatWasAppointedLater) {
  scheduler.run_for(5s);
  for (RouterHost& router : federation.routers) router.set_enabled(false);
  const auto save_change = [&](const Change& change) {
    root.administrator.send_request(ChangeRequest{federation.generate_name("request"), {change}},
                                    [](const Message&) { return true; });
    scheduler.run_for(5s);
  };
  for (const Alliance& alliance : federation.alliances) {
    if (alliance.parent == &root) save_change(RemoveParticipant{alliance.descriptor.name});
  }
  ReplicaHost& spare = root.replica_hosts.emplace_back(federation.network, "spare", root.history);
  save_change(ReplaceReplica{0, spare.get_address()});
  root.descriptor.replicas[0] = spare.get_address();
  spare.descriptor = root.descriptor;
  root.replicas[0] = &spare;
  spare.set_enabled(true);
  scheduler.run_for(5s);
  elect_replica(spare.get_replica());

  for (RouterHost& router : federation.routers) router.set_enabled(true);

  EXPECT_TRUE(complete_change(root, RotateSeed{}));
}

}  // namespace
}  // namespace zanmere::simulation
