#include "simulation/alliance.h"

namespace zanmere::simulation {

ControlNode& ReplicaHost::create_node() {
  recorded_version_ = {};
  return node_.emplace(descriptor, key, store, *this, scheduler.draw_secret());
}

bool ReplicaHost::can_open_disk() const {
  return store.log.snapshot.empty() ||
         store.log.snapshot.front() <= get_own_release().supported_version;
}

void ReplicaHost::inspect_node() {
  if (scheduler.is_tracing()) trace_status();
  const Ledger& ledger = get_replica().get_ledger();
  history_.record_ledger(ledger, get_replica().get_archive(), scheduler.get_time());
  const Successions& successions = get_replica().get_certifier().get_chain().successions;
  if (successions.size() > history_.successions.size()) history_.successions = successions;
  if (std::exchange(recorded_version_, ledger.state.version) == ledger.state.version) return;
  scheduler.trace_event("{} applies revision {} (confirmed {}, settled {})", name,
                        recorded_version_.revision, ledger.confirmed_revision,
                        ledger.settled_revision);
  history_.record_state(ledger.state);
}

void ReplicaHost::trace_status() {
  const ReplicaStatus status = get_replica().get_status();
  const std::string text =
      fmt::format("{} in term {} {}", status.consensus.is_leader ? "leads" : "is",
                  status.consensus.term, status.unready_reason);
  if (std::exchange(traced_status_, text) != text) scheduler.trace_event("{} {}", name, text);
}

Alliance::Alliance(Network& network, const std::string& name, Alliance* parent_alliance)
    : parent(parent_alliance),
      descriptor{.name = name},
      administrator(network, name + ".admin", descriptor) {
  std::ranges::copy(name, descriptor.id.begin());
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    replicas[slot] =
        &replica_hosts.emplace_back(network, fmt::format("{}.replica{}", name, slot), history);
    descriptor.replicas[slot] = replicas[slot]->get_address();
  }
}

bool Alliance::is_federated() const {
  return !is_attaching && !is_removed && (parent == nullptr || parent->is_federated());
}

bool Alliance::begin_disk_fault(const ReplicaHost& replica) {
  if (faulty_replica_ != nullptr && faulty_replica_ != &replica) {
    const StoredLog& log = faulty_replica_->store.log;
    const std::uint64_t last_term =
        log.entries.empty() ? log.snapshot_position.term : log.entries.back().term;
    if (last_term <= fault_term_) return false;
  }
  faulty_replica_ = &replica;
  for (const ReplicaHost& host : replica_hosts)
    fault_term_ = std::max(fault_term_, host.store.log.vote.term);
  return true;
}

}  // namespace zanmere::simulation
