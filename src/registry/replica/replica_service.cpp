#include "registry/replica/replica_service.h"

#include "config/public_files.h"
#include "platform/clock.h"
#include "platform/log.h"
#include "platform/random.h"
#include "registry/consensus/background_log_store.h"
#include "registry/replica/replica_config.h"
#include "registry/replica/replica_node.h"
#include "service/clock_file.h"
#include "service/node_metrics.h"
#include "service/service.h"

namespace zanmere {
namespace {

AllianceDescriptor read_own_alliance(const NodeConfig& config, const Identity& identity) {
  AllianceDescriptor alliance = read_alliance_file(config.alliance_file);
  if (!find_replica_slot(alliance.replicas, identity.signing_key.public_key)) {
    throw InputError("{}: no replica has the signing key in {}", config.alliance_file.string(),
                     config.identity_directory.string());
  }
  return alliance;
}

std::string describe_role(const ConsensusStatus& status) {
  if (!status.leader_slot) return "no leader";
  if (status.is_leader) return fmt::format("leading in term {}", status.term);
  return fmt::format("slot {} is elected in term {}", *status.leader_slot, status.term);
}

class ReplicaService final : public Service {
 public:
  ReplicaService(const ServiceContext& context, Path config_file, ReplicaConfig config)
      : config_file_(std::move(config_file)),
        config_(std::move(config)),
        alliance_(read_own_alliance(config_.node, context.identity)),
        store_(config_.node.data_directory,
               [&transport = context.transport] { transport.request_poll(); }),
        node_(alliance_, context.identity.signing_key, store_, context.transport,
              generate_random<Secret>()),
        clock_file_(config_.node.data_directory, read_boot_id(), read_boot_clock()) {
    node_.set_previous_time(clock_file_.get_previous_time());
    context.transport.listen(config_.control);
    log_info(fmt::format("replica of alliance {} started on {}", alliance_.name,
                         to_string(config_.control)));
  }

  ControlNode& get_control_node() override { return node_; }

  void handle_poll() override {
    const ConsensusStatus status = replica_.get_status().consensus;
    role_log_.report_state(describe_role(status), status.leader_slot.has_value());
    const ReplicaClockHistory& history = replica_.get_clock_history();
    clock_file_.store_reference(history.get_offset(), history.get_repeated_time_end(),
                                read_boot_clock());
  }

  [[nodiscard]] std::string get_unready_reason() const override {
    return replica_.get_status().unready_reason;
  }

  void collect_metrics(Metrics& metrics) const override {
    const ReplicaStatus status = replica_.get_status();
    const ConsensusStatus& consensus = status.consensus;
    const Ledger& ledger = replica_.get_ledger();
    const Metrics::Labels labels{{"alliance", alliance_.name}};
    const auto add_sample = [&](std::string_view name, std::string_view help, double value) {
      metrics.add_sample(name, help, value, labels);
    };
    add_alliance_state_metrics(metrics, ledger.state, labels);
    add_sample(kLeaderMetric, "Whether the replica leads its registry.", consensus.is_leader);
    add_sample("zanmere_replica_has_leader", "Whether the replica knows a leader.",
               consensus.leader_slot.has_value());
    add_sample("zanmere_replica_gated", "Whether the restart gate is closed.", consensus.is_gated);
    add_sample("zanmere_replica_holds_promise",
               "Whether the other running replica can restart while the third is down.",
               consensus.promising_slot.has_value());
    add_sample("zanmere_replica_term", "Raft term.", consensus.term);
    add_sample("zanmere_replica_commit_index", "Raft commit index.", consensus.commit_index);
    add_sample("zanmere_replica_storage_failed", "Whether the log cannot be written.",
               !consensus.storage_error.empty());
    using Seconds = std::chrono::duration<double>;
    add_sample("zanmere_replica_write_seconds", "Longest recent write to the log.",
               Seconds(consensus.write_time).count());
    add_sample("zanmere_replica_election_timeout_seconds",
               "Election timeout, which grows when replicas stall.",
               Seconds(consensus.election_timeout).count());
    add_sample("zanmere_replica_confirmed_revision", "Newest confirmed revision.",
               ledger.confirmed_revision);
    add_sample("zanmere_replica_settled_revision", "Newest settled revision.",
               ledger.settled_revision);
    add_sample("zanmere_replica_watchers", "Routers and child registries that watch the replica.",
               replica_.list_watchers().size());
    if (consensus.is_leader && ledger.state.parent) {
      add_sample("zanmere_replica_parent_connected",
                 "Whether the leader is connected to the parent registry.",
                 status.is_parent_connected);
    }
  }

  void reload_config() override {
    ReplicaConfig config = read_replica_config(config_file_);
    const auto clock_offset = std::exchange(config.node.clock_offset, config_.node.clock_offset);
    if (config != config_) {
      throw InputError("{}: only clock_offset_ms can change without a restart",
                       config_file_.string());
    }
    set_clock_offset(clock_offset);
  }

 private:
  Path config_file_;
  ReplicaConfig config_;
  AllianceDescriptor alliance_;
  BackgroundLogStore store_;
  ReplicaNode node_;
  const Replica& replica_ = node_.get_replica();
  ClockFile clock_file_;
  TransitionLog role_log_;
};

}  // namespace

void run_replica(const Path& config_file) {
  const ReplicaConfig config = read_replica_config(config_file);
  run_service(config_file, config.node, [&](const ServiceContext& context) {
    return std::make_unique<ReplicaService>(context, config_file, config);
  });
}

void check_replica_config(const Path& config_file) {
  const NodeConfig config = read_replica_config(config_file).node;
  read_own_alliance(config, read_identity(config.identity_directory));
}

}  // namespace zanmere
