#pragma once

#include <deque>

#include "forward/peer_monitor.h"
#include "forward/probe_admission.h"
#include "router/snapshot_cell.h"
#include "router/steering.h"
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

/// The thread that runs the `PeerMonitor`. It has sockets of its own, so overload delays no probe.
class Prober {
 public:
  /// Everything that it refers to must outlive the prober.
  struct Context {
    const DataPlaneConfig& config;
    const RouterSockets& sockets;
    const std::deque<Worker>& workers;
    SnapshotCell& snapshots;
    /// By thread index.
    std::span<ForwardingCounters> counters;
    TrafficSignal& traffic_signal;
  };

  explicit Prober(const Context& context);

  /// These two methods are thread-safe.
  [[nodiscard]] std::string_view get_unready_reason(const ForwardingSnapshot& snapshot,
                                                    Instant now) const;
  [[nodiscard]] std::uint64_t get_failover_count() const { return monitor_.get_failover_count(); }

 private:
  void run_loop(const std::stop_token& stop_token);
  [[nodiscard]] int get_socket(ProbeQueue queue) const;
  void receive_probes(const ForwardingSnapshot& snapshot, BootTime now);
  /// Returns the number of datagrams.
  std::size_t receive_batch(const ForwardingSnapshot& snapshot, ProbeQueue queue);
  void admit_cookies(std::span<const ProbeCookie> cookies) const;
  void sample_traffic(const ForwardingTable& table, BootTime now);

  Context context_;
  std::size_t thread_index_;
  UdpReceiver receiver_;
  UdpSender sender_;
  BootTime next_sample_time_;
  BootTime next_other_batch_time_;
  ProbeAdmission admission_;
  PeerMonitor monitor_{thread_index_};
  std::jthread thread_;
};

}  // namespace zanmere
