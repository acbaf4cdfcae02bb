#pragma once

#include <deque>

#include "registry/replica/replica_node.h"
#include "simulation/client_host.h"
#include "simulation/history.h"
#include "support/memory_log_store.h"

namespace zanmere::simulation {

class ReplicaHost final : public Host {
 public:
  ReplicaHost(Network& network, std::string host_name, History& history)
      : Host(network, std::move(host_name)), history_(history) {}

  /// Requires that the process has been started.
  [[nodiscard]] const Replica& get_replica() const { return node_->get_replica(); }

  /// The descriptor in the host's configuration.
  AllianceDescriptor descriptor;
  MemoryLogStore store;
  DiskImage backup;

 private:
  ControlNode& create_node() override;
  [[nodiscard]] bool can_open_disk() const override;
  void inspect_node() override;
  void trace_status();

  History& history_;
  std::optional<ReplicaNode> node_;
  Version recorded_version_;
  std::string traced_status_;
};

/// One registry with its administrator.
struct Alliance {
  Alliance(Network& network, const std::string& name, Alliance* parent_alliance);

  [[nodiscard]] const AllianceState& get_state() const { return history.get_newest_state(); }
  /// Returns whether this alliance and all above it are attached, and no removal is requested.
  [[nodiscard]] bool is_federated() const;

  /// Makes the disk of `replica` the faulty one, unless another is still faulty. A disk is repaired
  /// once it has an entry of a later term, and therefore all that was committed before the fault.
  [[nodiscard]] bool begin_disk_fault(const ReplicaHost& replica);

  Alliance* parent;
  /// The descriptor that operators give to new nodes.
  AllianceDescriptor descriptor;
  History history;
  ClientHost administrator;
  /// Includes replaced replicas.
  std::deque<ReplicaHost> replica_hosts;
  std::array<ReplicaHost*, kReplicaCount> replicas{};
  bool has_members = false;
  bool is_attaching = false;
  bool is_removed = false;

 private:
  const ReplicaHost* faulty_replica_ = nullptr;
  std::uint64_t fault_term_ = 0;
};

}  // namespace zanmere::simulation
