#include "forwarding/untagged_router.h"

#include "path/encoding/bundler.h"
#include "path/stream/outgoing_stream.h"

namespace zanmere {
namespace {

RangeTable make_labels(std::span<const NeighborNetwork> neighbors) {
  std::vector<RangeLayer> layers;
  for (const NeighborNetwork& neighbor : neighbors) {
    layers.push_back({&neighbor.owned, static_cast<RangeLabel>(layers.size() + 1)});
  }
  return RangeTable(layers);
}

/// Like the router, it passes each group of packets through stages, prefetches the next batch, and
/// bundles only on sockets.
class UntaggedForwarder final : public BatchHandler {
 public:
  UntaggedForwarder(const DataPlaneConfig& config, std::span<const NeighborNetwork> neighbors,
                    const RangeTable& labels, PacketPort& port, unsigned source_port_count)
      : labels_(labels),
        port_(port),
        max_datagram_size_(config.path_mtu - kIpv4HeaderSize - kUdpHeaderSize),
        path_mask_(-std::size_t{kMaxPathCount / source_port_count}),
        bundler_(0, config.use_offload),
        paths_(neighbors.size() * kMaxPathCount) {
    for (const NeighborNetwork& neighbor : neighbors) {
      next_hops_.push_back(
          {neighbor.endpoint, neighbor.is_peer() ? neighbor.router_count * kMaxPathCount : 0});
    }
    for (std::size_t index = 0; index < paths_.size(); ++index) {
      paths_[index].destination = &next_hops_[index / kMaxPathCount].endpoint;
      paths_[index].source_port_index = index % kMaxPathCount;
    }
  }

  void handle_batch(Instant /*now*/, const FrameBatch& batch) override {
    const auto frame_count = static_cast<FrameIndex>(batch.frames.size());
    for (FrameIndex index = 0; index < frame_count; ++index) {
      if (index < batch.next_frames.size()) {
        __builtin_prefetch(batch.next_frames[index].data + kIpv6HeaderSize + 3);
      }
      const ByteView bytes = batch.frames[index].get_bytes();
      visit_packets(bytes, [&](ByteView packet) {
        packets_[pending_count_] = packet;
        frame_indexes_[pending_count_++] =
            batch.can_send_frames && packet.size() == bytes.size() ? index : kNoFrame;
        if (pending_count_ == kGroupSize) route_pending_packets();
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

  struct alignas(kCacheLineSize) NextHop {
    Endpoint endpoint;
    /// Over all routers of the neighbor's participant. 0 for a network that gets bare packets.
    std::uint64_t path_count;
  };

  void route_pending_packets() {
    const std::span packets = std::span(packets_).first(std::exchange(pending_count_, 0));
    std::array<RangeLabel, kGroupSize> labels;
    labels_.find_destination_labels(packets, labels);
    std::size_t datagram_count = 0;
    for (std::size_t index = 0; index < packets.size(); ++index) {
      if (labels[index] == kNoLabel) continue;
      const std::size_t neighbor_index = labels[index] - 1;
      const StampedPacket packet{
          packets[index], {}, hash_test_flow(packets[index]), frame_indexes_[index]};
      const std::uint64_t path_count = next_hops_[neighbor_index].path_count;
      const std::size_t path_index =
          (neighbor_index * kMaxPathCount + (packet.flow_hash * path_count >> 32)) & path_mask_;
      if (path_count == 0) {
        bare_packets_.emplace_back() = packet.remove_stamp();
      } else if (packet.frame_index != kNoFrame) {
        OutgoingDatagram& datagram = datagrams_[datagram_count];
        datagram.destination = &next_hops_[path_index / kMaxPathCount].endpoint;
        datagram.data = const_cast<std::uint8_t*>(packet.bytes.data());
        datagram.frame_index = packet.frame_index;
        datagram.size = packet.bytes.size();
        datagram.source_port_index = path_index % kMaxPathCount;
        ++datagram_count;
      } else {
        prefetch_bytes(packet.bytes);
        bundler_.add_packet(paths_[path_index], max_datagram_size_, packet);
        if (bundler_.is_full()) send_bundles();
      }
    }
    if (datagram_count > 0) port_.send_frames({datagrams_.data(), datagram_count});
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

  const RangeTable& labels_;
  PacketPort& port_;
  std::uint16_t max_datagram_size_;
  std::size_t path_mask_;
  Bundler bundler_;
  /// By neighbor index.
  std::vector<NextHop> next_hops_;
  std::vector<BundlePath> paths_;
  std::vector<BarePacket> bare_packets_;
  std::size_t pending_count_ = 0;
  std::array<ByteView, kGroupSize> packets_;
  std::array<FrameIndex, kGroupSize> frame_indexes_;
  std::array<OutgoingDatagram, kGroupSize> datagrams_;
};

}  // namespace

UntaggedRouter::UntaggedRouter(const DataPlaneConfig& config,
                               std::span<const NeighborNetwork> neighbors,
                               const PortFactory& open_ports, unsigned source_port_count)
    : labels_(make_labels(neighbors)), ports_(open_ports(config)) {
  for (std::size_t index = 0; index < config.worker_count; ++index) {
    workers_.emplace_back(*ports_, index, [=, this](PacketPort& port) {
      return std::make_unique<UntaggedForwarder>(config, neighbors, labels_, port,
                                                 source_port_count);
    });
  }
}

}  // namespace zanmere
