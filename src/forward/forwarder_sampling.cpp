// The part of `Forwarder` that runs only while the router exports flows.

#include "forward/forwarder.h"

namespace zanmere {
namespace {

FlowInterface get_peer_interface(const Peer& peer) {
  return peer.is_sibling() ? FlowInterface::kSibling
                           : get_participant_interface(peer.side, peer.location.participant->id);
}

}  // namespace

FlowInterface PacketGroup::get_input_interface(Origin origin, std::size_t index) const {
  if (details[index].is_tagged()) return get_peer_interface(details[index].sender->get_peer());
  return get_bare_interface(origin == Origin::kInside || origin == Origin::kHostOutput);
}

void Forwarder::sample_tagged_packets(const BatchContext& context, Origin origin) {
  FlowSampler& sampler = counters_.flow_sampler;
  // The departures are in the order of `packets_`, so one pass finds the details of all samples.
  std::size_t index = 0;
  sampler.select_packets(packets_to_dispatch_.size(), [&](std::size_t position) {
    const Departure& departure = packets_to_dispatch_[position];
    // The dispatcher drops such a packet, and samples it as a drop.
    if (!departure.route->has_routers()) return;
    while (packets_.bytes[index].data() != departure.packet.bytes.data()) ++index;
    sampler.record_sample(context.now.wall, packets_.get_input_interface(origin, index),
                          get_peer_interface(departure.route->get_routers().front()->get_peer()),
                          departure.packet.bytes);
  });
  sampler.select_packets(packets_to_deliver_.size(), [&](std::size_t position) {
    const std::size_t delivered_index = packets_to_deliver_[position];
    sampler.record_sample(context.now.wall, packets_.get_input_interface(origin, delivered_index),
                          FlowInterface::kInside, packets_.bytes[delivered_index]);
  });
}

}  // namespace zanmere
