#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "lab/load/test_packet.h"
#include "net/port.h"
#include "packet_io/udp/bare_queue.h"
#include "rules/link.h"
#include "tag/receiver_nonce.h"

// What a load run consists of.

namespace zanmere {

/// The generator groups packets of equal size, as GSO requires, within this many packets.
constexpr std::size_t kMaxBurstSize = 256;

struct ThreadPlacement {
  std::size_t thread_count = 1;
  /// If not empty, thread `i` is pinned to `cpus[i % cpus.size()]`.
  std::vector<int> cpus;
  /// A benchmark uses fewer threads if that leaves each with less than this rate.
  double max_rate_pps = 1;
};

struct LoadOptions {
  /// The total over all hosts.
  double rate_pps = 10'000;
  /// From this host.
  double flood_pps = 0;
  /// The flood knows the peers' identifiers, but has seen no datagram. It then has no replays, and
  /// its streams and queue secrets are random.
  bool is_flood_off_path = false;
  /// Otherwise every packet of the flood looks like a tagged datagram.
  bool has_bare_flood = true;
  Duration duration = std::chrono::seconds(10);
  /// After the end, the missing packets are lost once none has arrived for this long.
  Duration arrival_timeout = std::chrono::seconds(1);
  /// They are not lost before this time has passed since the end, either.
  Duration max_delivery_delay{};
  /// The sink then runs for this long, so that its encapsulator can acknowledge the last packets.
  Duration linger_duration{};
  /// The default is at once.
  std::optional<WallTime> start_time;
  SizeMix sizes = SizeMix::kImix;
  /// A lane is a source port with its own share of the flows. Each burst uses one lane.
  std::size_t lane_count = 64;
  bool use_gso = true;
  bool use_gro = true;
  /// Without GSO, a long burst would only add the generator's own delay to the latency.
  std::size_t ungrouped_burst_size = 16;
  /// The sink polls on a timer, which adds up to 0.1 ms of latency. Otherwise it blocks, and over
  /// loopback the router pays for waking it, as it would not for a next hop on another host.
  bool is_sink_polling = true;
  /// Determines the contents of the packets, so that those of another run are not accepted.
  std::uint64_t random_seed = 0;
  ThreadPlacement generator;
  ThreadPlacement flood;
  ThreadPlacement sink;

  [[nodiscard]] std::size_t get_max_burst_size() const {
    return use_gso ? kMaxBurstSize : ungrouped_burst_size;
  }
};

struct BurstPacket {
  ByteView bytes;
  std::uint32_t source_index = 0;
};

/// Where the packets of one network enter and leave. Absent endpoints are on another host.
struct NetworkPorts {
  std::optional<Endpoint> entry;
  std::optional<Endpoint> exit;
  /// The datagrams at `exit` that agree in the byte at this offset reach one thread of the sink. By
  /// default, those of one source port do.
  std::optional<std::uint32_t> steering_offset;
};

/// Converts between packets and datagrams for one thread. Here, each datagram is one bare packet.
class Encapsulator {
 public:
  virtual ~Encapsulator() = default;
  /// Writes a burst, which is not empty, without reordering the packets of one flow.
  virtual void write_packets(std::span<const NetworkPorts> ports, std::size_t lane_index,
                             std::span<const BurstPacket> packets, DatagramWriter& writer);
  /// Appends views of `datagrams` to `packets`.
  virtual void extract_packets(std::uint32_t destination_index, std::span<const Frame> datagrams,
                               std::vector<ByteView>& packets);
  /// A sink calls this after each batch, and every few milliseconds while none arrives.
  virtual void poll(DatagramWriter& /*writer*/) {}

 private:
  BatchQueues<ByteView> queues_;
};

/// A hop of a flow, on which the flood imitates that flow's packets.
struct FloodTarget {
  Link link;
  std::uint32_t flow_index = 0;
  ReceiverNonce receiver_nonce = kNoNonce;
  /// A card's flow rules match only the lanes below the receiver's worker count.
  std::size_t lane_count = 256;
};

struct LoadContext;
class LoadTask;
using LoadTasks = std::vector<std::unique_ptr<LoadTask>>;

struct LoadScenario {
  std::vector<TrafficFlow> flows;
  /// By network index.
  std::vector<NetworkPorts> ports;
  std::vector<FloodTarget> flood_targets;
  /// This host's position among those that run the scenario.
  std::size_t host_index = 0;
  std::size_t host_count = 1;
  std::function<std::unique_ptr<Encapsulator>()> make_encapsulator = [] {
    return std::make_unique<Encapsulator>();
  };
  /// If these are empty, the datagrams enter and leave through UDP sockets.
  std::function<std::unique_ptr<DatagramWriter>()> make_writer;
  /// Runs in the sink's process, so that the tasks take no copy-on-write faults under load.
  std::function<LoadTasks(const LoadContext&)> make_sink_tasks;
};

/// The variables that the generator and the sink process share.
struct LoadProgress {
  std::atomic<BootTime> start_time;
  std::atomic<std::uint64_t> sent_count;
  std::atomic<std::uint64_t> received_count;
};

/// One run, as its threads see it.
struct LoadContext {
  const LoadScenario& scenario;
  const LoadOptions& options;
  const TestPacketCodec& codec;
  LoadProgress& progress;

  [[nodiscard]] std::unique_ptr<DatagramWriter> open_writer() const;
};

}  // namespace zanmere
