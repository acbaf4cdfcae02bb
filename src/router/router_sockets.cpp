#include "router/router_sockets.h"

#include "packet_io/udp/udp_socket.h"
#include "router/steering.h"

namespace zanmere {

RouterSockets::RouterSockets(const DataPlaneConfig& config)
    : outside(open_receiving_sockets(config.outside, config.worker_count + kProbeQueueCount,
                                     config.use_offload)) {
  steer_outside_datagrams(outside[0].get(), config, {});
  if (!config.member) return;
  if (config.member->inside) {
    inside =
        open_receiving_sockets(*config.member->inside, config.worker_count, config.use_offload);
    for (const FileDescriptor& socket : inside) enable_arrival_times(socket.get());
  }
  for (const auto& [port, target] : {std::pair(Port::kInside, config.member->deliver),
                                     std::pair(Port::kOutside, config.member->upstream)}) {
    const auto* device = std::get_if<TunDevice>(&target);
    while (device != nullptr && devices[port].size() < config.worker_count) {
      devices[port].emplace_back(*device, config.use_offload);
    }
  }
}

ForwarderConfig make_forwarder_config(const DataPlaneConfig& config, RouterSockets& sockets,
                                      std::uint32_t worker_index, ForwardingCounters& counters) {
  const auto make_output = [&](Port port, const BareTarget& target) -> BareOutput {
    if (const auto* endpoint = std::get_if<Endpoint>(&target)) return *endpoint;
    return [&counters, &queue = sockets.devices.at(port)[worker_index]](auto packets) {
      counters.count_drops(DropReason::kSendFailed, packets.size() - queue.send_packets(packets));
    };
  };
  const MemberEndpoints member = config.member.value_or(MemberEndpoints());
  return {.worker_index = worker_index,
          .worker_count = static_cast<std::uint32_t>(config.worker_count),
          .bundle_mtu = config.get_bundle_mtu(),
          .deliver = make_output(Port::kInside, member.deliver),
          .upstream = make_output(Port::kOutside, member.upstream)};
}

}  // namespace zanmere
