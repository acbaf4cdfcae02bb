#include "forwarding/untagged_router.h"

#include "path/bundler.h"
#include "path/outgoing_stream.h"

namespace zanmere {
namespace {

RangeTable make_labels(std::span<const NeighborNetwork> neighbors) {
  std::vector<RangeLayer> layers;
  for (const NeighborNetwork& neighbor : neighbors) {
    layers.push_back({&neighbor.owned, static_cast<RangeLabel>(layers.size() + 1)});
  }
  return RangeTable(layers);
}

class UntaggedForwarder final : public BatchHandler {
 public:
  UntaggedForwarder(const DataPlaneConfig& config, std::span<const NeighborNetwork> neighbors,
                    const RangeTable& labels, PacketPort& port)
      : neighbors_(neighbors),
        labels_(labels),
        port_(port),
        max_datagram_size_(config.path_mtu - kIpv4HeaderSize - kUdpHeaderSize),
        bundler_(0, config.use_offload),
        paths_(neighbors.size() * kMaxPathCount) {
    for (std::size_t index = 0; index < paths_.size(); ++index) {
      paths_[index].destination = &neighbors[index / kMaxPathCount].endpoint;
      paths_[index].source_port_index = index % kMaxPathCount;
    }
  }

  void handle_batch(Instant /*now*/, const FrameBatch& batch) override {
    for (FrameIndex index = 0; index < batch.frames.size(); ++index) {
      const ByteView bytes = batch.frames[index].get_bytes();
      visit_packets(bytes, [&](ByteView packet) {
        accept_packet(packet, packet.size() == bytes.size() ? index : kNoFrame);
      });
    }
    route_pending_packets();
    send_bundles();
    const Exit exit = batch.origin == Origin::kInside ? Exit::kUpstream : Exit::kInside;
    if (!bare_packets_.empty()) port_.send_packets(exit, bare_packets_);
    bare_packets_.clear();
  }

  BootTime poll(Instant /*now*/) override { return BootTime::max(); }

 private:
  static constexpr std::size_t kGroupSize = 64;

  void accept_packet(ByteView packet, FrameIndex frame_index) {
    packet_bytes_[pending_count_] = packet;
    packets_[pending_count_++] = {packet, {}, hash_flow(packet), frame_index};
    if (pending_count_ == kGroupSize) route_pending_packets();
  }

  void route_pending_packets() {
    std::array<RangeLabel, kGroupSize> labels;
    labels_.find_destination_labels(std::span(packet_bytes_).first(pending_count_), labels);
    for (std::size_t index = 0; index < pending_count_; ++index) {
      if (labels[index] == kNoLabel) continue;
      const std::size_t neighbor_index = labels[index] - 1;
      const StampedPacket& packet = packets_[index];
      if (const NeighborNetwork& neighbor = neighbors_[neighbor_index]; neighbor.is_peer()) {
        prefetch_bytes(packet.bytes);
        const std::size_t path_index =
            std::uint64_t{packet.flow_hash} * neighbor.router_count * kMaxPathCount >> 32;
        bundler_.add_packet(paths_[neighbor_index * kMaxPathCount + path_index], max_datagram_size_,
                            packet);
        if (bundler_.is_full()) send_bundles();
      } else {
        bare_packets_.push_back(packet.remove_stamp());
      }
    }
    pending_count_ = 0;
  }

  void send_bundles() {
    const std::span datagrams = bundler_.get_datagrams();
    if (datagrams.empty()) return;
    port_.allocate_datagrams(datagrams);
    for (std::size_t index = 0; index < datagrams.size(); ++index) {
      const std::size_t size = bundler_.write_packets(index).size();
      std::fill(datagrams[index].data + size, datagrams[index].data + datagrams[index].size,
                std::uint8_t{0});
    }
    port_.send_datagrams(datagrams);
    bundler_.clear();
  }

  std::span<const NeighborNetwork> neighbors_;
  const RangeTable& labels_;
  PacketPort& port_;
  std::uint16_t max_datagram_size_;
  Bundler bundler_;
  std::vector<BundlePath> paths_;
  std::vector<BarePacket> bare_packets_;
  std::size_t pending_count_ = 0;
  std::array<StampedPacket, kGroupSize> packets_;
  std::array<ByteView, kGroupSize> packet_bytes_;
};

}  // namespace

UntaggedRouter::UntaggedRouter(const DataPlaneConfig& config,
                               std::span<const NeighborNetwork> neighbors,
                               const PortFactory& open_ports)
    : labels_(make_labels(neighbors)), ports_(open_ports(config)) {
  for (std::size_t index = 0; index < config.worker_count; ++index) {
    workers_.emplace_back(*ports_, index, [=, this](PacketPort& port) {
      return std::make_unique<UntaggedForwarder>(config, neighbors, labels_, port);
    });
  }
}

}  // namespace zanmere
