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

void write_probes(const FileDescriptor& queue, const Address& source, const Address& destination) {
  using boost::endian::store_big_u16, boost::endian::store_big_u32;
  const auto write_probe = [&](std::uint8_t protocol, ByteView message) {
    Bytes frame = make_probe_packet(source, destination, protocol, message);
    frame.insert(frame.begin(), kVirtioHeaderSize, 0);
    check_system_call(write(queue.get(), frame.data(), frame.size()), "cannot probe the firewall");
  };
  for (const std::uint16_t port : kDestinationPorts) {
    std::array<std::uint8_t, kUdpHeaderSize + sizeof kProbePayload> datagram{};
    store_big_u16(datagram.data(), kProbePort);
    store_big_u16(&datagram[2], port);
    store_big_u16(&datagram[4], datagram.size());
    store_big_u32(&datagram[kUdpHeaderSize], kProbePayload);
    write_probe(IPPROTO_UDP, datagram);
    std::array<std::uint8_t, sizeof(tcphdr)> segment{};
    std::copy_n(datagram.begin(), 4, segment.begin());
    store_big_u32(&segment[4], kProbePayload);
    store_big_u16(&segment[12], segment.size() / 4 << 12 | TH_SYN);
    write_probe(IPPROTO_TCP, segment);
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

void FirewallProbe::send_probes(const RouterReport& router, const Links& links) {
  const std::set<int> indices = find_link_indices(links, {kInsideDevice, kUpstreamDevice});
  std::erase_if(queues_, [&](const auto& entry) { return !indices.contains(entry.first); });
  const auto get_queue = [&](const char* device) -> const FileDescriptor& {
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
}

}  // namespace zanmere::gateway
