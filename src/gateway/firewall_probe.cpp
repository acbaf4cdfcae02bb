#include "gateway/firewall_probe.h"

#include <netinet/tcp.h>

#include <atomic>
#include <boost/endian/conversion.hpp>

#include "gateway/data_path.h"
#include "gateway/route_lookup.h"
#include "gateway/sysctls.h"
#include "net/icmp_error.h"
#include "net/ip_packet.h"
#include "net/probe_packet.h"

namespace zanmere::gateway {
namespace {

using bpf::kProbePayload, bpf::kProbePort;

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

bool FirewallProbe::is_traffic_blocked(NetlinkSocket& socket, Firewall& firewall,
                                       bpf::HostState& state, const RouterReport& router,
                                       const Links& links) {
  record_passed_flows(state);
  dropped_count_ += std::atomic_ref(state.entered_count).exchange(0);
  bool has_passed = std::atomic_ref(state.has_forwarded).exchange(false);
  if (!has_passed && dropped_count_ >= kMinDropCount) {
    firewall.take_count("probes");
    // The kernel forwards a packet before its `write` returns.
    is_blocked_ = send_probes(socket, router, links);
    has_passed = firewall.take_count("probes") > 0;
    state.entered_count = 0;
  }
  if (has_passed) {
    dropped_count_ = 0;
    is_blocked_ = false;
  }
  return is_blocked_;
}

void FirewallProbe::record_passed_flows(bpf::HostState& state) {
  for (bpf::PassedFlow& shared_flow : state.passed_flows) {
    if (!std::atomic_ref(shared_flow.is_valid).load()) continue;
    bpf::PassedFlow flow = shared_flow;
    std::atomic_ref(shared_flow.is_valid).store(false);
    // A firewall that rejects the probe must send its answer to no other network.
    if (flow.is_inbound)
      flow.source = to_address_key(get_dummy_address(from_address_key(flow.source).family));
    std::erase_if(passed_flows_,
                  [&](const auto& other) { return encode_entry(other) == encode_entry(flow); });
    if (passed_flows_.size() == kMaxPassedFlowCount) passed_flows_.erase(passed_flows_.begin());
    passed_flows_.push_back(flow);
  }
}

bool FirewallProbe::send_probes(NetlinkSocket& socket, const RouterReport& router,
                                const Links& links) {
  const std::set<int> indices = find_link_indices(links, {kInsideDevice, kUpstreamDevice});
  std::erase_if(queues_, [&](const auto& entry) { return !indices.contains(entry.first); });
  const auto get_queue = [&](const std::string& device) -> const FileDescriptor& {
    FileDescriptor& queue = queues_[links.at(device).index];
    if (queue.get() < 0) queue = open_detached_queue(device);
    return queue;
  };
  std::set<Address> destinations;
  for (const Family family : list_kernel_families()) {
    const Address dummy = get_dummy_address(family);
    const Address own = select_address(router.sample_addresses, dummy);
    const Address peer = select_address(router.peer_addresses, dummy);
    write_probes(get_queue(kInsideDevice), dummy, own);
    write_probes(get_queue(kUpstreamDevice), own, peer);
    if (own != dummy) destinations.insert({own, peer});
  }
  for (const bpf::PassedFlow& flow : passed_flows_) {
    write_probe(get_queue(flow.is_inbound ? kInsideDevice : kUpstreamDevice),
                from_address_key(flow.source), from_address_key(flow.destination), flow.protocol,
                flow.destination_port);
  }
  return !find_routes(socket, destinations).empty();
}

}  // namespace zanmere::gateway
