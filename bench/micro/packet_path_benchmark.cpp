// The production packet path without I/O: parsing, MAC, replay window, both lookups, the rules and
// the copy into the outgoing datagram, for 64-byte packets of 65,536 flows over 42,000 prefixes.

#include <benchmark/benchmark.h>

#include "forward/forwarder.h"
#include "forwarding/peer_encapsulator.h"
#include "platform/clock.h"
#include "platform/random.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class MemoryWriter final : public DatagramWriter {
 public:
  std::span<const DatagramBuffer> append_datagrams(const Endpoint& /*destination*/,
                                                   std::span<const std::size_t> sizes) override {
    buffers_.clear();
    for (const std::size_t size : sizes) {
      std::uint8_t* data = &storage_[std::exchange(used_size_, used_size_ + size)];
      buffers_.emplace_back(data, size);
      datagrams_.emplace_back(data, size);
    }
    return buffers_;
  }

  [[nodiscard]] std::span<const ByteView> get_datagrams() const { return datagrams_; }

  void clear() {
    datagrams_.clear();
    used_size_ = 0;
  }

 private:
  Bytes storage_ = Bytes(kMaxDatagramSize);
  std::size_t used_size_ = 0;
  std::vector<DatagramBuffer> buffers_;
  std::vector<ByteView> datagrams_;
};

/// Produces bursts of fresh datagrams, because the replay window accepts each only once.
class BurstSource {
 public:
  explicit BurstSource(const std::shared_ptr<const RoleTopology>& topology)
      : flows_(generate_role_flows(*topology, kDefaultFlowCount, 1)),
        codec_(flows_, 1),
        encapsulator_(topology, true),
        ports_(topology->neighbors.size(), {.entry = Endpoint()}) {}

  std::span<const ByteView> generate_burst() {
    std::array<BurstPacket, kMaxBurstSize> packets;
    for (std::size_t index = 0; index < kMaxBurstSize; ++index) {
      const std::uint32_t flow_index = random_() % flows_.size();
      codec_.write_packet({flow_index}, storage_[index]);
      packets[index] = {storage_[index], flows_[flow_index].source_index};
    }
    writer_.clear();
    encapsulator_.write_packets(ports_, 0, packets, writer_);
    return writer_.get_datagrams();
  }

 private:
  std::vector<TrafficFlow> flows_;
  TestPacketCodec codec_;
  PeerEncapsulator encapsulator_;
  std::vector<NetworkPorts> ports_;
  TrafficRandom random_;
  std::array<std::array<std::uint8_t, kMinTestPacketSize>, kMaxBurstSize> storage_{};
  MemoryWriter writer_;
};

ForwardingSnapshot make_snapshot(const RoleTopology& topology) {
  const auto& [config, exchange_key] = topology.routers.front();
  const TableInputs inputs{.signing_key = config.signing_key,
                           .is_border = !config.member,
                           .thread_count = 1,
                           .states = topology.states,
                           .exchange_keys = {exchange_key},
                           .generate_stream_id = generate_random<std::uint64_t>};
  return {.table = std::make_shared<ForwardingTable>(inputs, nullptr),
          .authorization = {BootTime::max(), read_clocks().get_wall_offset()}};
}

void forward_packets(benchmark::State& state, Role role, bool use_bundles) {
  const auto topology = std::make_shared<RoleTopology>(
      make_role_topology(role, {.use_offload = use_bundles}, generate_address_plan(1)));
  const ForwardingSnapshot snapshot = make_snapshot(*topology);
  const Port port = role == Role::kIngress ? Port::kInside : Port::kOutside;
  ForwardingCounters counters;
  Forwarder forwarder({.bundle_mtu = topology->routers.front().config.get_bundle_mtu()}, counters);
  BurstSource source(topology);
  MemoryWriter writer;
  Duration total_time{};
  while (state.KeepRunningBatch(kMaxBurstSize)) {
    const std::span datagrams = source.generate_burst();
    writer.clear();
    const Instant start = read_clocks();
    forwarder.forward_datagrams(snapshot, start, port, datagrams, writer);
    total_time += read_clocks().boot - start.boot;
  }
  state.SetIterationTime(total_time / 1.0s);
  if (std::cmp_not_equal(counters.forwarded_count.get_value(), state.iterations())) {
    state.SkipWithError("the forwarder dropped packets");
  }
}

BENCHMARK_CAPTURE(forward_packets, tag_single, Role::kIngress, false)->UseManualTime();
BENCHMARK_CAPTURE(forward_packets, replace_single, Role::kBorder, false)->UseManualTime();
BENCHMARK_CAPTURE(forward_packets, verify_single, Role::kEgress, false)->UseManualTime();
BENCHMARK_CAPTURE(forward_packets, tag_bundled, Role::kIngress, true)->UseManualTime();
BENCHMARK_CAPTURE(forward_packets, replace_bundled, Role::kBorder, true)->UseManualTime();
BENCHMARK_CAPTURE(forward_packets, verify_bundled, Role::kEgress, true)->UseManualTime();

}  // namespace
}  // namespace zanmere

BENCHMARK_MAIN();
