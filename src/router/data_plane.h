#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "alliance/signed_state.h"
#include "diagnosis/forwarding_counters.h"
#include "diagnosis/load_meter.h"
#include "gateway/table/kernel_table.h"
#include "lease/lease.h"
#include "platform/notifier.h"
#include "platform/random.h"
#include "router/data_plane_config.h"
#include "router/destination_tracker.h"
#include "router/inside_routes.h"
#include "router/link_stations.h"
#include "router/snapshot_cell.h"
#include "router/telemetry/kernel_drop_reader.h"
#include "router/worker.h"
#include "signaling/signal_queues.h"

namespace zanmere {

/// The spans are valid until the next call of a method of `DataPlane` that is not `const`.
struct DataPlaneStatus {
  /// Returns the total of all workers.
  [[nodiscard]] std::uint64_t sum_counter(Counter ForwardingCounters::*counter) const;

  /// Why the router is not ready; empty if it is.
  std::string unready_reason;
  bool is_withdrawn = false;
  /// The router's member is not enrolled yet or has left, so no packet is tagged or checked.
  bool passes_natively = false;
  /// By metric label, with an entry for every reason.
  std::map<std::string, std::uint64_t> drop_counts;
  std::map<std::string, std::uint64_t> drop_byte_counts;
  /// Datagrams that the kernel dropped from full receive queues.
  std::uint64_t socket_drop_count = 0;
  /// By worker index.
  std::span<const ForwardingCounters> counters;
  std::span<const Peer> peers;
};

/// Returns whether `peer` is known not to answer or not to be ready.
[[nodiscard]] inline bool is_peer_down(const Peer& peer) {
  const Reachability reachability = peer.state->reachability;
  return !peer.is_direct() && reachability != Reachability::kUnknown &&
         reachability != Reachability::kReady;
}

/// The ports and workers of one router. The methods are for
/// the control thread only, unless they say otherwise.
class DataPlane {
 public:
  /// Opens the ports and starts the threads, or throws `std::system_error`. `is_withdrawn` applies
  /// until the first `update_withdrawal`.
  DataPlane(const DataPlaneConfig& config, const RuleOptions& options,
            const PortFactory& open_ports = open_kernel_ports, bool is_withdrawn = false,
            ReceiverNonce first_nonce = generate_random<ReceiverNonce>());

  /// Returns once no worker uses an older state. Own seeds without a key in `keys` are unusable.
  void install_state(Side side, const SignedStatePointer& state,
                     const std::vector<ExchangeKey>& keys);
  void set_authorization(const Authorization& authorization);
  /// Derives the keys and queue secrets that are due. `set_authorization` does that too.
  void advance_keys();
  void set_options(const RuleOptions& options);
  void set_filters(std::shared_ptr<const FilterTable> filters);
  /// Returns once no worker uses the previous ones. `peers` is null if there are none.
  void set_direct_peers(std::shared_ptr<const DirectPeers> peers);
  /// A non-empty `reason` makes the router unready. It keeps forwarding what still reaches it.
  /// Unless `can_deliver`, a sibling delivers its tagged packets.
  void set_host_fault(std::string reason, bool can_deliver);
  /// From now on, each change also reaches the kernel's table with `map_descriptor` before its
  /// method returns. Throws `std::system_error`.
  void set_kernel_table(int map_descriptor);
  /// Must be called several times a second on a TUN gateway.
  void poll_kernel_table();
  /// Returns the member's addresses whose routes `set_route_survey` is about.
  [[nodiscard]] const std::vector<Address>& get_sample_addresses() const {
    return route_tracker_.get_samples();
  }
  /// See `InsideRouteTracker`.
  [[nodiscard]] const std::set<Address>& get_answered_samples() const {
    return route_tracker_.get_answered_samples();
  }
  void set_answered_samples(std::set<Address> samples) {
    route_tracker_.set_answered_samples(std::move(samples));
  }
  /// Returns the destinations of recent tagged packets, whose routes `set_route_survey` takes too.
  [[nodiscard]] std::vector<Address> select_destinations();
  /// Has no effect on a router without siblings, which must deliver every packet itself.
  void set_route_survey(const RouteSurvey& survey, const DestinationRoutes& destination_routes);
  [[nodiscard]] bool has_siblings() const;
  [[nodiscard]] ReceiverNonce get_nonce() const { return get_snapshot().get_nonce(); }
  [[nodiscard]] bool is_reachable() const { return get_snapshot().table->is_reachable(); }
  /// Sets the host fault and the route survey to those of the ports.
  void poll_links();

  [[nodiscard]] SignalQueues& get_signal_queues() { return signal_queues_; }
  /// It is notified of received signals, and of each new state.
  [[nodiscard]] const Notifier& get_signal_notifier() const { return signal_notifier_; }

  /// Tells peers to move their flows away, and keeps forwarding.
  void start_shutdown();
  /// Returns whether stopping now loses no packet that a sibling could carry. Bounded in time.
  [[nodiscard]] bool is_shutdown_complete() const;

  /// Returns `get_status().unready_reason` without visiting the sockets and counters.
  [[nodiscard]] std::string get_unready_reason() const;
  [[nodiscard]] DataPlaneStatus get_status() const;
  [[nodiscard]] std::span<const ForwardingCounters> get_counters() const { return counters_; }
  /// The result is valid until the next call of a method that is not `const`.
  [[nodiscard]] const ForwardingSnapshot& get_snapshot() const { return snapshots_.get_snapshot(); }

  /// Returns the drops of the workers, the ports and a gateway's kernel.
  [[nodiscard]] DropTotals read_drop_totals() const;
  /// Makes the workers and a gateway's kernel sample one in `interval` packets, or none if it is 0.
  void set_sampling_interval(std::uint32_t interval);
  /// Returns up to `max_count` of the workers' new samples, and those of a gateway's kernel.
  [[nodiscard]] std::vector<FlowSample> take_flow_samples(std::size_t max_count);
  [[nodiscard]] std::uint64_t count_lost_samples() const;

  /// For the `RoutingMonitor`'s thread. Returns since when the slowest worker has made no progress.
  [[nodiscard]] BootTime probe_workers(BootTime now);
  /// For that thread too. No routing session crosses the router while `decide` has returned true.
  void update_withdrawal(const std::function<bool(const ForwardingSnapshot&)>& decide);
  /// Thread-safe.
  [[nodiscard]] bool is_withdrawn() const { return is_withdrawn_; }

 private:
  void update_queue_secrets(const ForwardingSnapshot& snapshot, WallTime now);
  /// Returns an empty string unless `outside_` is not the registered endpoint and no peer answers.
  [[nodiscard]] std::string describe_unconfirmed_endpoint() const;
  /// Also replaces the table if `has_new_inputs` is set or its keys are due.
  void publish_snapshot(ForwardingSnapshot snapshot, bool has_new_inputs = false);
  void publish_kernel_rules(bool has_new_inputs);

  TableInputs inputs_;
  std::unique_ptr<PortGroup> ports_;
  /// What `ports_` have been given last.
  std::optional<QueueSecrets> queue_secrets_;
  std::atomic<bool> is_withdrawn_;
  /// Its last reader is the `RoutingMonitor`.
  SnapshotCell snapshots_;
  /// By worker index.
  std::vector<ForwardingCounters> counters_;
  Endpoint outside_;
  bool uses_dpdk_;
  std::optional<gateway::KernelTable> kernel_table_;
  /// It reads the memory of `kernel_table_`.
  std::optional<KernelDropReader> kernel_drops_;
  std::uint32_t sampling_interval_ = 0;
  InsideRouteTracker route_tracker_;
  DestinationTracker destination_tracker_;
  LinkStationTracker station_tracker_;
  BootTime shutdown_deadline_ = BootTime::max();
  Notifier signal_notifier_;
  SignalQueues signal_queues_{inputs_.is_border, [this] { signal_notifier_.notify(); },
                              [this] { workers_.front().wake(); }};
  std::deque<Worker> workers_;
};

}  // namespace zanmere
