#include "packet_io/ethernet/route_prober.h"

#include <boost/endian/conversion.hpp>

#include "net/ip_packet.h"
#include "net/packet_fields.h"
#include "net/probe_packet.h"
#include "platform/random.h"

namespace zanmere {
namespace {

constexpr std::size_t kTokenOffset = 8;

struct ProbeFormat {
  Address source;
  std::uint8_t protocol;
  std::uint8_t type;
  std::size_t message_size;
};

ProbeFormat get_format(Family family, const Address& own_address) {
  const Address source = select_probe_source(family, own_address);
  if (family == Family::kIpv4)
    return {source, IPPROTO_ICMP, 253, RouteProber::kProbeSize - kIpv4HeaderSize};
  return {source, IPPROTO_ICMPV6, 100, RouteProber::kProbeSize - kIpv6HeaderSize};
}

}  // namespace

bool RouteProber::is_probe(ByteView packet, const Address& own_address) noexcept {
  if (packet.size() != kProbeSize) return false;
  const PacketFields fields = parse_packet_fields(packet);
  const ProbeFormat format = get_format(fields.source.address.family, own_address);
  return fields.source.address == format.source && fields.protocol == format.protocol &&
         fields.payload.size() == format.message_size && fields.payload[0] == format.type;
}

std::vector<Bytes> RouteProber::start_round(std::span<const Address> samples) {
  routes_.clear();
  for (const Probe& probe : probes_) routes_.emplace_back(probe.address, !probe.has_returned);
  probes_.clear();
  std::vector<Bytes> packets;
  for (const Address& sample : samples) {
    probes_.push_back({sample, generate_random<std::uint64_t>()});
    const ProbeFormat format = get_format(sample.family, own_address_);
    Bytes message(format.message_size);
    message[0] = format.type;
    boost::endian::store_big_u64(&message[kTokenOffset], probes_.back().token);
    packets.push_back(make_probe_packet(format.source, sample, format.protocol, message));
  }
  return packets;
}

void RouteProber::record_returned_probe(ByteView packet) {
  const std::uint64_t token =
      boost::endian::load_big_u64(&parse_packet_fields(packet).payload[kTokenOffset]);
  for (Probe& probe : probes_) probe.has_returned |= probe.token == token;
}

}  // namespace zanmere
