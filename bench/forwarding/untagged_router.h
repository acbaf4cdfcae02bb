#pragma once

#include <deque>

#include "forwarding/role_topology.h"
#include "net/ip_packet.h"
#include "net/range_table.h"
#include "path/stream/mtu_search.h"
#include "router/worker.h"

namespace zanmere {

/// Calls `visit(packet)` for each of the concatenated IP packets in an untagged bundle. Returns
/// whether they end with `payload` or at a zero byte, which starts padding.
template <typename Visitor>
bool visit_packets(ByteView payload, const Visitor& visit) {
  while (const std::size_t size = measure_packet(payload)) {
    visit(payload.first(size));
    payload = payload.subspan(size);
  }
  return payload.empty() || payload[0] == 0;
}

/// Hashes the ports and the 8 address bytes before them, without a branch on the family, which is
/// unpredictable.
[[nodiscard]] inline std::uint32_t hash_test_flow(ByteView packet) {
  using boost::endian::load_little_u32, boost::endian::load_little_u64;
  const std::size_t ports_offset = kIpv4HeaderSize << (packet[0] >> 5 & 1);
  return mix_bits(load_little_u64(&packet[ports_offset - 8]) +
                  load_little_u32(&packet[std::min(ports_offset, packet.size() - 4)]));
}

/// The baseline: the router's ports, workers, source ports and bundling, with one destination
/// lookup per packet and nothing else. Its bundles have no header.
class UntaggedRouter {
 public:
  /// `neighbors` must outlive the router. It uses `source_port_count` ports for each of them, which
  /// is a power of 2.
  UntaggedRouter(const DataPlaneConfig& config, std::span<const NeighborNetwork> neighbors,
                 const PortFactory& open_ports = open_kernel_ports,
                 unsigned source_port_count = kMaxPathCount);

 private:
  /// A label is the index of a neighbor plus 1.
  RangeTable labels_;
  std::unique_ptr<PortGroup> ports_;
  std::deque<Worker> workers_;
};

}  // namespace zanmere
