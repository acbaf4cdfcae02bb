#pragma once

#include <deque>
#include <set>

#include "forward/forwarder.h"
#include "simulation/scheduler.h"
#include "support/memory_port.h"

namespace zanmere::simulation {

/// The routers in series: the first member, four alliances' borders and the last member.
constexpr std::size_t kStageCount = 6;

struct PathTopology {
  /// By stage.
  std::array<std::size_t, kStageCount> router_counts{1, 3, 3, 3, 3, 1};
  /// Each process draws its worker count up to this value.
  std::size_t max_worker_count = 1;
  Duration max_clock_error = 400ms;
  /// The first and the last stage each get this many further members, with one router each.
  std::size_t other_member_count = 0;
  /// By default the random seed selects 0 or 1,000.
  std::optional<std::uint64_t> multipath_threshold_mbps;
  ProtocolVersion active_version = kNewestVersion;
};

/// A router process with the production packet path, fixed states and an unlimited lease.
struct PathRouter {
  struct Input {
    Origin origin;
    Bytes bytes;
    std::uint8_t traffic_class = 0;
  };

  struct Worker {
    MemoryPort port;
    std::optional<Forwarder> forwarder;
    /// Acknowledgements, and then all other input.
    std::array<std::deque<Input>, 2> queues;
    Duration wake_time = Duration::max();
    /// The times of the worker's events in the scheduler. All but `wake_time` have no effect.
    std::set<Duration> event_times;
    Duration busy_until{};
  };

  ForwardingCounters counters;
  std::size_t stage = 0;
  /// Within the stage.
  std::size_t index = 0;
  /// That of the member's host. It is empty for a border.
  std::string address;
  /// That of the packets that the host sends.
  std::uint8_t traffic_class = 0;
  TableInputs inputs;
  ForwardingSnapshot snapshot;
  /// Empty while the process is dead.
  std::deque<Worker> workers;
  Duration clock_error{};
  Duration paused_until{};
  /// Datagrams that the router has sent no longer arrive, as if they had waited in its host.
  bool has_lost_power = false;
  /// See `PathNetwork::allow_copies`.
  Duration copy_end_time{};
  /// The time that a worker needs for each tagged packet.
  Duration processing_time{};
  /// As in `FrameBatch`.
  bool may_lose_acknowledgements = false;
};

/// What happens to one datagram. A fault may change any field.
struct Transmission {
  const PathRouter& sender;
  const PathRouter& receiver;
  PortOutput& datagram;
  /// One for each copy that arrives.
  std::vector<Duration> delays;
};

/// Runs the packet paths of a three-level federation in simulated time.
class PathNetwork {
 public:
  struct PacketRecord {
    Duration send_time;
    std::uint32_t flow_index = 0;
    std::uint16_t size = 0;
    const PathRouter* sender = nullptr;
    /// One of the destination's routers.
    const PathRouter* receiver = nullptr;
    /// That of the first delivery.
    std::optional<Duration> delay;
    /// One bit for each `PathRouter::index` that has delivered the packet.
    std::uint8_t delivering_routers = 0;
  };

  /// Starts all routers. They are ready after 3 s.
  PathNetwork(std::uint64_t random_seed, const PathTopology& topology);

  [[nodiscard]] PathRouter& get_router(std::size_t stage, std::size_t index);
  [[nodiscard]] Instant read_clock(const PathRouter& router) const;
  void start_router(PathRouter& router);
  static void kill_router(PathRouter& router) { router.workers.clear(); }
  /// Makes the router's table lack the participant of the first member.
  static void remove_first_member(PathRouter& router);

  /// Sends packets in both directions for `duration`, one per `interval`. Throws `Violation` as
  /// soon as one is delivered changed, at the wrong member, or twice without `allow_copies`.
  void send_traffic(Duration duration, Duration interval);
  /// Declares that `router` of the last member is down, hung, unready or cut off from a sibling for
  /// `duration` from now. It and one sibling may then both deliver a packet, if that is sent
  /// within 2 s of the fault's end. No router may ever deliver a packet twice.
  void allow_copies(PathRouter& router, Duration duration) const {
    router.copy_end_time = std::max(router.copy_end_time, scheduler.get_time() + duration + 2s);
  }
  /// Sends one packet from `router` of the first member.
  void send_packet(PathRouter& router, std::uint16_t size);
  /// Sends one packet from `sender` to the member of `receiver`.
  void send_packet(PathRouter& sender, const PathRouter& receiver, std::uint32_t flow_index,
                   std::uint16_t size);
  /// Makes `datagram` arrive at its destination now. A fault that queues datagrams calls it.
  void deliver_datagram(const PortOutput& datagram);
  /// Waits until no packet can arrive any more, and returns how many have not.
  [[nodiscard]] std::size_t count_lost_packets();
  [[nodiscard]] Duration get_max_delay(Duration first_send_time) const;
  [[nodiscard]] std::uint64_t sum_counters(Counter ForwardingCounters::*counter) const;
  [[nodiscard]] std::uint64_t sum_drop_counts() const;
  [[nodiscard]] std::string describe_drops() const;

  EventCounts event_counts;
  Scheduler scheduler;
  std::deque<PathRouter> routers;
  /// The one-way delay without faults.
  std::function<Duration(const PathRouter&, const PathRouter&)> get_delay =
      [](const PathRouter&, const PathRouter&) { return 1ms; };
  std::vector<std::function<void(Transmission&)>> faults;
  std::vector<std::uint16_t> packet_sizes{64, 64, 64, 200, 576, 1400};
  /// Only the first member sends.
  bool is_one_way = false;
  /// Returns the flow of the next packet. Even flows start at the first member.
  std::function<std::uint16_t()> draw_flow_index = [this] {
    return scheduler.draw_number(kFlowCount);
  };
  /// The datagrams that each input queue of a worker holds.
  std::size_t max_queue_length = 400;
  std::vector<PacketRecord> packets;
  std::size_t reordered_count = 0;
  /// The deliveries that `allow_copies` has excused.
  std::size_t copy_count = 0;
  /// The values of the Packet Too Big messages that the members have delivered.
  std::vector<std::size_t> reported_mtus;

 protected:
  void wake_worker(PathRouter& router, std::size_t worker_index, Duration time);

 private:
  static constexpr std::uint32_t kFlowCount = 512;

  void build_states(ProtocolVersion active_version);
  void queue_input(PathRouter& router, std::size_t worker_index, PathRouter::Input input);
  void run_worker(PathRouter& router, std::size_t worker_index);
  void transmit_datagram(const PathRouter& sender, PortOutput& datagram);
  void check_delivery(const PathRouter& router, const Bytes& packet);
  [[nodiscard]] Bytes make_numbered_packet(std::uint32_t number) const;

  std::size_t max_worker_count_;
  std::uint64_t multipath_threshold_mbps_;
  std::vector<std::uint32_t> highest_numbers_ = std::vector<std::uint32_t>(UINT16_MAX + 1);
};

}  // namespace zanmere::simulation
