#include "router/router_service.h"

#include <malloc.h>

#include "config/public_files.h"
#include "platform/clock.h"
#include "platform/http_server.h"
#include "platform/node_endpoints.h"
#include "platform/random.h"
#include "router/address_file.h"
#include "router/diagnosis.h"
#include "router/filter_service.h"
#include "router/host_monitor.h"
#include "router/peering_service.h"
#include "router/router_config.h"
#include "router/router_status.h"
#include "router/routing_monitor.h"
#include "router/signal_service.h"
#include "router/state_installer.h"
#include "router/telemetry/traffic_monitor.h"
#include "router/trace_service.h"
#include "service/service.h"

namespace zanmere {
namespace {

std::vector<AllianceAgentConfig> read_agent_configs(const RouterConfig& config) {
  const AllianceDescriptor alliance = read_alliance_file(config.node.alliance_file);
  if (!config.border) return {{Side::kUpper, alliance}};
  const Path& parent_file = config.border->parent_alliance_file;
  const AllianceDescriptor parent = read_alliance_file(parent_file);
  if (parent.id == alliance.id) {
    throw InputError("{}: parent_alliance_file describes the same alliance as alliance_file",
                     parent_file.string());
  }
  return {{Side::kLower, alliance}, {Side::kUpper, parent}};
}

DataPlaneConfig add_signing_key(DataPlaneConfig config, const PublicKey& signing_key) {
  config.signing_key = signing_key;
  return config;
}

std::vector<TunStatistics> open_device_statistics(const DataPlaneConfig& config) {
  std::vector<TunStatistics> statistics;
  if (!config.member) return statistics;
  for (const BareTarget& target : {config.member->deliver, config.member->upstream}) {
    if (const auto* device = std::get_if<TunDevice>(&target)) statistics.emplace_back(*device);
  }
  return statistics;
}

/// Throws `InputError` if another router uses `path`, and `std::system_error` if it is unusable.
FileDescriptor lock_data_directory(const Path& path) {
  create_private_directory(path, Durability::kBuffered);
  return lock_directory(path, LockWait::kRefuse);
}

/// The router forwards without its data directory, but does not start in another router's.
FileDescriptor lock_data_directory_if_usable(const Path& path) try {
  return lock_data_directory(path);
} catch (const std::system_error&) {
  return {};
}

void report_lease(TransitionLog& log, const AllianceAgentStatus& alliance, BootTime now) {
  const auto report = [&](std::string_view message, bool is_healthy = false) {
    log.report_state(fmt::format("alliance {}: {}", alliance.alliance_name, message), is_healthy);
  };
  if (alliance.is_removed) return report("this router has been removed");
  if (now >= alliance.lease_deadline) return report("no lease");
  if (alliance.lease_source == LeaseSource::kWitnesses && !alliance.is_registry_connected) {
    return report("the registry is unreachable, and witnesses renew the lease");
  }
  report("holding a lease", /*is_healthy=*/true);
}

class RouterService final : public Service {
 public:
  RouterService(const ServiceContext& context, Path config_file, RouterConfig config,
                const PortFactory& open_ports)
      : config_file_(std::move(config_file)),
        config_(std::move(config)),
        data_lock_(lock_data_directory_if_usable(config_.node.data_directory)),
        signing_key_(context.identity.signing_key.public_key),
        alliance_(read_alliance_file(config_.node.alliance_file)),
        data_plane_(add_signing_key(config_.data_plane, signing_key_),
                    add_alliance(config_.options), open_ports, can_withdraw(config_.data_plane)),
        host_monitor_(uses_gateway_devices(config_.data_plane)
                          ? std::make_unique<HostMonitor>(context.loop, config_.data_plane.outside,
                                                          data_plane_)
                          : nullptr),
        device_statistics_(open_device_statistics(config_.data_plane)),
        traffic_monitor_(context.loop, data_plane_, signing_key_, config_.ipfix),
        installer_(config_.node, context.identity, data_plane_),
        agent_(context.identity.signing_key,
               installer_.load_stored_states(read_agent_configs(config_)), context.transport,
               installer_, generate_random<std::uint64_t>(), installer_.get_previous_time()),
        routing_monitor_(config_.data_plane, data_plane_),
        signal_service_(context.loop, data_plane_, signing_key_),
        peering_(context.identity.signing_key, data_plane_, agent_, signal_service_) {
    peering_.set_peers(read_peer_configs(config_, config_file_));
    installer_.set_health_source(
        [this] { return traffic_monitor_.get_health(get_unready_reason()); });
    if (config_.border) context.transport.listen(config_.border->control);
    agent_.set_passes_until_enrolled(config_.options.pass_until_enrolled);
    trace_agent_.set_contact(config_.contact);
    start_diagnosis_server(context.loop);
    if (!config_.data_plane.uses_sockets()) {
      data_plane_.set_answered_samples(sample_file_.load_addresses());
      poll_links(context.loop);
    }
    log_info(fmt::format("{} router started on {}", config_.border ? "border" : "member",
                         to_string(config_.data_plane.outside)));
  }

  ControlNode& get_control_node() override { return agent_; }

  void handle_poll() override {
    installer_.retry_missing_keys();
    installer_.collect_unlisted_traffic(/*is_urgent=*/false);
    data_plane_.advance_keys();
    traffic_monitor_.measure_load();
    filter_service_.store_filters();
    sample_file_.store_addresses(data_plane_.get_answered_samples());
    for (const AllianceAgentStatus& alliance : agent_.get_status()) {
      report_lease(lease_logs_[alliance.side], alliance, read_clocks().boot);
      routing_monitor_.set_revoked(alliance.is_removed);
      if (host_monitor_) host_monitor_->set_revoked(alliance.is_removed);
    }
  }

  [[nodiscard]] std::string get_unready_reason() const override {
    std::string reason = data_plane_.get_unready_reason();
    // Peers may use the router meanwhile, but a rolling restart must not proceed to its sibling.
    if (reason.empty() && host_monitor_ && host_monitor_->is_awaiting_sessions())
      return "waiting for the host's BGP sessions";
    return reason;
  }

  void collect_metrics(Metrics& metrics) const override {
    add_router_metrics(metrics, get_status());
    signal_service_.add_metrics(metrics);
    traffic_monitor_.collect_metrics(metrics);
    filter_service_.add_metrics(metrics);
    peering_.add_metrics(metrics);
  }

  void reload_config() override {
    RouterConfig config = read_router_config(config_file_);
    const auto clock_offset = std::exchange(config.node.clock_offset, config_.node.clock_offset);
    if (config.node != config_.node || config.border != config_.border ||
        config.data_plane != config_.data_plane) {
      throw InputError(
          "{}: only [ipfix], clock_offset_ms, contact, customer_prefixes, interior_prefixes, "
          "hosted_nodes, routing_peers, peer, pass_until_enrolled and deliver_bare_without_lease "
          "can change without a restart",
          config_file_.string());
    }
    const std::vector<PeerConfig> peers = read_peer_configs(config, config_file_);
    traffic_monitor_.set_ipfix_config(config.ipfix);
    peering_.set_peers(peers);
    data_plane_.set_options(add_alliance(config.options));
    agent_.set_passes_until_enrolled(config.options.pass_until_enrolled);
    trace_agent_.set_contact(config.contact);
    set_clock_offset(clock_offset);
  }

  bool poll_shutdown() override {
    installer_.collect_unlisted_traffic(/*is_urgent=*/true);
    if (!std::exchange(is_shutting_down_, true)) data_plane_.start_shutdown();
    return data_plane_.is_shutdown_complete() && routing_monitor_.may_exit();
  }

 private:
  [[nodiscard]] RuleOptions add_alliance(RuleOptions options) const {
    options.alliance = alliance_;
    return options;
  }

  [[nodiscard]] RouterStatus get_status() const {
    RouterStatus status{read_clocks().boot, signing_key_, data_plane_.get_status(),
                        agent_.get_status(), installer_.has_cache_write_failed()};
    status.data_plane.unready_reason = get_unready_reason();
    for (const TunStatistics& device : device_statistics_)
      status.device_drop_count += device.read_drop_count();
    return status;
  }

  void poll_links(EventLoop& loop) {
    data_plane_.poll_links();
    loop.call_after(std::chrono::milliseconds(50), [this, &loop] { poll_links(loop); });
  }

  /// The router forwards without its data directory, so a failure is only logged and retried.
  void start_diagnosis_server(EventLoop& loop) {
    const auto answer_request = [this](std::string_view target) {
      if (target.starts_with(kFiltersTarget)) return filter_service_.answer_request(target);
      if (target.starts_with(kTraceTarget))
        return answer_trace_request(target, signal_service_, trace_agent_);
      if (target == kPeersTarget)
        return HttpResponse{HttpStatus::kOk, peering_.format_status_json(), "application/json"};
      return answer_diagnosis_request(target, get_status(), data_plane_, top_report_);
    };
    try {
      if (data_lock_.get() < 0) data_lock_ = lock_data_directory(config_.node.data_directory);
      diagnosis_server_.emplace(loop, get_diagnosis_socket(config_.node.data_directory),
                                answer_request);
    } catch (const std::runtime_error& error) {
      diagnosis_log_.report_state(error.what(), /*is_healthy=*/false);
      loop.call_after(kStateWriteInterval, [this, &loop] { start_diagnosis_server(loop); });
    }
  }

  Path config_file_;
  RouterConfig config_;
  FileDescriptor data_lock_;
  PublicKey signing_key_;
  AllianceDescriptor alliance_;
  DataPlane data_plane_;
  FileDescriptor announcement_ = announce_udp_endpoint(config_.data_plane.outside);
  TopReport top_report_;
  std::unique_ptr<HostMonitor> host_monitor_;
  std::vector<TunStatistics> device_statistics_;
  TrafficMonitor traffic_monitor_;
  StateInstaller installer_;
  RouterAgent agent_;
  /// Follows `agent_`, so that its first decision knows the siblings in the stored state.
  RoutingMonitor routing_monitor_;
  SignalService signal_service_;
  FilterService filter_service_{signal_service_, data_plane_, config_.node.data_directory};
  TraceAgent trace_agent_{signal_service_.get_router(), generate_random<Secret>()};
  PeeringService peering_;
  /// With it, a DPDK router that starts behind a discard route can tell that from an edge router
  /// that never answers. A wrong file costs a hop.
  AddressFile sample_file_{config_.node.data_directory / "probes"};
  std::optional<HttpServer> diagnosis_server_;
  TransitionLog diagnosis_log_;
  std::map<Side, TransitionLog> lease_logs_;
  bool is_shutting_down_ = false;
};

}  // namespace

void run_router(const Path& config_file, const PortFactory& open_ports) {
  // By default glibc raises both thresholds after a large state, and keeps megabytes of free
  // memory.
  constexpr int kReleaseThreshold = 1 << 20;
  mallopt(M_MMAP_THRESHOLD, kReleaseThreshold);
  mallopt(M_TRIM_THRESHOLD, kReleaseThreshold);
  // Small free blocks that stay unmerged would spread each revision over more pages.
  mallopt(M_MXFAST, 0);
  const RouterConfig config = read_router_config(config_file);
  run_service(config_file, config.node, [&](const ServiceContext& context) {
    return std::make_unique<RouterService>(context, config_file, config, open_ports);
  });
}

void check_router_config(const Path& config_file) {
  const RouterConfig config = read_router_config(config_file);
  std::ignore = read_identity(config.node.identity_directory);
  read_agent_configs(config);
  std::ignore = read_peer_configs(config, config_file);
}

}  // namespace zanmere
