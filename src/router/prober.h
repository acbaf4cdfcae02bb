#pragma once

#include <deque>

#include "router/snapshot_cell.h"
#include "router/worker.h"

namespace zanmere {

/// Wakes an idle prober when traffic starts, so that an idle router needs no sampling timer.
struct TrafficSignal {
  /// Workers call this after each batch.
  void report_traffic() noexcept {
    if (is_awaited.load(std::memory_order_relaxed) && is_awaited.exchange(false)) notifier.notify();
  }

  std::atomic<bool> is_awaited = false;
  Notifier notifier;
};

/// The thread that runs the liveness session of every peer and publishes each peer's health.
class Prober {
 public:
  /// Everything that it refers to must outlive the prober.
  struct Context {
    const DataPlaneConfig& config;
    const RouterSockets& sockets;
    const std::deque<Worker>& workers;
    SnapshotCell& snapshots;
    ForwardingCounters& counters;
    TrafficSignal& traffic_signal;
  };

  explicit Prober(const Context& context);

  /// These two methods are thread-safe.
  [[nodiscard]] std::string_view get_unready_reason(const Snapshot& snapshot, Instant now) const;
  [[nodiscard]] std::uint64_t get_failover_count() const { return failover_count_.get_value(); }

 private:
  void run_loop(const std::stop_token& stop_token);
  void receive_probes(const Snapshot& snapshot);
  [[nodiscard]] std::optional<DropReason> accept_probe(const Rules& rules, ByteView datagram,
                                                       Instant now) const;
  void sample_traffic(const ForwardingTable& table, BootTime now);
  /// Returns when to poll again.
  [[nodiscard]] BootTime poll_sessions(const Snapshot& snapshot, Instant now);
  void send_probe(const Peer& peer, const ProbeMessage& message, WallTime now);
  void publish_health(PeerState& state);

  Context context_;
  std::size_t thread_index_;
  UdpReceiver receiver_;
  UdpSender sender_;
  BootTime next_sample_time_;
  Counter failover_count_;
  std::jthread thread_;
};

}  // namespace zanmere
