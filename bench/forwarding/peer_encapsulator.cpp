#include "forwarding/peer_encapsulator.h"

#include "base/search.h"
#include "net/ip_packet.h"
#include "platform/clock.h"
#include "platform/random.h"
#include "router/worker.h"

namespace zanmere {

PeerEncapsulator::PeerEncapsulator(std::shared_ptr<const RoleTopology> topology, bool has_tags)
    : topology_(std::move(topology)), has_tags_(has_tags) {
  const DataPlaneConfig& config = topology_->routers.front().config;
  queue_count_ = config.worker_count;
  bundle_size_ = compute_bundle_size(config.get_bundle_mtu(), config.outside);
  const std::size_t link_count = topology_->neighbors.size() * topology_->routers.size();
  while (channels_.size() < link_count * queue_count_) {
    channels_.emplace_back(generate_random<std::uint64_t>());
  }
}

Channel& PeerEncapsulator::get_channel(std::size_t neighbor_index, std::size_t router_index,
                                       std::size_t queue_index) {
  const std::size_t link_index = neighbor_index * topology_->routers.size() + router_index;
  return channels_[link_index * queue_count_ + queue_index];
}

void PeerEncapsulator::write_packets(std::span<const NetworkPorts> ports, std::size_t lane_index,
                                     std::span<const BurstPacket> packets, DatagramWriter& writer) {
  if (!topology_->neighbors[packets.front().source_index].is_peer()) {
    return Encapsulator::write_packets(ports, lane_index, packets, writer);
  }
  const std::size_t router_count = topology_->routers.size();
  for (const auto& [bytes, source_index] : packets) {
    Address source;
    Address destination;
    const std::uint32_t flow_hash = parse_flow(bytes, source, destination);
    queues_.add_item(source_index * router_count + mix_bits(flow_hash) % router_count,
                     {bytes, flow_hash});
  }
  const WallTime now = read_clocks().wall;
  const std::size_t queue_index = lane_index % queue_count_;
  queues_.drain_queues([&](std::uint32_t index, auto queue) {
    const Link& link = topology_->neighbors[index / router_count].links[index % router_count];
    Channel& channel = get_channel(index / router_count, index % router_count, queue_index);
    const auto seal = [&](std::span<const DatagramBuffer> datagrams) {
      if (has_tags_) channel.seal_datagrams(link, DatagramType::kData, queue_index, now, datagrams);
    };
    write_bundles(queue, link.endpoint, has_tags_ ? kTagHeaderSize : 0, bundle_size_, writer,
                  std::cref(seal));
    // A GSO batch never mixes the datagrams of two peers.
    writer.flush();
  });
}

std::optional<ByteView> PeerEncapsulator::verify_payload(std::uint32_t neighbor_index,
                                                         ByteView datagram, WallTime now) {
  if (!has_tags_) return datagram;
  if (datagram.size() < kTagHeaderSize) return std::nullopt;
  const TagHeader header = load_tag_header(datagram);
  const std::vector<Link>& links = topology_->neighbors[neighbor_index].links;
  const Link* link = find_by(links, &Link::peer_id, RouterId{header.sender_id.value()});
  if (link == nullptr) return std::nullopt;
  Channel& channel = get_channel(neighbor_index, link - links.data(), 0);
  if (channel.verify_datagram(*link, datagram, now)) return std::nullopt;
  return header.type == DatagramType::kData ? datagram.subspan(kTagHeaderSize) : ByteView();
}

std::span<const ByteView> PeerEncapsulator::extract_packets(std::uint32_t destination_index,
                                                            std::span<const ByteView> datagrams) {
  if (!topology_->neighbors[destination_index].is_peer()) return datagrams;
  const WallTime now = read_clocks().wall;
  const auto add_packet = [&](ByteView packet) { packets_.push_back(packet); };
  packets_.clear();
  for (const ByteView datagram : datagrams) {
    const std::optional<ByteView> payload = verify_payload(destination_index, datagram, now);
    // The checker counts an empty packet as corrupt.
    if (!payload || !visit_packets(*payload, add_packet)) add_packet({});
  }
  return packets_;
}

}  // namespace zanmere
