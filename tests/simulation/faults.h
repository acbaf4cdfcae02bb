#pragma once

#include "simulation/federation.h"

namespace zanmere::simulation {

/// Every fault ends by itself after at most this long, which exceeds two leases.
constexpr Duration kMaxFaultDuration = 40s;

class FaultInjector {
 public:
  explicit FaultInjector(Federation& federation)
      : federation_(federation), scheduler_(federation.scheduler) {}

  void inject_random_fault();

 private:
  using Hosts = std::vector<Host*>;

  /// Returns one node of `alliance`, its registry, or a random part of its nodes.
  Hosts draw_hosts(const Alliance& alliance);
  void schedule_repair(std::function<void()> repair);

  void crash_hosts(const Hosts& hosts);
  void pause_hosts(const Hosts& hosts);
  /// Cuts the links in one direction or in both.
  void partition_hosts(const Hosts& hosts, const Hosts& other_hosts);
  /// Returns `node` and some nodes of `alliance` and its parent that can share its machine.
  Hosts draw_colocated_nodes(const Alliance& alliance, Host& node);
  /// Gives `nodes` one wrong clock, and restarts some of them.
  void step_clock(const Hosts& nodes);
  void fill_disk(ReplicaHost& replica);
  void replace_disk(Alliance& alliance, ReplicaHost& replica, const DiskImage& log);

  Federation& federation_;
  Scheduler& scheduler_;
};

}  // namespace zanmere::simulation
