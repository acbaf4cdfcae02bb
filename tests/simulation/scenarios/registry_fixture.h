#pragma once

#include <gtest/gtest.h>

#include "simulation/federation.h"

namespace zanmere::simulation {

/// A running federation, with operations on the registry of its root.
class RegistryFixture : public testing::Test {
 protected:
  RegistryFixture() { start_hosts(); }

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

  [[nodiscard]] ReplicaHost& find_replica(bool is_leader) const {
    return **std::ranges::find(root.replicas, is_leader, [](const ReplicaHost* host) {
      return host->get_replica().get_status().consensus.is_leader;
    });
  }

  void elect_replica(const Replica& replica) {
    for (int count = 0; !replica.get_status().consensus.is_leader; ++count) {
      require_that(count < 50, "the replica has won none of {} elections", count);
      force_election();
    }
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

}  // namespace zanmere::simulation
