#include "router/data_plane.h"

#include "platform/clock.h"
#include "platform/random.h"
#include "router/prober.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Long enough for every peer to hear of a drain and for its packets in flight to arrive.
constexpr Duration kDrainDuration = 500ms;

PeerStatus describe_peer(const Peer& peer) {
  const std::optional<bool> is_reachable = peer.state->is_reachable;
  PeerStatus status{peer.side, peer.location.router->descriptor.name,
                    peer.location.participant->name, peer.link.endpoint};
  if (is_reachable.has_value()) status.is_live = peer.state->health == Health::kLive;
  if (is_reachable == true) status.clock_offset = peer.state->clock_offset;
  return status;
}

}  // namespace

class DataPlane::Implementation {
 public:
  explicit Implementation(const DataPlaneConfig& config)
      : config_(config),
        inputs_{.signing_key = config.signing_key,
                .is_border = !config.member,
                .thread_count = config.worker_count + 1,
                .generate_stream_id = generate_random<std::uint64_t>},
        sockets_(config),
        snapshots_(inputs_.thread_count,
                   {.table = std::make_shared<ForwardingTable>(inputs_, nullptr),
                    .process_start_time = read_clocks().boot}),
        counters_(inputs_.thread_count),
        workers_(start_workers()),
        prober_({config_, sockets_, workers_, snapshots_, counters_, traffic_signal_}) {}

  void update_snapshot(const std::function<void(ForwardingSnapshot&)>& edit) {
    const ForwardingSnapshot previous = snapshots_.get_snapshot();
    ForwardingSnapshot snapshot = previous;
    edit(snapshot);
    snapshots_.publish_snapshot(snapshot);
    // A routine lease renewal leaves the prober asleep.
    const Instant now = read_clocks();
    if (snapshot.table != previous.table ||
        snapshot.get_unready_reason(now) != previous.get_unready_reason(now)) {
      traffic_signal_.notifier.notify();
    }
  }

  void update_table(const std::function<void(TableInputs&)>& edit) {
    edit(inputs_);
    update_snapshot([&](ForwardingSnapshot& snapshot) {
      snapshot.table = std::make_shared<ForwardingTable>(inputs_, snapshot.table.get());
    });
  }

  void start_drain() {
    update_snapshot([](ForwardingSnapshot& snapshot) { snapshot.is_draining = true; });
    drain_end_time_ = read_clocks().boot + kDrainDuration;
  }

  [[nodiscard]] bool is_drained() const { return read_clocks().boot >= drain_end_time_; }

  [[nodiscard]] std::string get_unready_reason() const {
    return std::string(prober_.get_unready_reason(get_snapshot(), read_clocks()));
  }

  [[nodiscard]] DataPlaneStatus get_status() const {
    const ForwardingSnapshot& snapshot = snapshots_.get_snapshot();
    DataPlaneStatus status{.unready_reason = get_unready_reason(),
                           .failover_count = prober_.get_failover_count()};
    for (const ForwardingCounters& counters : counters_) {
      status.forwarded_count += counters.forwarded_count.get_value();
      status.held_count += counters.held_count.get_value();
      for (std::size_t index = 0; index < kDropLabels.size(); ++index) {
        status.drop_counts[std::string(kDropLabels[index])] +=
            counters.drop_counts[index].get_value();
      }
    }
    for (const auto* group : {&sockets_.outside, &sockets_.inside}) {
      for (const auto& socket : *group) status.socket_drop_count += read_drop_count(socket.get());
    }
    for (const Peer& peer : snapshot.table->get_peers()) {
      status.peers.push_back(describe_peer(peer));
    }
    return status;
  }

  [[nodiscard]] std::span<const ForwardingCounters> get_counters() const { return counters_; }

  [[nodiscard]] const ForwardingSnapshot& get_snapshot() const { return snapshots_.get_snapshot(); }

 private:
  std::deque<Worker> start_workers() {
    std::deque<Worker> workers;
    for (std::size_t index = 0; index < config_.worker_count; ++index) {
      Forwarder forwarder(make_forwarder_config(config_, sockets_, index, counters_[index]),
                          counters_[index]);
      auto handle_batch = [this, index, forwarder](Instant now, Port port, auto datagrams,
                                                   DatagramWriter& writer) mutable {
        snapshots_.read_snapshot(index, [&](const ForwardingSnapshot& snapshot) {
          forwarder.forward_datagrams(snapshot, now, port, datagrams, writer);
        });
        traffic_signal_.report_traffic();
        return forwarder.has_held_packets();
      };
      workers.emplace_back(config_, sockets_, index, counters_[index], handle_batch);
    }
    return workers;
  }

  DataPlaneConfig config_;
  TableInputs inputs_;
  RouterSockets sockets_;
  SnapshotCell snapshots_;
  /// By thread index.
  std::vector<ForwardingCounters> counters_;
  TrafficSignal traffic_signal_;
  BootTime drain_end_time_ = BootTime::max();
  std::deque<Worker> workers_;
  Prober prober_;
};

DataPlane::DataPlane(const DataPlaneConfig& config, const DataPlaneOptions& options)
    : implementation_(std::make_unique<Implementation>(config)) {
  set_options(options);
}

DataPlane::~DataPlane() = default;

void DataPlane::install_state(Side side, const SignedStatePointer& state,
                              const std::vector<ExchangeKey>& keys) {
  implementation_->update_table([&](TableInputs& inputs) {
    inputs.states[side] = state;
    inputs.exchange_keys = keys;
  });
}

void DataPlane::set_authorization(const Authorization& authorization) {
  implementation_->update_snapshot(
      [&](ForwardingSnapshot& snapshot) { snapshot.authorization = authorization; });
}

void DataPlane::set_options(const DataPlaneOptions& options) {
  implementation_->update_table([&](TableInputs& inputs) { inputs.rule_options = options.rules; });
}

void DataPlane::set_host_fault(std::string reason) {
  if (reason == implementation_->get_snapshot().host_fault) return;
  implementation_->update_snapshot(
      [&](ForwardingSnapshot& snapshot) { snapshot.host_fault = std::move(reason); });
}

void DataPlane::start_drain() { implementation_->start_drain(); }

bool DataPlane::is_drained() const { return implementation_->is_drained(); }

std::string DataPlane::get_unready_reason() const { return implementation_->get_unready_reason(); }

DataPlaneStatus DataPlane::get_status() const { return implementation_->get_status(); }

std::span<const ForwardingCounters> DataPlane::get_counters() const {
  return implementation_->get_counters();
}

const ForwardingSnapshot& DataPlane::get_snapshot() const {
  return implementation_->get_snapshot();
}

}  // namespace zanmere
