#include "simulation/paths/linked_network.h"

namespace zanmere::simulation {

LinkedNetwork::LinkedNetwork(std::uint64_t random_seed, const PathTopology& topology)
    : PathNetwork(random_seed, topology) {
  is_one_way = true;
  packet_sizes = {kPacketSize};
  draw_flow_index = [this] { return scheduler.draw_number(8192); };
  faults.emplace_back([this](Transmission& sent) { apply_link(sent); });
  scheduler.run_for(4s);
}

void LinkedNetwork::set_link(const PathRouter& first, const PathRouter& second,
                             const LinkProperties& properties) {
  links_[{&first, &second}].properties = links_[{&second, &first}].properties = properties;
}

void LinkedNetwork::set_hop(std::size_t stage, const LinkProperties& properties) {
  for (const PathRouter& first : routers) {
    for (const PathRouter& second : routers) {
      if (first.stage == stage && second.stage == stage + 1) set_link(first, second, properties);
    }
  }
}

std::string LinkedNetwork::describe_losses(Duration first_send_time) {
  if (count_lost_packets() == 0) return "";
  std::vector<Duration> send_times;
  for (const PacketRecord& packet : packets) {
    if (!packet.delay && packet.send_time >= first_send_time)
      send_times.push_back(packet.send_time);
  }
  if (send_times.empty()) return "";
  return fmt::format("lost_count={} first_ms={} last_ms={}{}", send_times.size(),
                     send_times.front() / 1ms, send_times.back() / 1ms, describe_drops());
}

void LinkedNetwork::apply_link(Transmission& sent) {
  auto& [link, idle_time] = links_[{&sent.sender, &sent.receiver}];
  const Duration now = scheduler.get_time();
  const std::size_t size = sent.datagram.bytes.size();
  Duration end_time = std::max(idle_time, now);
  if (link.capacity > 0) {
    const double byte_rate = link.capacity * (kTagHeaderSize + kStampSize + kPacketSize);
    end_time += std::chrono::duration_cast<Duration>(1.0s * size / byte_rate);
  }
  if (kIpv4HeaderSize + kUdpHeaderSize + size > link.mtu || end_time > now + link.max_queue_delay ||
      scheduler.draw_boolean(link.loss_percent)) {
    return sent.delays.clear();
  }
  idle_time = end_time;
  sent.delays = {end_time - now + link.delay + scheduler.draw_duration({}, link.jitter + 1ns)};
}

}  // namespace zanmere::simulation
