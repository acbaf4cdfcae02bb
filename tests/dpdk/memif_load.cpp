// A memif client of every member of a DPDK lab. It sends checked traffic between the members, and
// prints "started" and at the end the result as JSON.

#include <fmt/core.h>
#include <rte_memory.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/cache.h"
#include "lab/dpdk_links.h"
#include "lab/load/checker.h"
#include "lab/load/generator.h"
#include "lab/load/lab_scenario.h"
#include "packet_io/dpdk/environment.h"
#include "packet_io/dpdk/ethernet_device.h"
#include "platform/clock.h"
#include "platform/random.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Of the rings of all members together, in each direction.
constexpr std::size_t kMaxSlotCount = 32'768;
constexpr std::size_t kMaxRingSize = 16'384;
/// Each slot holds a buffer, and the rest is for the caches of the threads.
constexpr std::size_t kBufferCount = 2 * kMaxSlotCount + 16'384;
constexpr std::size_t kMemorySize = 256 << 20;
constexpr std::size_t kPrefetchDistance = 8;
/// The rate for which one more thread generates packets.
constexpr double kRatePerThreadPps = 1.25e6;
/// A router takes a page fault at its first use of each buffer. Before a higher rate, one second at
/// this rate uses them all.
constexpr double kWarmUpRatePps = 100'000;
constexpr Duration kStartDelay = 10ms;

/// By network index. They use DPDK's memif driver, which thus checks that of the routers.
using Devices = std::deque<EthernetDevice>;

class FrameWriter final : public Encapsulator {
 public:
  FrameWriter(const BufferPool& pool, Devices& devices, std::mutex& transmit_mutex)
      : pool_(pool), devices_(devices), transmit_mutex_(transmit_mutex), queues_(devices.size()) {}

  void write_packets(std::span<const NetworkPorts> /*ports*/, std::size_t /*lane_index*/,
                     std::span<const BurstPacket> packets, DatagramWriter& /*writer*/) override {
    if (rte_lcore_id() == LCORE_ID_ANY) register_packet_thread({});
    std::array<rte_mbuf*, kMaxBurstSize> buffers;
    for (std::size_t index = 0; index < packets.size(); ++index) {
      buffers[index] = pool_.allocate_frame(ETH_HLEN + packets[index].bytes.size());
    }
    for (std::size_t index = 0; index < packets.size(); ++index) {
      if (index + kPrefetchDistance < packets.size()) {
        prefetch_bytes</*kIsWrite=*/true>(get_frame(*buffers[index + kPrefetchDistance]));
      }
      const auto& [bytes, source_index] = packets[index];
      std::uint8_t* packet = &get_frame(*buffers[index])[ETH_HLEN];
      std::memcpy(packet, bytes.data(), bytes.size());
      EthernetHeader().prepend_to(packet, get_ether_type(bytes));
      queues_[source_index].push_back(buffers[index]);
    }
    // A member's socket has one queue, which the threads share.
    const std::scoped_lock lock(transmit_mutex_);
    for (std::size_t index = 0; index < queues_.size(); ++index) {
      devices_[index].transmit_frames(0, queues_[index]);
      queues_[index].clear();
    }
  }

 private:
  const BufferPool& pool_;
  Devices& devices_;
  std::mutex& transmit_mutex_;
  std::vector<std::vector<rte_mbuf*>> queues_;
};

class FrameSink final : public LoadTask {
 public:
  FrameSink(const LoadContext& context, Devices& devices) : context_(context), devices_(devices) {}

  LoadStatistics run_until_stopped(const std::stop_token& stop_token) override {
    register_packet_thread({});
    DeliveryChecker checker(context_.codec);
    LoadStatistics statistics{.destinations = std::vector<DeliveryCounts>(devices_.size())};
    std::array<rte_mbuf*, kBurstSize> storage;
    std::vector<ByteView> packets;
    for (std::size_t index = 0; !stop_token.stop_requested();
         index = (index + 1) % devices_.size()) {
      const std::span buffers = devices_[index].receive_frames(0, storage);
      if (buffers.empty()) continue;
      packets.clear();
      for (const rte_mbuf* buffer : buffers)
        packets.emplace_back(get_frame(*buffer).subspan(ETH_HLEN));
      const Duration receive_time = read_clocks().boot - context_.progress.start_time.load();
      // Each group is checked while the next one is loaded.
      for (std::span<const ByteView> group, rest = packets; !group.empty() || !rest.empty();) {
        const std::span next_group = rest.first(std::min(rest.size(), kPrefetchDistance));
        for (const ByteView packet : next_group) prefetch_bytes(packet);
        checker.check_packets(group, index, receive_time, statistics);
        group = next_group;
        rest = rest.subspan(group.size());
      }
      free_buffers(buffers);
    }
    return statistics;
  }

 private:
  LoadContext context_;
  Devices& devices_;
};

/// The device passes the pool's buffers to the router. A driver that copied them would do so for
/// all threads under one lock.
void connect_device(Devices& devices, const Path& socket, const BufferPool& pool,
                    std::size_t ring_size) {
  // Each such device closes the file of the buffers once it is connected, and the next needs it.
  const int memory_file = check_dpdk_call(
      rte_memseg_get_fd(rte_mem_virt2memseg(pool.get_handle(), nullptr)), "rte_memseg_get_fd");
  const FileDescriptor memory_file_copy(check_system_call(dup(memory_file), "dup"));
  // The socket's whole path may be longer than a socket address.
  current_path(socket.parent_path().parent_path());
  Device& device = devices.emplace_back(
      DeviceConfig{fmt::format(
          "net_memif{},rsize={},zero-copy=yes,socket-abstract=no,socket=/proc/self/cwd/{}",
          devices.size(), std::bit_width(ring_size) - 1, relative(socket).string())},
      pool);
  for (const BootTime deadline = read_clocks().boot + 30s; !device.poll_link(read_clocks().boot);) {
    if (read_clocks().boot > deadline) throw std::runtime_error("no server at " + socket.string());
    std::this_thread::sleep_for(10ms);
  }
  check_system_call(dup2(memory_file_copy.get(), memory_file), "dup2");
}

LoadStatistics offer_load(const LoadScenario& scenario, const LoadOptions& options,
                          Devices& devices, const std::function<void()>& report_start) {
  const TestPacketCodec codec(scenario.flows, options.random_seed);
  LoadProgress progress;
  const LoadContext context{scenario, options, codec, progress};
  LoadTasks generator_tasks = make_generator_tasks(context);
  LoadTasks sink_tasks;
  sink_tasks.push_back(std::make_unique<FrameSink>(context, devices));
  progress.start_time = read_clocks().boot + kStartDelay;
  LoadThreads sink;
  LoadThreads generator;
  sink.start_tasks(std::move(sink_tasks), options.sink);
  generator.start_tasks(std::move(generator_tasks), options.generator);
  std::this_thread::sleep_for(kStartDelay);
  report_start();
  while (!generator.have_finished()) std::this_thread::sleep_for(10ms);
  std::this_thread::sleep_for(options.arrival_timeout);
  return generator.collect_statistics() += sink.collect_statistics();
}

LoadStatistics send_traffic(const Lab& lab, const TrafficSelection& selection,
                            const LoadOptions& options, bool is_cold) {
  LabScenario plan = make_lab_scenario(lab, selection, options.random_seed);
  start_environment({.use_huge_pages = false, .eal_arguments = {"--single-file-segments"}}, {},
                    kMemorySize);
  const BufferPool pool(kBufferCount, ETH_DATA_LEN);
  Devices devices;
  for (const std::string& name : plan.member_names) {
    connect_device(devices, get_inside_memif(lab, lab.get_local_node(name)), pool,
                   std::min(kMaxSlotCount / plan.member_names.size(), kMaxRingSize));
  }
  std::mutex transmit_mutex;
  plan.scenario.make_encapsulator = [&] {
    return std::make_unique<FrameWriter>(pool, devices, transmit_mutex);
  };
  // The routers need a moment to notice their new links.
  std::this_thread::sleep_for(1s);
  // A memif client gives the router its buffers only when it first polls. The sink's thread can
  // start after the first delivery.
  std::array<rte_mbuf*, kBurstSize> storage;
  for (Device& device : devices) {
    if (!device.receive_frames(0, storage).empty())
      throw std::runtime_error("the first poll of " + device.get_name() + " returned frames");
  }
  if (!is_cold && options.rate_pps > kWarmUpRatePps) {
    LoadOptions warm_up = options;
    warm_up.rate_pps = kWarmUpRatePps;
    warm_up.duration = 1s;
    warm_up.arrival_timeout = 200ms;
    ++warm_up.random_seed;
    if (offer_load(plan.scenario, warm_up, devices, [] {}).count_wrong_deliveries() != 0) {
      throw std::runtime_error("the routers delivered wrong packets during the warm-up");
    }
  }
  return offer_load(plan.scenario, options, devices, [] { std::cout << "started" << std::endl; });
}

nlohmann::json format_result(const LoadStatistics& statistics) {
  const auto [counts, latency] = statistics.compute_total();
  return {{"sent_count", counts.sent_count},
          {"lost_count", counts.get_lost_count()},
          {"skipped_count", statistics.skipped_count},
          {"wrong_count", statistics.count_wrong_deliveries()},
          {"reordered_count", statistics.reordered_count},
          {"p50_us", latency.get_quantile(0.5) / 1us},
          {"p99_us", latency.get_quantile(0.99) / 1us},
          {"max_us", latency.get_quantile(1) / 1us}};
}

}  // namespace
}  // namespace zanmere

int main(int argc, char** argv) {
  using namespace zanmere;
  CLI::App app("Sends checked traffic through the memif sockets of a DPDK lab");
  std::string directory;
  TrafficSelection selection;
  LoadOptions options{.use_gso = false,
                      .ungrouped_burst_size = 64,
                      .random_seed = generate_random<std::uint64_t>()};
  unsigned duration_s = 10;
  bool is_cold = false;
  app.add_option("DIR", directory, "The lab's directory")->required();
  app.add_option("--rate", options.rate_pps, "Packets per second");
  app.add_option("--duration", duration_s, "Seconds");
  app.add_option("--from", selection.sources, "Members or alliances that send");
  app.add_option("--to", selection.destinations, "Members or alliances that receive");
  app.add_flag("--cold", is_cold, "Offer the full rate without a warm-up");
  CLI11_PARSE(app, argc, argv);
  options.generator.thread_count = 1 + options.rate_pps / kRatePerThreadPps;
  options.duration = std::chrono::seconds(duration_s);
  fmt::print("{}\n",
             format_result(send_traffic(read_lab(directory), selection, options, is_cold)).dump());
}
