// A memif client of every member of a DPDK lab. It sends checked traffic between the members, and
// prints "started" and at the end the result as JSON.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>

#include "lab/dpdk_links.h"
#include "lab/load/checker.h"
#include "lab/load/generator.h"
#include "lab/load/lab_scenario.h"
#include "packet_io/dpdk/device.h"
#include "packet_io/dpdk/environment.h"
#include "platform/clock.h"
#include "platform/random.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBufferCount = 16'384;
constexpr std::size_t kMemorySize = 128 << 20;
/// The rate for which one more thread generates packets.
constexpr double kRatePerThreadPps = 2e6;

/// By network index.
using Devices = std::deque<Device>;

class FrameWriter final : public Encapsulator {
 public:
  FrameWriter(const BufferPool& pool, Devices& devices, std::mutex& transmit_mutex)
      : pool_(pool), devices_(devices), transmit_mutex_(transmit_mutex), queues_(devices.size()) {}

  void write_packets(std::span<const NetworkPorts> /*ports*/, std::size_t /*lane_index*/,
                     std::span<const BurstPacket> packets, DatagramWriter& /*writer*/) override {
    if (rte_lcore_id() == LCORE_ID_ANY) register_packet_thread({});
    for (const auto& [bytes, source_index] : packets) {
      rte_mbuf* buffer = pool_.allocate_frame(ETH_HLEN + bytes.size());
      std::uint8_t* packet = &get_frame(*buffer)[ETH_HLEN];
      std::memcpy(packet, bytes.data(), bytes.size());
      EthernetHeader().prepend_to(packet, get_ether_type(bytes));
      queues_[source_index].push_back(buffer);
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
      checker.check_packets(packets, index,
                            read_clocks().boot - context_.progress.start_time.load(), statistics);
      free_buffers(buffers);
    }
    return statistics;
  }

 private:
  LoadContext context_;
  Devices& devices_;
};

void connect_device(Devices& devices, const Path& socket, const BufferPool& pool) {
  // The socket's whole path may be longer than a socket address.
  current_path(socket.parent_path().parent_path());
  Device& device = devices.emplace_back(
      DeviceConfig{fmt::format("net_memif{},rsize=14,socket-abstract=no,socket=/proc/self/cwd/{}",
                               devices.size(), relative(socket).string())},
      pool);
  for (const BootTime deadline = read_clocks().boot + 30s; !device.poll_link(read_clocks().boot);) {
    if (read_clocks().boot > deadline) throw std::runtime_error("no server at " + socket.string());
    std::this_thread::sleep_for(10ms);
  }
}

LoadStatistics send_traffic(const Lab& lab, const TrafficSelection& selection,
                            const LoadOptions& options) {
  LabScenario plan = make_lab_scenario(lab, selection, options.random_seed);
  start_environment({.use_huge_pages = false}, {}, kMemorySize);
  const BufferPool pool(kBufferCount, ETH_DATA_LEN);
  Devices devices;
  for (const std::string& name : plan.member_names) {
    connect_device(devices, get_inside_memif(lab, lab.get_local_node(name)), pool);
  }
  std::mutex transmit_mutex;
  plan.scenario.make_encapsulator = [&] {
    return std::make_unique<FrameWriter>(pool, devices, transmit_mutex);
  };
  const TestPacketCodec codec(plan.scenario.flows, options.random_seed);
  LoadProgress progress;
  const LoadContext context{plan.scenario, options, codec, progress};
  LoadTasks generator_tasks = make_generator_tasks(context);
  LoadTasks sink_tasks;
  sink_tasks.push_back(std::make_unique<FrameSink>(context, devices));
  // The routers need a moment to notice their new links.
  progress.start_time = read_clocks().boot + 1s;
  LoadThreads sink;
  LoadThreads generator;
  sink.start_tasks(std::move(sink_tasks), options.sink);
  generator.start_tasks(std::move(generator_tasks), options.generator);
  std::this_thread::sleep_for(1s);
  std::cout << "started" << std::endl;
  while (!generator.have_finished()) std::this_thread::sleep_for(10ms);
  std::this_thread::sleep_for(options.arrival_timeout);
  return generator.collect_statistics() += sink.collect_statistics();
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
  app.add_option("DIR", directory, "The lab's directory")->required();
  app.add_option("--rate", options.rate_pps, "Packets per second");
  app.add_option("--duration", duration_s, "Seconds");
  app.add_option("--from", selection.sources, "Members or alliances that send");
  app.add_option("--to", selection.destinations, "Members or alliances that receive");
  CLI11_PARSE(app, argc, argv);
  options.generator.thread_count = 1 + options.rate_pps / kRatePerThreadPps;
  options.duration = std::chrono::seconds(duration_s);
  fmt::print("{}\n", format_result(send_traffic(read_lab(directory), selection, options)).dump());
}
