#include "gateway/firewall_probe.h"

#include <netinet/tcp.h>

#include <boost/endian/conversion.hpp>

#include "gateway/constants.h"
#include "gateway/sysctls.h"
#include "net/icmp_error.h"
#include "net/ip_packet.h"
#include "net/probe_packet.h"

namespace zanmere::gateway {
namespace {

constexpr std::uint64_t kMinDropCount = 10;
/// DNS and HTTPS, of which even a restrictive firewall passes one in some direction.
constexpr std::array<std::uint16_t, 2> kDestinationPorts{53, 443};
constexpr std::size_t kVirtioHeaderSize = 10;
constexpr std::size_t kMaxPassedFlowCount = 32;

void write_probe(const FileDescriptor& queue, const Address& source, const Address& destination,
                 std::uint8_t protocol, std::uint16_t port) {
  using boost::endian::store_big_u16, boost::endian::store_big_u32;
  Bytes message(protocol == IPPROTO_UDP ? kUdpHeaderSize + sizeof kProbePayload : sizeof(tcphdr));
  store_big_u16(message.data(), kProbePort);
  store_big_u16(&message[2], port);
  if (protocol == IPPROTO_UDP) {
    store_big_u16(&message[4], message.size());
    store_big_u32(&message[kUdpHeaderSize], kProbePayload);
  } else {
    store_big_u32(&message[4], kProbePayload);
    store_big_u16(&message[12], message.size() / 4 << 12 | TH_SYN);
  }
  Bytes frame = make_probe_packet(source, destination, protocol, message);
  frame.insert(frame.begin(), kVirtioHeaderSize, 0);
  check_system_call(write(queue.get(), frame.data(), frame.size()), "cannot probe the firewall");
}

void write_probes(const FileDescriptor& queue, const Address& source, const Address& destination) {
  for (const std::uint16_t port : kDestinationPorts) {
    for (const std::uint8_t protocol : {IPPROTO_UDP, IPPROTO_TCP})
      write_probe(queue, source, destination, protocol, port);
  }
}

/// Returns the first of `addresses` that has the family of `fallback`, or else `fallback`.
Address select_address(const auto& addresses, const Address& fallback) {
  const auto address = std::ranges::find(addresses, fallback.family, &Address::family);
  return address != addresses.end() ? *address : fallback;
}

}  // namespace

bool FirewallProbe::is_traffic_blocked(Firewall& firewall, const RouterReport& router,
                                       const Links& links) {
  ForwardCounts counts = firewall.take_new_counts();
  if (counts.passed_count > 0) record_passed_flows(firewall, links);
  dropped_count_ += counts.entered_count;
  if (counts.passed_count == 0 && dropped_count_ >= kMinDropCount) {
    // The kernel forwards a packet before its `write` returns.
    send_probes(router, links);
    counts = firewall.take_new_counts();
    is_blocked_ |= counts.entered_count > 0;
  }
  if (counts.passed_count > 0) {
    dropped_count_ = 0;
    is_blocked_ = false;
  }
  return is_blocked_;
}

void FirewallProbe::record_passed_flows(Firewall& firewall, const Links& links) {
  for (const Family family : list_kernel_families()) {
    std::optional<PassedFlow> flow = firewall.read_passed_flow(family);
    if (!flow) continue;
    const bool is_inbound = flow->device_index == links.at(kInsideDevice).index;
    // A firewall that rejects the probe must send its answer to no other network.
    if (is_inbound) flow->source = get_dummy_address(family);
    const std::pair<std::string, PassedFlow> entry(is_inbound ? kInsideDevice : kUpstreamDevice,
                                                   *flow);
    std::erase(passed_flows_, entry);
    if (passed_flows_.size() == kMaxPassedFlowCount) passed_flows_.erase(passed_flows_.begin());
    passed_flows_.push_back(entry);
  }
}

void FirewallProbe::send_probes(const RouterReport& router, const Links& links) {
  const std::set<int> indices = find_link_indices(links, {kInsideDevice, kUpstreamDevice});
  std::erase_if(queues_, [&](const auto& entry) { return !indices.contains(entry.first); });
  const auto get_queue = [&](const std::string& device) -> const FileDescriptor& {
    FileDescriptor& queue = queues_[links.at(device).index];
    if (queue.get() < 0) queue = open_detached_queue(device);
    return queue;
  };
  for (const Family family : list_kernel_families()) {
    const Address dummy = get_dummy_address(family);
    const Address own = select_address(router.sample_addresses, dummy);
    write_probes(get_queue(kInsideDevice), dummy, own);
    write_probes(get_queue(kUpstreamDevice), own, select_address(router.peer_addresses, dummy));
  }
  for (const auto& [device, flow] : passed_flows_)
    write_probe(get_queue(device), flow.source, flow.destination, flow.protocol,
                flow.destination_port);
}

}  // namespace zanmere::gateway
