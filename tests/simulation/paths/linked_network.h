#pragma once

#include <map>

#include "simulation/paths/path_network.h"

namespace zanmere::simulation {

struct LinkProperties {
  /// One way.
  Duration delay = 1ms;
  /// The most that is added to `delay` at random.
  Duration jitter{};
  unsigned loss_percent = 0;
  /// In datagrams of `LinkedNetwork::kPacketSize` per second, or 0 for no limit.
  double capacity = 0;
  Duration max_queue_delay = 20ms;
  std::size_t mtu = 1500;
};

/// A network with one-way traffic, in which the link of each pair of routers can change in a run.
class LinkedNetwork : public PathNetwork {
 public:
  static constexpr std::uint16_t kPacketSize = 1000;

  /// Starts the routers, and waits until they are ready.
  LinkedNetwork(std::uint64_t random_seed, const PathTopology& topology);

  /// Sets both directions.
  void set_link(const PathRouter& first, const PathRouter& second,
                const LinkProperties& properties);
  /// Sets all links between `stage` and the next stage.
  void set_hop(std::size_t stage, const LinkProperties& properties);
  /// Sends `rate_pps` packets per second from the first member to the last.
  void send_load(Duration duration, int rate_pps) {
    send_traffic(duration, Duration(1s) / rate_pps);
  }
  /// Waits until no packet can arrive any more. Describes the losses among the packets that were
  /// sent from `first_send_time` on, or returns an empty string if there are none.
  [[nodiscard]] std::string describe_losses(Duration first_send_time = {});

 private:
  struct LinkState {
    LinkProperties properties;
    /// When the queue is empty.
    Duration idle_time{};
  };

  void apply_link(Transmission& sent);

  /// By sender and receiver.
  std::map<std::pair<const PathRouter*, const PathRouter*>, LinkState> links_;
};

}  // namespace zanmere::simulation
