#pragma once

#include "simulation/paths/path_network.h"

namespace zanmere::simulation {

/// Loads are relative to the bottleneck's capacity.
struct CongestionScenario {
  const char* name;
  /// The bottleneck is the inbound links of this stage, or else its CPUs.
  std::size_t stage = 3;
  bool is_cpu_bound = false;
  /// In packets per second, of all borders together.
  int capacity = 4000;
  std::size_t border_count = 1;
  std::size_t max_worker_count = 1;
  Duration queue_delay = 20ms;
  /// The one-way delay of the hop that leads to `stage`.
  Duration hop_delay = 1ms;
  std::size_t heavy_sender_count = 1;
  /// The total of the heavy senders.
  double heavy_load = 2;
  double light_load = 0.05;
  double native_load = 0;
  std::uint16_t packet_size = 1000;
  ProtocolVersion active_version = kNewestVersion;
};

/// Runs a light sender, heavy senders and native traffic through one bottleneck. The routers of the
/// first member stand for the separate members.
class CongestedNetwork {
 public:
  struct Result {
    std::size_t light_lost_count = 0;
    /// Excludes the propagation delay.
    Duration light_p99_delay{};
    /// Relative to `scenario.capacity`.
    double goodput = 0;
  };

  /// Starts the routers, and lets them measure their paths under a low load.
  CongestedNetwork(std::uint64_t random_seed, const CongestionScenario& initial_scenario);

  void send_load(Duration duration);
  /// Starts a native connection on the first link, with the congestion avoidance of CUBIC.
  void start_native_connection(Duration round_trip);
  /// Sends the load for `duration` and one more second. Returns the result without that second.
  [[nodiscard]] Result measure_load(Duration duration);

  /// A test may change the loads, and the links' capacity relative to `scenario.capacity`.
  CongestionScenario scenario;
  double link_capacity = 1;
  PathNetwork network;

 private:
  struct NativeConnection {
    Duration round_trip;
    /// In packets.
    double window = 10;
    int unacknowledged_count = 0;
    Duration reduction_time{};
  };

  void fill_window(NativeConnection& connection);
  /// Returns the frame's delay in the tail-drop queue of a link, unless it is dropped.
  std::optional<Duration> queue_frame(std::size_t link_index, std::size_t size);
  void schedule_packets(double load, const std::function<void()>& send_packet);

  /// When each link's queue is empty.
  std::vector<Duration> idle_times_;
  std::deque<NativeConnection> connections_;
  /// By packet number.
  std::vector<bool> is_light_;
};

}  // namespace zanmere::simulation
