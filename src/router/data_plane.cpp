#include "router/data_plane.h"

#include "forward/forwarder.h"
#include "net/covering_prefixes.h"
#include "platform/clock.h"
#include "platform/log.h"
#include "platform/memory_limit.h"
#include "platform/random.h"
#include "router/table_memory.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Long enough for every peer to learn of a shutdown and for its packets in flight to arrive.
constexpr Duration kShutdownDuration = 500ms;
/// A worker that needs longer for one batch is hung. Its peers recover from a shorter stall.
constexpr Duration kWorkerTimeout = 1s;

RecoveryMemory plan_worker_memory(const DataPlaneConfig& config) {
  /// A worker retains 1 s of 3 million packets per second of usual sizes in its part of this.
  constexpr std::size_t kMaxDefaultSize = std::size_t{4} << 30;
  constexpr std::size_t kDpdkResidentSize = std::size_t{256} << 20;
  const std::size_t total_size =
      config.recovery_memory_mib != 0
          ? config.recovery_memory_mib << 20
          : std::min(read_memory_limit() / 4, config.worker_count * kMaxDefaultSize);
  return {.max_size = total_size / config.worker_count,
          .resident_size = config.dpdk ? kDpdkResidentSize : 0};
}

ForwarderConfig make_forwarder_config(const DataPlaneConfig& config, std::uint32_t worker_index) {
  const MemberEndpoints member = config.member.value_or(MemberEndpoints());
  return {
      .worker_index = worker_index,
      .worker_count = static_cast<std::uint32_t>(config.worker_count),
      .path_mtu = config.path_mtu,
      .multipath_threshold_mbps = config.get_multipath_threshold_mbps(),
      .use_bundles = config.use_offload,
      .accepts_bare_datagrams =
          config.uses_sockets() && std::holds_alternative<Endpoint>(member.upstream),
      .reports_mtu = !config.uses_sockets() || std::holds_alternative<TunDevice>(member.deliver),
      .recovery_memory = plan_worker_memory(config)};
}

/// Runs one worker's forwarder on the current snapshot.
class SnapshotForwarder final : public BatchHandler {
 public:
  SnapshotForwarder(const ForwarderConfig& config, SnapshotCell& snapshots, PacketPort& port,
                    ForwardingCounters& counters, SignalQueues& signal_queues)
      : worker_index_(config.worker_index),
        snapshots_(snapshots),
        counters_(counters),
        forwarder_(config, generate_random<Forwarder::RandomValues>(), port, counters) {
    if (worker_index_ == 0) forwarder_.set_signal_queues(signal_queues);
  }

  void handle_batch(Instant now, const FrameBatch& batch) override {
    snapshots_.read_snapshot(worker_index_, [&](const ForwardingSnapshot& snapshot) {
      forwarder_.forward_batch(snapshot, now, batch);
    });
  }

  void record_busy_interval(BootTime start_time, BootTime end_time) override {
    counters_.utilization.record_busy_interval(start_time, end_time);
  }
  void record_scheduling_delay(Duration delay) override { counters_.scheduling_delay = delay; }

  BootTime poll(Instant now) override {
    BootTime deadline;
    snapshots_.read_snapshot(worker_index_, [&](const ForwardingSnapshot& snapshot) {
      deadline = forwarder_.poll(snapshot, now);
    });
    return deadline;
  }

 private:
  std::size_t worker_index_;
  SnapshotCell& snapshots_;
  ForwardingCounters& counters_;
  Forwarder forwarder_;
};

}  // namespace

std::uint64_t DataPlaneStatus::sum_counter(Counter ForwardingCounters::*counter) const {
  std::uint64_t sum = 0;
  for (const ForwardingCounters& worker : counters) sum += (worker.*counter).get_value();
  return sum;
}

DataPlane::DataPlane(const DataPlaneConfig& config, const RuleOptions& options,
                     const PortFactory& open_ports, bool is_withdrawn, ReceiverNonce first_nonce)
    : inputs_{.signing_key = config.signing_key, .is_border = !config.member},
      ports_(open_ports(config)),
      is_withdrawn_(is_withdrawn),
      snapshots_(config.worker_count + 1,
                 {.table = std::make_shared<ForwardingTable>(inputs_, nullptr),
                  .process_start_time = read_clocks().boot,
                  .first_nonce = first_nonce,
                  .is_withdrawn = &is_withdrawn_}),
      counters_(config.worker_count),
      outside_(config.outside),
      uses_dpdk_(config.dpdk.has_value()) {
  ports_->set_withdrawn(is_withdrawn);
  for (std::size_t index = 0; index < config.worker_count; ++index) {
    workers_.emplace_back(
        *ports_, index,
        [this, forwarder_config = make_forwarder_config(config, index)](PacketPort& port) {
          return std::make_unique<SnapshotForwarder>(forwarder_config, snapshots_, port,
                                                     counters_[forwarder_config.worker_index],
                                                     signal_queues_);
        },
        /*is_paced=*/config.uses_sockets());
  }
  set_options(options);
}

void DataPlane::publish_snapshot(ForwardingSnapshot snapshot, bool has_new_inputs) {
  const Instant now = read_clocks();
  const bool was_ready = get_snapshot().get_unready_reason(now).empty();
  const Epoch first_epoch = compute_first_epoch(snapshot.authorization.correct_clock(now).wall);
  if (std::exchange(inputs_.first_epoch, first_epoch) != first_epoch || has_new_inputs) {
    const auto previous = std::exchange(
        snapshot.table, std::make_shared<ForwardingTable>(inputs_, snapshot.table.get()));
    if (uses_dpdk_ && has_new_inputs) {
      move_to_huge_pages(snapshot.table->get_addresses().get_labels(),
                         previous->get_addresses().get_labels());
    }
  }
  ++snapshot.serial_number;
  update_queue_secrets(snapshot, snapshot.authorization.correct_clock(now).wall);
  snapshots_.publish_snapshot(snapshot);
  publish_kernel_rules(has_new_inputs);
  if (has_new_inputs) signal_notifier_.notify();
  // Peers must be notified of this at once. Any other change can wait for the workers' next batch.
  if (snapshot.get_unready_reason(now).empty() == was_ready) return;
  for (const Worker& worker : workers_) worker.wake();
}

void DataPlane::update_queue_secrets(const ForwardingSnapshot& snapshot, WallTime now) {
  // The peers in an alliance with an earlier version send no secret, and must not rank with a
  // flood.
  const auto has_nonces = [](const auto& entry) {
    return entry.second && entry.second->state.active_version >= kReceiverNonceVersion;
  };
  if (!queue_secrets_ && std::ranges::count_if(inputs_.states, has_nonces) <= inputs_.is_border)
    return;
  const QueueSecrets secrets = derive_queue_secrets(snapshot.get_nonce(), now);
  if (std::exchange(queue_secrets_, secrets) != secrets) ports_->set_queue_secrets(secrets);
}

void DataPlane::publish_kernel_rules(bool has_new_inputs) {
  if (!kernel_table_) return;
  const ForwardingSnapshot& snapshot = get_snapshot();
  kernel_table_->publish_rules(snapshot.table->get_addresses(), has_new_inputs,
                               snapshot.authorization, read_clocks());
}

void DataPlane::set_kernel_table(int map_descriptor) {
  kernel_drops_.reset();
  kernel_table_.emplace(map_descriptor);
  kernel_drops_.emplace(kernel_table_->get_shared_table())
      .set_sampling_interval(sampling_interval_);
  publish_kernel_rules(/*has_new_inputs=*/true);
}

void DataPlane::poll_kernel_table() {
  const auto is_unready_sibling = [](const Peer& peer) {
    return peer.is_sibling() && peer.state->reachability != Reachability::kReady;
  };
  const bool are_siblings_ready =
      has_siblings() && std::ranges::none_of(get_snapshot().table->get_peers(), is_unready_sibling);
  if (kernel_table_ &&
      kernel_table_->poll(get_snapshot().authorization, are_siblings_ready, read_clocks()))
    publish_kernel_rules(/*has_new_inputs=*/false);
}

void DataPlane::install_state(Side side, const SignedStatePointer& state,
                              const std::vector<ExchangeKey>& keys) {
  inputs_.states[side] = state;
  inputs_.exchange_keys = keys;
  if (!inputs_.is_border) {
    const auto own = state->state.find_router(inputs_.signing_key);
    const RangeSet owned = own ? own->participant->owned : RangeSet();
    route_tracker_.set_own_addresses(owned);
  }
  publish_snapshot(get_snapshot(), /*has_new_inputs=*/true);
}

void DataPlane::set_authorization(const Authorization& authorization) {
  ForwardingSnapshot snapshot = get_snapshot();
  snapshot.authorization = authorization;
  publish_snapshot(std::move(snapshot));
}

void DataPlane::advance_keys() {
  const Instant now = get_snapshot().authorization.correct_clock(read_clocks());
  if (compute_first_epoch(now.wall) != inputs_.first_epoch) publish_snapshot(get_snapshot());
  update_queue_secrets(get_snapshot(), now.wall);
}

void DataPlane::set_options(const RuleOptions& options) {
  inputs_.rule_options = options;
  station_tracker_.set_unlisted_addresses(options.unused_link_addresses);
  inputs_.rule_options.unused_link_addresses = station_tracker_.get_unused_addresses();
  publish_snapshot(get_snapshot(), /*has_new_inputs=*/true);
}

void DataPlane::set_filters(std::shared_ptr<const FilterTable> filters) {
  ForwardingSnapshot snapshot = get_snapshot();
  snapshot.filters = std::move(filters);
  publish_snapshot(std::move(snapshot));
}

void DataPlane::set_direct_peers(std::shared_ptr<const DirectPeers> peers) {
  inputs_.direct_peers = std::move(peers);
  publish_snapshot(get_snapshot(), /*has_new_inputs=*/true);
  // Each worker must probe a new path before it can use it.
  for (const Worker& worker : workers_) worker.wake();
}

void DataPlane::set_host_fault(std::string reason, bool can_deliver) {
  if (reason == get_snapshot().host_fault) return;
  ForwardingSnapshot snapshot = get_snapshot();
  snapshot.host_fault = std::move(reason);
  snapshot.can_deliver = can_deliver;
  publish_snapshot(std::move(snapshot));
}

void DataPlane::poll_links() {
  if (station_tracker_.poll_stations(counters_, *ports_)) {
    inputs_.rule_options.unused_link_addresses = station_tracker_.get_unused_addresses();
    publish_snapshot(get_snapshot(), /*has_new_inputs=*/true);
  }
  const std::string fault = ports_->get_fault();
  set_host_fault(fault, fault.empty());
  set_route_survey(
      ports_->survey_routes(has_siblings() ? get_sample_addresses() : std::span<const Address>()),
      ports_->survey_destinations(select_destinations()));
}

std::vector<Address> DataPlane::select_destinations() {
  if (inputs_.is_border || !has_siblings()) return {};
  return destination_tracker_.select_destinations(read_clocks().boot);
}

void DataPlane::set_route_survey(const RouteSurvey& survey,
                                 const DestinationRoutes& destination_routes) {
  const bool has_ready_sibling =
      std::ranges::any_of(get_snapshot().table->get_peers(), [](const Peer& peer) {
        return peer.is_sibling() && peer.state->reachability == Reachability::kReady;
      });
  InsideRoutes routes =
      has_siblings() ? route_tracker_.evaluate_survey(survey, has_ready_sibling, read_clocks().boot)
                     : InsideRoutes();
  destination_tracker_.record_routes(destination_routes);
  if (has_siblings() && !inputs_.is_border) {
    routes.destination_sampler = &destination_tracker_.get_sampler();
    routes.unrouted_addresses = destination_tracker_.get_unrouted_addresses();
    // Behind a DPDK router, a discarded probe looks like a routed one.
    if (kernel_table_ && routes.is_any_missing())
      routes.routed_addresses = destination_tracker_.get_routed_addresses();
  }
  if (routes == get_snapshot().inside_routes) return;
  ForwardingSnapshot snapshot = get_snapshot();
  for (const auto& [index, name] : {std::pair(0, "IPv4"), {1, "IPv6"}}) {
    if (routes.is_missing[index] == snapshot.inside_routes.is_missing[index]) continue;
    const std::string subject = std::string("the member's ") + name + " prefixes ";
    routes.is_missing[index]
        ? log_warning(subject + "have no route to the inside; a sibling delivers their packets")
        : log_info(subject + "have a route to the inside");
  }
  if (routes.unrouted_addresses && !snapshot.inside_routes.unrouted_addresses) {
    log_warning(
        "a sibling delivers the packets for addresses without a route to the inside, such as " +
        describe_ranges(*routes.unrouted_addresses));
  }
  snapshot.inside_routes = routes;
  publish_snapshot(std::move(snapshot));
}

bool DataPlane::has_siblings() const {
  return std::ranges::any_of(get_snapshot().table->get_peers(), &Peer::is_sibling);
}

void DataPlane::start_shutdown() {
  ForwardingSnapshot snapshot = get_snapshot();
  snapshot.is_shutting_down = true;
  publish_snapshot(std::move(snapshot));
  shutdown_deadline_ = read_clocks().boot + kShutdownDuration;
}

bool DataPlane::is_shutdown_complete() const { return read_clocks().boot >= shutdown_deadline_; }

// Port forwarding can make the difference harmless, which only the answer of a peer shows.
std::string DataPlane::describe_unconfirmed_endpoint() const {
  const std::span peers = get_snapshot().table->get_peers();
  const auto has_answered = [](const Peer& peer) {
    return peer.state->reachability >= Reachability::kUnready;
  };
  if (peers.empty() || std::ranges::any_of(peers, has_answered)) return {};
  for (const auto& [side, state] : inputs_.states) {
    const auto own = state->state.find_router(inputs_.signing_key);
    if (!own) continue;
    const Endpoint& registered = own->router->descriptor.outside;
    if (registered.port != outside_.port ||
        (outside_.address.value != 0 && registered.address != outside_.address)) {
      return "no peer answers; the registered endpoint is " + to_string(registered) +
             ", but outside is " + to_string(outside_);
    }
  }
  return {};
}

std::string DataPlane::get_unready_reason() const {
  const Instant now = read_clocks();
  for (const Worker& worker : workers_) {
    if (worker.get_batch_start_time() < now.boot - kWorkerTimeout) return "a worker is hung";
  }
  // Such a router does its job, although peers must send it nothing.
  if (get_snapshot().make_rules(now).passes_natively()) return get_snapshot().host_fault;
  const std::string_view reason = get_snapshot().get_unready_reason(now);
  if (reason.empty() || reason.starts_with("no peer")) {
    if (std::string details = describe_unconfirmed_endpoint(); !details.empty()) return details;
  }
  return std::string(reason);
}

DataPlaneStatus DataPlane::get_status() const {
  DataPlaneStatus status{
      .unready_reason = get_unready_reason(),
      .is_withdrawn = is_withdrawn_,
      .passes_natively = get_snapshot().make_rules(read_clocks()).passes_natively(),
      .socket_drop_count = ports_->read_statistics().overflow_count,
      .counters = counters_,
      .peers = get_snapshot().table->get_peers()};
  const DropTotals drops = read_drop_totals();
  for (std::size_t index = 0; index < kDropLabels.size(); ++index) {
    status.drop_counts.emplace(kDropLabels[index], drops.packet_counts[index]);
    status.drop_byte_counts.emplace(kDropLabels[index], drops.byte_counts[index]);
  }
  return status;
}

BootTime DataPlane::probe_workers(BootTime now) {
  BootTime progress_time = now;
  for (Worker& worker : workers_) {
    progress_time = std::min(progress_time, worker.get_batch_start_time());
    worker.start_probe(now);
  }
  return progress_time;
}

void DataPlane::update_withdrawal(const std::function<bool(const ForwardingSnapshot&)>& decide) {
  snapshots_.read_snapshot(workers_.size(), [&](const ForwardingSnapshot& snapshot) {
    is_withdrawn_ = decide(snapshot);
  });
  ports_->set_withdrawn(is_withdrawn_);
}

}  // namespace zanmere
