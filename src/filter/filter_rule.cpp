#include "filter/filter_rule.h"

#include <netinet/ip.h>

#include "base/error.h"
#include "net/ip_packet.h"

namespace zanmere {
namespace {

using boost::endian::load_big_u16;

constexpr bool has_ports(std::uint8_t protocol) {
  return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP;
}

/// Advances `type` and `rest` to the transport header. `rest` becomes empty in a later fragment.
void skip_extension_headers(std::uint8_t& type, ByteView& rest) {
  constexpr std::size_t kUnitSize = 8;
  while (rest.size() >= kUnitSize && (type == IPPROTO_HOPOPTS || type == IPPROTO_ROUTING ||
                                      type == IPPROTO_FRAGMENT || type == IPPROTO_DSTOPTS)) {
    const std::size_t size = type != IPPROTO_FRAGMENT           ? kUnitSize * (1 + rest[1])
                             : load_big_u16(&rest[2]) >> 3 == 0 ? kUnitSize
                                                                : rest.size();
    type = rest[0];
    rest = rest.subspan(std::min(size, rest.size()));
  }
}

Address load_packet_address(ByteView packet, std::size_t ipv4_offset, std::size_t ipv6_offset) {
  using boost::endian::load_big_u32, boost::endian::load_big_u64;
  if (get_ipv6_bit(packet) == 0) return {Family::kIpv4, load_big_u32(&packet[ipv4_offset])};
  return {Family::kIpv6, Uint128{load_big_u64(&packet[ipv6_offset])} << 64 |
                             load_big_u64(&packet[ipv6_offset + 8])};
}

}  // namespace

Address load_destination(ByteView packet) noexcept { return load_packet_address(packet, 16, 24); }

FlowFields parse_flow_fields(ByteView packet) noexcept {
  FlowFields flow{{load_packet_address(packet, 12, 8)}, {load_destination(packet)}};
  ByteView rest = packet.subspan(kIpHeaderSizes[packet[0]]);
  if (flow.source.address.family == Family::kIpv4) {
    flow.protocol = packet[9];
    if ((load_big_u16(&packet[6]) & IP_OFFMASK) != 0) rest = {};
  } else {
    flow.protocol = packet[6];
    skip_extension_headers(flow.protocol, rest);
  }
  if (has_ports(flow.protocol) && rest.size() >= 2 * sizeof(std::uint16_t)) {
    flow.source.port = load_big_u16(rest.data());
    flow.destination.port = load_big_u16(&rest[2]);
  }
  return flow;
}

bool FilterConditions::matches_flow(const FlowFields& flow) const noexcept {
  return protocol.value_or(flow.protocol) == flow.protocol &&
         source_port.value_or(flow.source.port) == flow.source.port &&
         destination_port.value_or(flow.destination.port) == flow.destination.port &&
         (has_ports(flow.protocol) || (!source_port && !destination_port)) &&
         (!source || source->contains(flow.source.address));
}

void validate_conditions(const FilterConditions& conditions, Family family) {
  if (conditions.source && conditions.source->address.family != family) {
    throw InputError("source {} and the destination differ in their address family",
                     to_string(*conditions.source));
  }
  if ((conditions.source_port || conditions.destination_port) &&
      !has_ports(conditions.protocol.value_or(IPPROTO_UDP))) {
    throw InputError("a port needs protocol 6 (TCP) or 17 (UDP), and not {}", *conditions.protocol);
  }
}

RangeSet FilterRule::get_destinations() const {
  const Uint128 first = first_destination.value;
  const Uint128 last = last_destination.value;
  if (first_destination.family == Family::kIpv6)
    return {std::vector<Ipv4Range>(), std::vector<Ipv6Range>{{first, last}}};
  return {
      std::vector<Ipv4Range>{{static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(last)}},
      std::vector<Ipv6Range>()};
}

void validate_rule(const FilterRule& rule) {
  if (rule.first_destination.family != rule.last_destination.family ||
      rule.first_destination > rule.last_destination) {
    throw InputError("destinations {} to {} are no range", to_string(rule.first_destination),
                     to_string(rule.last_destination));
  }
  validate_conditions(rule.conditions, rule.first_destination.family);
}

std::vector<FilterRule> make_rules(const RangeSet& destinations,
                                   const FilterConditions& conditions) {
  std::vector<FilterRule> rules;
  const auto add_rules = [&](Family family, const auto& ranges) {
    for (const auto& range : ranges)
      rules.push_back({{family, range.first}, {family, range.last}, conditions});
  };
  add_rules(Family::kIpv4, destinations.get_ipv4_ranges());
  add_rules(Family::kIpv6, destinations.get_ipv6_ranges());
  return rules;
}

}  // namespace zanmere
