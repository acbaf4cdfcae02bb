#include "gateway/routing_rule.h"

namespace zanmere::gateway {

Rule parse_rule(const NetlinkMessage& entry) {
  const auto [header, attributes] = entry.parse_payload<fib_rule_hdr>();
  return {.priority = attributes.get_value(FRA_PRIORITY),
          .table = attributes.get_value(FRA_TABLE),
          .input_link = attributes.get_string(FRA_IIFNAME),
          .output_link = attributes.get_string(FRA_OIFNAME),
          .mark = attributes.get_value(FRA_FWMARK),
          .mark_mask = attributes.get_value(FRA_FWMASK),
          .action = header.action,
          .protocol = attributes.get_value<std::uint8_t>(FRA_PROTOCOL)};
}

HostRule parse_host_rule(const NetlinkMessage& entry) {
  const auto [header, attributes] = entry.parse_payload<fib_rule_hdr>();
  const Family family = from_socket_family(header.family);
  HostRule rule{parse_rule(entry),
                {attributes.get_address(FRA_SRC, family), header.src_len},
                {attributes.get_address(FRA_DST, family), header.dst_len},
                header.tos,
                (header.flags & FIB_RULE_INVERT) != 0};
  for (const int type : {FRA_FWMARK, FRA_FWMASK, FRA_OIFNAME, FRA_TUN_ID, FRA_UID_RANGE,
                         FRA_IP_PROTO, FRA_SPORT_RANGE, FRA_DPORT_RANGE, FRA_GOTO}) {
    if (attributes.contains(type)) rule.selectors.emplace(type, attributes.get_payload(type));
  }
  return rule;
}

std::vector<NetlinkMessage> list_rules(NetlinkSocket& socket, Family family) {
  return socket.list_entries({RTM_GETRULE, fib_rule_hdr{.family = to_socket_family(family)}},
                             kRulesSubject);
}

}  // namespace zanmere::gateway
