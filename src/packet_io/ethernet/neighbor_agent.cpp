#include "packet_io/ethernet/neighbor_agent.h"

#include <net/if_arp.h>
#include <netinet/icmp6.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>

#include "net/checksum.h"

namespace zanmere {
namespace {

using boost::endian::big_uint16_t, boost::endian::big_uint32_t;

struct ArpMessage {
  big_uint16_t hardware_type = ARPHRD_ETHER;
  big_uint16_t protocol_type = ETH_P_IP;
  std::uint8_t hardware_address_size = ETH_ALEN;
  std::uint8_t protocol_address_size = 4;
  big_uint16_t operation = 0;
  MacAddress sender_mac_address{};
  big_uint32_t sender = 0;
  MacAddress target_mac_address{};
  big_uint32_t target = 0;
};

constexpr std::size_t kOptionUnitSize = 8;
constexpr std::uint32_t kSolicitedFlag = 1U << 30;
constexpr std::uint32_t kOverrideFlag = 1U << 29;
constexpr Address kAllNodesAddress{Family::kIpv6, Uint128{0xff02} << 112 | 1};

/// An IPv6 packet with a neighbour solicitation or advertisement, and one link-layer address.
struct DiscoveryPacket {
  big_uint32_t version_and_flow = 6U << 28;
  big_uint16_t payload_size = 32;
  std::uint8_t next_header = IPPROTO_ICMPV6;
  std::uint8_t hop_limit = UINT8_MAX;
  std::array<std::uint8_t, 16> source{};
  std::array<std::uint8_t, 16> destination{};
  std::uint8_t type = 0;
  std::uint8_t code = 0;
  big_uint16_t checksum = 0;
  big_uint32_t flags = 0;
  std::array<std::uint8_t, 16> target{};
  std::uint8_t option_type = 0;
  std::uint8_t option_unit_count = 1;
  MacAddress mac_address{};
};
constexpr std::size_t kOptionOffset = offsetof(DiscoveryPacket, option_type);

template <typename Message>
ByteView view_message(const Message& message) {
  return {reinterpret_cast<const std::uint8_t*>(&message), sizeof message};
}

std::uint16_t sum_icmpv6_packet(ByteView packet) {
  return fold_sum(sum_words(packet.subspan(offsetof(DiscoveryPacket, source))) + packet.size() -
                  kIpv6HeaderSize + IPPROTO_ICMPV6);
}

MacAddress get_multicast_mac_address(const Address& group) {
  MacAddress address{0x33, 0x33};
  boost::endian::store_big_u32(&address[2], group.value);
  return address;
}

Address get_solicited_node_address(const Address& target) {
  return {Family::kIpv6, Uint128{0xff02} << 112 | 0x1'ff00'0000 | (target.value & 0xff'ffff)};
}

/// Uses the modified EUI-64 identifier (RFC 4291, appendix A).
Address get_link_local_address(const MacAddress& mac_address) {
  const std::uint64_t identifier =
      std::uint64_t{boost::endian::load_big_u24(&mac_address[0])} << 40 | 0xff'fe00'0000 |
      boost::endian::load_big_u24(&mac_address[3]);
  return {Family::kIpv6, Uint128{0xfe80} << 112 | (identifier ^ std::uint64_t{2} << 56)};
}

std::optional<MacAddress> find_target_mac_address(ByteView options) {
  while (options.size() >= kOptionUnitSize && options[1] != 0) {
    if (options[0] == ND_OPT_TARGET_LINKADDR) return load_mac_address(&options[2]);
    options = options.subspan(std::min(options[1] * kOptionUnitSize, options.size()));
  }
  return std::nullopt;
}

bool is_arp_frame(ByteView frame, const ParsedFrame& parsed) {
  return boost::endian::load_big_u16(&frame[parsed.offset - 2]) == ETH_P_ARP;
}

std::optional<ArpMessage> parse_arp_message(ByteView bytes) {
  ArpMessage arp;
  if (bytes.size() < sizeof arp ||
      std::memcmp(&arp, bytes.data(), offsetof(ArpMessage, operation)) != 0)
    return std::nullopt;
  std::memcpy(&arp, bytes.data(), sizeof arp);
  return arp;
}

}  // namespace

std::optional<Address> find_claimed_address(ByteView frame, const ParsedFrame& parsed) {
  const ByteView payload = frame.subspan(parsed.offset, parsed.size);
  if (is_arp_frame(frame, parsed)) {
    const std::optional arp = parse_arp_message(payload);
    return arp ? std::optional(Address{Family::kIpv4, arp->sender}) : std::nullopt;
  }
  if (payload.size() < kOptionOffset) return std::nullopt;
  const bool is_advertisement = payload[offsetof(DiscoveryPacket, type)] == ND_NEIGHBOR_ADVERT;
  return load_address(Family::kIpv6,
                      &payload[is_advertisement ? offsetof(DiscoveryPacket, target)
                                                : offsetof(DiscoveryPacket, source)]);
}

std::optional<Address> find_solicited_address(ByteView frame, const ParsedFrame& parsed) {
  const ByteView payload = frame.subspan(parsed.offset, parsed.size);
  if (is_arp_frame(frame, parsed)) {
    const std::optional arp = parse_arp_message(payload);
    if (!arp || arp->operation != ARPOP_REQUEST) return std::nullopt;
    return Address{Family::kIpv4, arp->target};
  }
  if (payload.size() < kOptionOffset ||
      payload[offsetof(DiscoveryPacket, type)] != ND_NEIGHBOR_SOLICIT)
    return std::nullopt;
  return load_address(Family::kIpv6, &payload[offsetof(DiscoveryPacket, target)]);
}

Bytes NeighborAgent::handle_frame(ByteView frame, const ParsedFrame& parsed, BootTime now) {
  constexpr std::uint16_t kVlanMask = 0x0fff;
  const bool is_in_own_vlan = parsed.offset == EthernetHeader{.vlan = config_.vlan}.get_size() &&
                              (config_.vlan == 0 || (boost::endian::load_big_u16(&frame[ETH_HLEN]) &
                                                     kVlanMask) == config_.vlan);
  if (!is_in_own_vlan) return {};
  const ByteView payload = frame.subspan(parsed.offset, parsed.size);
  if (is_arp_frame(frame, parsed)) return handle_arp(payload, now);
  return handle_discovery(load_mac_address(&frame[ETH_ALEN]), payload, now);
}

Bytes NeighborAgent::poll_request(BootTime now) {
  if (!config_.next_hop || now < next_request_time_) return {};
  next_request_time_ = now + kRetryInterval;
  // Unicast requests do not reach the other hosts on a shared link.
  const bool is_unicast = is_next_hop_responding(now);
  const Address& target = *config_.next_hop;
  if (target.family == Family::kIpv4) {
    return make_arp_frame(ARPOP_REQUEST, is_unicast ? *next_hop_mac_address_ : kBroadcastMacAddress,
                          target);
  }
  const Address destination = is_unicast ? target : get_solicited_node_address(target);
  return make_discovery_frame(
      ND_NEIGHBOR_SOLICIT,
      is_unicast ? *next_hop_mac_address_ : get_multicast_mac_address(destination), destination,
      target);
}

Bytes NeighborAgent::handle_arp(ByteView message, BootTime now) {
  const std::optional parsed = parse_arp_message(message);
  if (!parsed) return {};
  const ArpMessage& arp = *parsed;
  const Address sender{Family::kIpv4, arp.sender};
  // A request does not show that its sender receives anything.
  record_neighbor(sender, arp.sender_mac_address, arp.operation == ARPOP_REPLY, now);
  if (arp.operation != ARPOP_REQUEST || !should_answer_for({Family::kIpv4, arp.target})) return {};
  return make_arp_frame(ARPOP_REPLY, arp.sender_mac_address, sender);
}

Bytes NeighborAgent::handle_discovery(const MacAddress& sender, ByteView packet, BootTime now) {
  if (packet.size() < kOptionOffset || sum_icmpv6_packet(packet) != 0xffff) return {};
  const std::uint8_t type = packet[offsetof(DiscoveryPacket, type)];
  const Address target = load_address(Family::kIpv6, &packet[offsetof(DiscoveryPacket, target)]);
  if (type == ND_NEIGHBOR_ADVERT) {
    record_neighbor(target, find_target_mac_address(packet.subspan(kOptionOffset)).value_or(sender),
                    /*is_response=*/true, now);
  }
  if (type != ND_NEIGHBOR_SOLICIT || !should_answer_for(target)) return {};
  const Address source = load_address(Family::kIpv6, &packet[offsetof(DiscoveryPacket, source)]);
  if (source.value != 0) return make_discovery_frame(ND_NEIGHBOR_ADVERT, sender, source, target);
  // The sender is detecting duplicate addresses.
  return make_discovery_frame(ND_NEIGHBOR_ADVERT, get_multicast_mac_address(kAllNodesAddress),
                              kAllNodesAddress, target);
}

void NeighborAgent::record_neighbor(const Address& address, const MacAddress& mac_address,
                                    bool is_response, BootTime now) {
  if (address != config_.next_hop) return;
  next_hop_mac_address_ = mac_address;
  if (!is_response) return;
  response_time_ = now;
  next_request_time_ = now + kRefreshInterval;
}

bool NeighborAgent::should_answer_for(const Address& target) const {
  return config_.is_own_address_on_link && target == config_.own_address;
}

Bytes NeighborAgent::make_frame(const MacAddress& destination, std::uint16_t ether_type,
                                ByteView payload) const {
  const EthernetHeader header{destination, config_.own_mac_address, config_.vlan};
  Bytes frame(std::max<std::size_t>(header.get_size() + payload.size(), ETH_ZLEN));
  std::ranges::copy(payload, &frame[header.get_size()]);
  header.prepend_to(&frame[header.get_size()], ether_type);
  return frame;
}

Bytes NeighborAgent::make_arp_frame(std::uint16_t operation, const MacAddress& destination,
                                    const Address& target) const {
  const ArpMessage message{
      .operation = operation,
      .sender_mac_address = config_.own_mac_address,
      .sender = static_cast<std::uint32_t>(select_source_address(Family::kIpv4).value),
      .target_mac_address = operation == ARPOP_REPLY ? destination : MacAddress{},
      .target = static_cast<std::uint32_t>(target.value)};
  return make_frame(destination, ETH_P_ARP, view_message(message));
}

Bytes NeighborAgent::make_discovery_frame(std::uint8_t type, const MacAddress& destination_mac,
                                          const Address& destination, const Address& target) const {
  DiscoveryPacket packet{
      .type = type, .option_type = ND_OPT_SOURCE_LINKADDR, .mac_address = config_.own_mac_address};
  if (type == ND_NEIGHBOR_ADVERT) {
    packet.flags = destination == kAllNodesAddress ? kOverrideFlag : kOverrideFlag | kSolicitedFlag;
    packet.option_type = ND_OPT_TARGET_LINKADDR;
  }
  store_address(select_source_address(Family::kIpv6), packet.source.data());
  store_address(destination, packet.destination.data());
  store_address(target, packet.target.data());
  packet.checksum = 0xffff - sum_icmpv6_packet(view_message(packet));
  return make_frame(destination_mac, ETH_P_IPV6, view_message(packet));
}

Address NeighborAgent::select_source_address(Family family) const {
  if (config_.is_own_address_on_link && config_.own_address.family == family) {
    return config_.own_address;
  }
  // An ARP probe (RFC 5227) needs no address, so the router also fits into a /31 link.
  return family == Family::kIpv4 ? Address{} : get_link_local_address(config_.own_mac_address);
}

}  // namespace zanmere
