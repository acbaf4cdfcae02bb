#include "forwarding/untagged_router.h"

#include "net/ip_packet.h"

namespace zanmere {
namespace {

RangeTable make_labels(std::span<const Neighbor> neighbors) {
  std::vector<RangeLayer> layers;
  for (const Neighbor& neighbor : neighbors) {
    layers.push_back({&neighbor.owned, static_cast<RangeLabel>(layers.size() + 1)});
  }
  return RangeTable(layers);
}

class UntaggedForwarder {
 public:
  UntaggedForwarder(const ForwarderConfig& config, std::span<const Neighbor> neighbors,
                    const RangeTable& labels)
      : config_(config), neighbors_(neighbors), labels_(labels), deliver_queue_(config.deliver) {}

  bool operator()(Instant /*now*/, Port /*port*/, std::span<const ByteView> datagrams,
                  DatagramWriter& writer) {
    for (const ByteView datagram : datagrams) {
      visit_packets(datagram, [&](ByteView packet) { accept_packet(packet); });
    }
    route_pending_packets();
    peer_queues_.drain_queues([&](std::uint32_t index, auto packets) {
      const Endpoint& endpoint = neighbors_[index].endpoint;
      write_bundles(packets, endpoint, 0, compute_bundle_size(config_.bundle_mtu, endpoint),
                    writer);
    });
    deliver_queue_.write_packets(writer);
    return false;
  }

 private:
  static constexpr std::size_t kGroupSize = Forwarder::kGroupSize;

  void accept_packet(ByteView packet) {
    Address source;
    Address destination;
    flow_hashes_[pending_count_] = parse_flow(packet, source, destination);
    packets_[pending_count_++] = packet;
    if (pending_count_ == kGroupSize) route_pending_packets();
  }

  void route_pending_packets() {
    std::array<RangeLabel, kGroupSize> labels;
    labels_.find_destination_labels(std::span(packets_).first(pending_count_), labels);
    for (std::size_t index = 0; index < pending_count_; ++index) {
      if (labels[index] == kNoLabel) continue;
      const ByteView packet = packets_[index];
      if (neighbors_[labels[index] - 1].is_peer()) {
        peer_queues_.add_item(labels[index] - 1, {packet, flow_hashes_[index]});
      } else {
        deliver_queue_.add_packet(packet, flow_hashes_[index]);
      }
    }
    pending_count_ = 0;
  }

  ForwarderConfig config_;
  std::span<const Neighbor> neighbors_;
  const RangeTable& labels_;
  std::size_t pending_count_ = 0;
  std::array<ByteView, kGroupSize> packets_;
  /// Only for keeping each flow in order.
  std::array<std::uint32_t, kGroupSize> flow_hashes_;
  BatchQueues<QueuedPacket> peer_queues_;
  BareQueue deliver_queue_;
};

}  // namespace

UntaggedRouter::UntaggedRouter(const DataPlaneConfig& config, std::span<const Neighbor> neighbors)
    : labels_(make_labels(neighbors)), sockets_(config), counters_(config.worker_count) {
  for (std::size_t index = 0; index < config.worker_count; ++index) {
    const UntaggedForwarder forwarder(
        make_forwarder_config(config, sockets_, index, counters_[index]), neighbors, labels_);
    workers_.emplace_back(config, sockets_, index, counters_[index], forwarder);
  }
}

}  // namespace zanmere
