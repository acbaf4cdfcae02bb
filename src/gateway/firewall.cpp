#include "gateway/firewall.h"

#include <endian.h>
#include <fmt/format.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <nftables/libnftables.h>

#include <thread>

#include "alliance/node_ports.h"
#include "gateway/constants.h"
#include "gateway/firewall_probe.h"
#include "gateway/ingress_mark.h"
#include "gateway/sysctls.h"
#include "net/icmp_error.h"
#include "net/ip_packet.h"
#include "net/packet_fields.h"
#include "rules/exemptions.h"
#include "tag/header.h"
#include "tag/stamp.h"

/// Overrides the function of libmnl, because libnftables ends the process if it fails. This one
/// waits for a free descriptor, without which no repair could succeed.
extern "C" [[gnu::visibility("default")]] mnl_socket* mnl_socket_open(int bus) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    mnl_socket* socket = mnl_socket_open2(bus, 0);
    if (socket != nullptr || (errno != EMFILE && errno != ENFILE)) return socket;
  }
}

namespace zanmere::gateway {
namespace {

/// The most that the outer IP, UDP and tag headers add to a packet.
constexpr std::uint32_t kMaxTagOverhead =
    kIpv6HeaderSize + kUdpHeaderSize + kTagHeaderSize + kStampSize;

// Forwarded packets need none of these rules to pass, except `after_prerouting`, which
// `IngressMark` repeats. `nft flush ruleset` therefore does not stop them.
constexpr const char* kTableFormat = R"(
table {ip} zanmere {{
  counter entered {{}}
  counter passed {{}}
  counter input_entered {{}}
  counter input_passed {{}}
  set control_connections {{
    type {address_type} . inet_service . inet_service; flags dynamic, timeout; timeout 5m
  }}
  set blocked_links {{
    type ifname
  }}
  set native_tcp_peers {{
    type {address_type}; flags dynamic, timeout; timeout 2s; size 262144
  }}
  set passed_flow {{
    type iface_index . inet_proto . inet_service . {address_type} . {address_type}
    flags dynamic, timeout; timeout 1s; size 1
  }}

  # The router's own sockets must work without a lease, so their packets do not pass the router.
  chain to_router_sockets {{
    {ip} daddr . udp dport {udp_endpoints} goto admit
    {ip} saddr . tcp sport . tcp dport @control_connections goto admit
    {ip} daddr . tcp dport {unclassified_tcp_endpoints} goto admit
    {ip} daddr . udp dport {unclassified_udp_endpoints} goto admit
  }}
  chain from_router_sockets {{
    {ip} saddr . udp sport {udp_endpoints} accept
    # Other programs may have the router's user, so a datagram must also look like a tagged one.
    meta skuid {router_user} udp sport {ephemeral_ports} udp dport {peer_ports} \
      @th,64,8 & {type_mask} == {data_type} accept
    {ip} saddr . tcp sport {unclassified_tcp_endpoints} accept
    {ip} saddr . udp sport {unclassified_udp_endpoints} accept
    {ip} saddr {unclassified_routers} udp sport {ephemeral_ports} \
      @th,64,8 & {type_mask} == {data_type} accept
    # Anyone can provoke a reset or a SYN-ACK, and `update` fails once the set has 65,535 entries.
    tcp sport {control_ports} tcp flags & rst == 0 tcp flags & (syn | ack) != syn | ack \
      update @control_connections {{ {ip} daddr . tcp dport . tcp sport }} accept
  }}
  chain admit {{
    meta mark set meta mark | {admit_mark} accept
  }}

  # Connection tracking reassembles at priority -400 and ignores the input link, so it would join a
  # fragment that the router has not seen with validated ones. For that step, such a fragment has an
  # alias as its source: a multicast address, whose leading bits depend on the side of its link.
  chain before_reassembly {{
    type filter hook prerouting priority -401
    meta mark {ingress_mark} meta mark set 0
    iif {{ "lo", {inside_device}, {upstream_device} }} accept
    # A decapsulated packet has the mark of its outer packet.
    meta mark set meta mark & {other_marks}
    {is_fragment} goto separate_fragments
  }}
  chain separate_fragments {{
    # While the tables are replaced, a packet can pass both the old and the new chain.
    meta priority & ffff:0 == 7301:0 {ip} saddr {aliases} accept
    # Local delivery reassembles too, after the alias has been removed.
    iifname != {inside_links} iifname != {upstream_links} {ip} daddr {guarded} counter drop
    meta priority set 7301:0
    {save_source_bits}
    iifname {inside_links} {ip} saddr set {ip} saddr & {alias_host_mask} | {inside_alias} accept
    iifname {interior_links} {ip} saddr {interior} \
      {ip} saddr set {ip} saddr & {alias_host_mask} | {inside_alias} accept
    {ip} saddr set {ip} saddr & {alias_host_mask} | {outside_alias} accept
    # The address cannot be set if the transport header is truncated.
    meta priority set none notrack
  }}
  chain after_reassembly {{
    type filter hook prerouting priority -399
    meta priority & ffff:0 == 7301:0 {ip} saddr {aliases} goto restore_source
  }}
  chain restore_source {{
    {ip} saddr set {ip} saddr & {alias_host_mask}
    {restore_source_bits}
    meta priority set none
  }}

  # A reset that refuses a connection makes connection tracking, at priority -200, delete the entry.
  # Its second pass would then be invalid and lack the translation. For that step of its first pass,
  # it is a plain acknowledgement, which leaves the entry as it is.
  chain before_tracking {{
    type filter hook prerouting priority -201
    {is_refusal} {ip} daddr != {native} iifname {listed_links} goto clear_reset_flag
  }}
  chain after_tracking {{
    type filter hook prerouting priority -199
    meta priority 7302:0 goto restore_reset_flag
  }}
  chain before_output_tracking {{
    type filter hook output priority -201
    {is_refusal} {ip} saddr {validated} oifname != {inside_links} goto clear_reset_flag
  }}
  chain after_output_tracking {{
    type filter hook output priority -199
    meta priority 7302:0 goto restore_reset_flag
  }}
  # `tcp flags set` also writes the data offset, which newer kernels refuse. A raw write updates no
  # checksum, so the urgent pointer takes the value of the flag.
  chain clear_reset_flag {{
    @th,104,8 set 0x10 @th,144,16 set 4 meta priority set 7302:0
  }}
  chain restore_reset_flag {{
    tcp flags == ack tcp urgptr 4 @th,104,8 set 0x14 @th,144,16 set 0 meta priority set none
  }}

  chain prerouting {{
    type filter hook prerouting priority filter + 10
    iif {inside_device} {mark_for_answers} accept
    iif {upstream_device} accept
    {ip} daddr {redirected} iifname {upstream_links} goto redirect_input
    {ip} daddr {expired} iifname {upstream_links} goto redirect_expired_input
    iifname {interior_links} {ip} saddr {interior} meta mark set meta mark | {redirect_mark}
  }}
  # The next lease depends on routing sessions, replicas and control connections, and other members
  # depend on the nodes of this host.
  chain redirect_expired_input {{
    jump accept_link_protocols
    {ip} daddr . tcp dport {node_tcp_endpoints} accept
    {ip} daddr . udp dport {node_udp_endpoints} accept
    tcp dport {control_ports} tcp flags & (syn | ack) != syn accept
    goto redirect_input
  }}
  # Local delivery precedes every routing rule, so these packets are moved instead of routed.
  chain redirect_input {{
    jump to_router_sockets
    {ip} daddr {upstream_addresses} jump accept_link_protocols
    {ip} daddr {upstream_addresses} jump accept_local_translations
    iifname {interior_links} {ip} saddr {interior} dup to {unused_address} device {inside_device} drop
    dup to {unused_address} device {upstream_device}
    drop
  }}
  # The path to the next lease depends on the routing sessions and neighbours of an upstream link.
  chain accept_link_protocols {{
    tcp dport {bgp_port} accept
    tcp sport {bgp_port} tcp flags & (syn | ack) != syn accept
    udp dport {{ {routing_ports} }} accept
    # EIGRP, OSPF, VRRP and neighbour discovery
    meta l4proto {{ 88, 89, 112 }} accept
    meta l4proto icmpv6 @th,0,8 133-137 accept
  }}
  # Only a host with NAT rules fills these.
  chain accept_local_translations {{
  }}
  chain admit_native_translations {{
  }}
  chain drop_unlisted_translations {{
  }}
  # No chain of another program sees or overwrites this mark.
  chain after_prerouting {{
    type filter hook prerouting priority 2147483647
    iif {{ {inside_device}, {upstream_device} }} goto admit
  }}

  chain input {{
    type filter hook input priority 200
    iifname {withdrawn_links} jump drop_routing_sessions
    iifname @blocked_links jump drop_routing_sessions
    iif {{ "lo", {inside_device}, {upstream_device} }} goto from_inside
    iifname {inside_links} goto from_inside
    jump admit_native_translations
    {ip} daddr {validated} jump to_router_sockets
    {ip} daddr {guarded} counter drop
    iifname != {upstream_links} jump drop_unlisted_translations
    iifname != {upstream_links} accept
    {ip} daddr {native} accept
    {ip} daddr {upstream_addresses} accept
    {ip} daddr {link_scope} accept
    fib daddr . iif type {{ local, broadcast }} accept
    counter drop
  }}
  # The host's own BFD detects the loss, and its routing daemon then notifies the neighbours.
  chain drop_routing_sessions {{
    tcp sport {bgp_port} drop
    tcp dport {bgp_port} drop
    udp dport {{ {routing_ports} }} drop
    # EIGRP and OSPF. Without VRRP input, the host would make itself the master.
    meta l4proto {{ 88, 89 }} drop
  }}
  chain from_inside {{
    {ip} daddr {guarded} goto admit
  }}

  chain output {{
    type route hook output priority filter + 10
    # An error about a delivered packet goes to a member, so it needs a source that gets a tag.
    meta mark & {redirect_mark} != 0 {icmp_errors} {ip} saddr != {guarded} {ip} saddr set {error_source}
    {ip} saddr {validated} oifname {upstream_links} {ip} daddr != {link_scope} goto redirect_output
  }}
  chain redirect_output {{
    jump from_router_sockets
    {ip} saddr {upstream_addresses} jump accept_link_protocols
    {ip} saddr {upstream_addresses} jump accept_local_translations
    meta mark set meta mark | {redirect_mark}
  }}

  # Repeats the default XFRM policy, so that either one can be lost.
  chain forward {{
    type filter hook forward priority mangle - 1
    # The router has validated only the outer header of a packet that the host has decrypted since.
    iif {inside_device} meta ipsec exists counter drop
    # With br_netfilter, frames between the ports of one bridge pass this hook too.
    meta mark & {admit_mark} != 0 iifname . oifname {bridge_pairs} \
      meta mark set meta mark & {other_marks} accept
    tcp flags syn jump clamp_segment_size
    iif {{ {inside_device}, {upstream_device} }} meta mark set meta mark & {other_marks} \
      counter name entered accept
    oif {upstream_device} counter name input_entered accept
    oif {inside_device} iifname {inside_links} counter name input_entered accept
    oif {inside_device} iifname {interior_links} {ip} saddr {interior} \
      counter name input_entered accept
    counter drop
  }}
  chain after_forward {{
    type filter hook forward priority 2147483647
    iifname . oifname {bridge_pairs} accept
    iif != {{ {inside_device}, {upstream_device} }} counter name input_passed accept
    counter name passed
    udp sport {probe_port} @th,64,32 {probe_payload} drop
    tcp sport {probe_port} tcp sequence {probe_payload} drop
    meta l4proto udp goto record_flow
    tcp flags & (syn | ack) == syn goto record_flow
  }}
  chain record_flow {{
    add @passed_flow {{ iif . meta l4proto . th dport . {ip} saddr . {ip} daddr }}
  }}
  # Spares TCP between members a Packet Too Big, which a subscriber's firewall may drop. A delivered
  # SYN came with a tag unless it has just arrived natively. A wrong guess loses no packet.
  chain clamp_segment_size {{
    # The MAC of TCP-AO covers the other options.
    tcp option 29 exists return
    oif {upstream_device} update @native_tcp_peers {{ {ip} saddr }}
    iif {inside_device} {ip} saddr != @native_tcp_peers tcp option maxseg size set {segment_size}
  }}
}}
)";

// The host's NAT applies before a packet from an upstream link enters the router, which would then
// validate it for the wrong destination. A forwarded packet therefore gets the hop limit 0 as a
// flag. Undoing its translation would not work: each pass needs a connection of its own.
constexpr const char* kNatTableFormat = R"(
table {ip} zanmere {{
  set translated_services {{
    type {address_type} . inet_proto . inet_service; flags dynamic, timeout; timeout 2s; size 262144
  }}

  chain after_nat {{
    type filter hook postrouting priority 2147483646
    {ip} daddr {transit_alias} ct status dnat ct direction original \
      {ip} daddr set ct original {ip} daddr accept
    oif {upstream_device} ct status snat,dnat {ip} daddr != {own} goto flag_translation
    iif 0 oif {inside_device} ct status dnat ct direction reply \
      update @translated_services {{ {ip} saddr . meta l4proto . th sport }}
  }}
  chain flag_translation {{
    ct direction original ct original {ip} daddr {own} {hop_limit} set 0
    ct direction reply ct reply {ip} daddr {own} {hop_limit} set 0
  }}
  chain clear_flag {{
    type filter hook prerouting priority -402
    iif {inside_device} {hop_limit} 0 {hop_limit} set 64
  }}

  # A packet that NAT has given a local address enters the router as it has arrived. Connection
  # tracking repeats the translation when it returns.
  chain before_local_delivery {{
    type filter hook prerouting priority filter + 9
    ct status snat,dnat iifname {upstream_links} fib daddr type local goto select_local_input
  }}
  chain select_local_input {{
    jump to_router_sockets
    # NAT has also changed the packet that an ICMP error quotes.
    ct state related meta l4proto {{ icmp, icmpv6 }} accept
    ct original {ip} daddr {upstream_addresses} jump accept_link_protocols
    ct direction original ct original {ip} daddr {public} goto forward_request
    ct direction original ct original {ip} daddr {expired} {ip} daddr != {expired} \
      goto forward_expired_request
    ct direction reply ct reply {ip} daddr {own} {ip} daddr != {own} \
      ct reply {ip} daddr != {upstream_addresses} meta l4proto {{ tcp, udp }} goto undo_nat
  }}
  chain undo_nat {{
    {undo_nat_rules}
  }}
  # A copy would lose the new connection, and `redirect` cannot create it on a device without an
  # address. Until `after_nat`, the packet therefore has a destination that is forwarded.
  chain forward_request {{
    jump undo_nat
    fib daddr type local {ip} daddr set {transit_alias}
  }}
  chain forward_expired_request {{
    jump accept_link_protocols
    meta l4proto tcp ct original proto-dst {bgp_port} accept
    goto forward_request
  }}
  # An unlisted link reaches the host's unguarded addresses, and no other protected one.
  chain drop_unlisted_translations {{
    ct status dnat ct direction original ct original {ip} daddr {guarded} drop
    ct status dnat ct direction original ct original {ip} daddr {public} \
      ct original {ip} daddr != {validated} drop
  }}
  # The copy for the router would lose the connection of a packet that needs no validation.
  chain accept_local_translations {{
    ct status dnat ct original {ip} daddr != {public} accept
  }}
  # An unprivileged routing daemon listens at another port.
  chain accept_translated_sessions {{
    ct original {ip} daddr != {upstream_addresses} return
    meta l4proto tcp ct original proto-dst {bgp_port} goto admit
    meta l4proto udp ct original proto-dst {{ {routing_ports} }} goto admit
  }}
  # The quote in a copy of such an error would match no connection. The error bypasses the router,
  # and gets the source that the router gives to those that it cannot validate.
  chain to_router_sockets {{
    ct status dnat jump accept_translated_sessions
    jump admit_native_translations
    ct status dnat ct state related ct direction original {icmp_errors} goto admit
  }}
  chain before_input {{
    type filter hook input priority 199
    ct status dnat ct state related {icmp_errors} iifname {upstream_links} \
      ct original {ip} daddr {public} {ip} saddr set {dummy_source}
  }}
  chain from_router_sockets {{
    ct status dnat jump accept_translated_sessions
    ct status dnat ct direction reply ct original {ip} daddr {native} accept
  }}
  # The address to which a packet was sent decides, whichever local one NAT has given it.
  chain admit_native_translations {{
    ct status dnat ct direction original iifname {upstream_links} \
      ct original {ip} daddr {native} ct original {ip} daddr != {expired} goto admit
  }}
  # The XFRM block of the original destination applies too.
  chain from_inside {{
    ct status snat,dnat goto admit
  }}
  chain drop_routing_sessions {{
    ct status dnat meta l4proto tcp ct original proto-dst {bgp_port} drop
    ct status dnat meta l4proto udp ct original proto-dst {{ {routing_ports} }} drop
  }}

  # The reply may need a tag for its translated source.
  chain output {{
    ct status dnat ct direction reply ct original {ip} daddr {public} \
      oifname {upstream_links} goto redirect_output
  }}
  # In its second pass, it would get a connection of its own, and so another source port.
  chain before_tracking {{
    iif {upstream_device} {ip} saddr . meta l4proto . th sport @translated_services notrack
  }}
}}
)";

/// `direction` is that of connection tracking.
constexpr const char* kUndoNatFormat = R"(
ct direction {direction} {ip} saddr set ct {direction} {ip} saddr \
  {ip} daddr set ct {direction} {ip} daddr
ct direction {direction} meta l4proto tcp tcp sport set ct {direction} proto-src \
  tcp dport set ct {direction} proto-dst
# Setting a port would give a datagram without a checksum a wrong one.
ct direction {direction} udp checksum 0 udp sport set ct {direction} proto-src \
  udp dport set ct {direction} proto-dst udp checksum set 0 return
ct direction {direction} meta l4proto udp udp sport set ct {direction} proto-src \
  udp dport set ct {direction} proto-dst
)";

// In the IP forward hook, a bridged frame looks like a packet that is routed back into its bridge.
constexpr const char* kBridgeTableFormat = R"(
table bridge zanmere {{
  chain before_ip_hooks {{
    type filter hook forward priority -2
    meta mark set meta mark | {0}
  }}
  chain after_ip_hooks {{
    type filter hook forward priority 1
    meta mark set meta mark & {1}
  }}
}}
)";

// Proxy ARP answers for each address whose route leaves through another link, as the routes into
// the devices all do.
constexpr const char* kArpTableFormat = R"(
table arp zanmere {{
  chain input {{
    type filter hook input priority 2147483647
    iifname {} meta mark set meta mark | {}
  }}
}}
)";

/// The kernel can lack these families.
constexpr std::array kOptionalFamilies{"bridge", "arp"};

struct FamilySyntax {
  const char* name;
  const char* address_type;
  const char* link_scope;
  const char* icmp_errors;
  const char* is_fragment;
  /// Also the next hop that `dup` needs and a TUN device ignores.
  const char* unused_address;
  std::uint32_t tcp_header_size;
};

FamilySyntax get_syntax(Family family) {
  if (family == Family::kIpv6)
    return {
        "ip6",   "ipv6_addr", "{ fe80::/10, ff00::/8 }", "icmpv6 type 1-4", "exthdr frag exists",
        "100::", 60};
  return {"ip",
          "ipv4_addr",
          "{ 224.0.0.0/4, 255.255.255.255 }",
          "icmp type { 3, 11, 12 }",
          "ip frag-off & 0x3fff != 0",
          "192.0.0.8",
          40};
}

Family get_family(const Address& address) { return address.family; }
Family get_family(const auto& prefix_or_endpoint) { return prefix_or_endpoint.address.family; }

std::string format_element(const auto& address_or_prefix) { return to_string(address_or_prefix); }
std::string format_element(const Endpoint& endpoint) {
  return fmt::format("{} . {}", to_string(endpoint.address), endpoint.port);
}

/// Returns the addresses, prefixes or endpoints of `family` among `elements`. nftables has no empty
/// literal set, so an element that no packet matches stands in for one.
template <typename Elements, typename Element = typename Elements::value_type>
std::string format_set(Family family, const Elements& elements) {
  std::vector<std::string> texts;
  for (const Element& element : elements) {
    if (get_family(element) == family) texts.push_back(format_element(element));
  }
  if (!texts.empty()) return fmt::format("{{ {} }}", fmt::join(texts, ", "));
  const char* port = std::is_same_v<Element, Endpoint> ? " . 0" : "";
  return fmt::format("{{ {}{} }}", get_syntax(family).unused_address, port);
}

/// No link has the name "/".
std::string format_set(const std::set<std::string>& links) {
  return links.empty() ? R"({ "/" })" : fmt::format(R"({{ "{}" }})", fmt::join(links, R"(", ")"));
}

/// The source addresses of fragments during reassembly. An alias replaces the leading bits of the
/// real source, which `meta priority` holds meanwhile.
struct SourceAliases {
  Prefix prefix;
  /// The lower half of `prefix` is for upstream and unlisted links.
  Address inside_address;
  Address host_mask;
  std::string save_rules;
  std::string restore_rules;
};

SourceAliases make_source_aliases(Family family) {
  const Prefix prefix = parse_prefix(family == Family::kIpv4 ? "224.0.0.0/4" : "ff00::/8");
  const Uint128 side_bit = Uint128{1} << (get_bit_count(family) - prefix.length - 1);
  SourceAliases aliases{prefix, {family, prefix.address.value | side_bit}, {family, side_bit - 1}};
  const char* name = get_syntax(family).name;
  for (unsigned index = 0; index <= prefix.length; ++index) {
    const std::string bit = to_string(Address{family, side_bit << index});
    aliases.save_rules +=
        fmt::format("{0} saddr & {1} == {1} meta priority set meta priority | 0:{2:x}\n", name, bit,
                    1U << index);
    aliases.restore_rules += fmt::format(
        "meta priority & 0:{2:x} != none {0} saddr set {0} saddr | {1}\n", name, bit, 1U << index);
  }
  return aliases;
}

/// Omits a bridge that has a listed link as a port, because its frames would bypass the router.
std::string format_bridge_pairs(const Settings& settings, const Links& links) {
  std::set<int> excluded_indices;
  for (const std::string& name : list_transit_links(settings)) {
    if (links.contains(name)) excluded_indices.insert(links.at(name).master_index);
  }
  std::string pairs = R"("/" . "/")";
  for (const auto& [name, link] : links) {
    if (link.is_bridge && !excluded_indices.contains(link.index) && is_supported_link_name(name))
      pairs += fmt::format(R"(, "{0}" . "{0}")", name);
  }
  return "{ " + pairs + " }";
}

/// Returns the destinations for which NAT to a local port leads through the router.
std::vector<Prefix> list_public_prefixes(const RouterReport& router,
                                         const HostAddresses& addresses) {
  const RangeSet validated(merge_addresses(addresses.validated, addresses.guarded_routes));
  const RangeSet native(merge_addresses(addresses.native, addresses.native_routes));
  return ((RangeSet(router.own_prefixes) - native) | validated).to_prefixes();
}

/// A router of release 0.3.0 reports no ports.
std::string format_peer_ports(const RouterReport& router) {
  if (router.peer_ports.empty()) return "1-65535";
  return fmt::format("{{ {} }}", fmt::join(router.peer_ports, ", "));
}

std::string format_mark_statement(bool is_needed, std::uint32_t mark) {
  return is_needed ? fmt::format("meta mark set meta mark | {}", mark) : "";
}

struct CommandResult {
  bool has_failed;
  /// The output, or the error message.
  std::string text;
};

/// Each call has a new context, because a context caches the kernel's tables and link names.
CommandResult run_commands(const std::string& commands) {
  const std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> context(nft_ctx_new(NFT_CTX_DEFAULT),
                                                             nft_ctx_free);
  nft_ctx_output_set_flags(context.get(), NFT_CTX_OUTPUT_STATELESS | NFT_CTX_OUTPUT_TERSE);
  nft_ctx_buffer_output(context.get());
  nft_ctx_buffer_error(context.get());
  if (nft_run_cmd_from_buffer(context.get(), commands.c_str()) != 0) {
    return {true, nft_ctx_get_error_buffer(context.get())};
  }
  return {false, nft_ctx_get_output_buffer(context.get())};
}

CommandResult list_table(std::string_view family) {
  return run_commands(fmt::format("list table {} zanmere", family));
}

/// Repeats `format` for each family, whose name is its first argument.
std::string format_for_families(std::string_view format, std::string_view argument = {}) {
  std::string text;
  for (const Family family : list_kernel_families())
    text += fmt::format(fmt::runtime(format), get_syntax(family).name, argument);
  return text;
}

void replace_tables(const std::string& tables) {
  // Deleting an absent table would fail.
  std::string commands = format_for_families("add table {0} zanmere\ndelete table {0} zanmere\n");
  for (const char* family : kOptionalFamilies) {
    if (!list_table(family).has_failed)
      commands += fmt::format("add table {0} zanmere\ndelete table {0} zanmere\n", family);
  }
  if (const auto [has_failed, text] = run_commands(commands + tables); has_failed) {
    throw std::runtime_error("cannot load the nftables tables: " + text.substr(0, text.find('\n')));
  }
}

/// Omits counters and the elements that packets have added to sets.
std::string list_tables() {
  std::string listing;
  for (const char* family : kOptionalFamilies) listing += list_table(family).text;
  for (const Family family : list_kernel_families())
    listing += list_table(get_syntax(family).name).text;
  return listing;
}

}  // namespace

bool is_supported_link_name(const std::string& name) {
  return std::ranges::all_of(name, [](unsigned char character) {
    return std::isgraph(character) != 0 && std::strchr("\"\\*", character) == nullptr;
  });
}

std::string format_bridge_table(const Links& links) {
  if (std::ranges::none_of(links, [](const auto& entry) { return entry.second.is_bridge; }))
    return {};
  return fmt::format(kBridgeTableFormat, kAdmitMark, ~kAdmitMark);
}

std::string format_arp_table(const Settings& settings) {
  const std::set<std::string> links = list_proxy_arp_links(settings);
  return links.empty() ? "" : fmt::format(kArpTableFormat, format_set(links), kAdmitMark);
}

std::string format_firewall_table(Family family, const Settings& settings, const Links& links,
                                  const HostAddresses& addresses, bool has_nat_rules) {
  using namespace fmt::literals;
  const FamilySyntax syntax = get_syntax(family);
  std::uint32_t min_mtu = links.at(kUpstreamDevice).mtu;
  for (const auto& [name, link] : links) {
    if (settings.upstream_links.contains(name)) min_mtu = std::min(min_mtu, link.mtu);
  }
  constexpr std::uint32_t kMinMtu = 576;
  const std::uint32_t inner_mtu = std::max(min_mtu, kMinMtu + kMaxTagOverhead) - kMaxTagOverhead;
  const auto error_source = std::ranges::find(addresses.guarded, family, &Address::family);
  const bool has_error_source = error_source != addresses.guarded.end();
  const SourceAliases aliases = make_source_aliases(family);
  std::set<std::string> withdrawn_links;
  if (settings.routing_state == RoutingState::kWithdrawn)
    withdrawn_links = list_transit_links(settings);
  std::set<std::string> listed_links = settings.inside_links;
  listed_links.insert(settings.upstream_links.begin(), settings.upstream_links.end());
  std::set<Address> unclassified_routers;
  for (const Endpoint& endpoint : addresses.unclassified_nodes.udp)
    unclassified_routers.insert(endpoint.address);
  std::string undo_nat_rules;
  for (const char* direction : {"original", "reply"}) {
    undo_nat_rules +=
        fmt::format(fmt::runtime(kUndoNatFormat), "direction"_a = direction, "ip"_a = syntax.name);
  }
  const std::string format = std::string(kTableFormat) + (has_nat_rules ? kNatTableFormat : "");
  return fmt::format(
      fmt::runtime(format), "own"_a = format_set(family, settings.router.own_prefixes),
      "hop_limit"_a = family == Family::kIpv4 ? "ip ttl" : "ip6 hoplimit",
      "transit_alias"_a = family == Family::kIpv4 ? "192.0.0.254" : "100::1",
      "public"_a = format_set(family, list_public_prefixes(settings.router, addresses)),
      "dummy_source"_a = to_string(get_dummy_address(family)), "undo_nat_rules"_a = undo_nat_rules,
      "ip"_a = syntax.name, "address_type"_a = syntax.address_type,
      "link_scope"_a = syntax.link_scope, "unused_address"_a = syntax.unused_address,
      "inside_device"_a = links.at(kInsideDevice).index,
      "upstream_device"_a = links.at(kUpstreamDevice).index,
      "inside_links"_a = format_set(settings.inside_links),
      "upstream_links"_a = format_set(settings.upstream_links),
      "upstream_addresses"_a = format_set(family, addresses.upstream),
      "native"_a = format_set(family, merge_addresses(addresses.native, addresses.native_routes)),
      "listed_links"_a = format_set(listed_links),
      "is_refusal"_a = "tcp flags == rst | ack tcp sequence 0 tcp urgptr 0",
      "expired"_a =
          format_set(family, merge_addresses(addresses.expired, addresses.expired_routes)),
      "node_tcp_endpoints"_a = format_set(family, addresses.expired_nodes.tcp),
      "node_udp_endpoints"_a = format_set(family, addresses.expired_nodes.udp),
      "unclassified_tcp_endpoints"_a = format_set(family, addresses.unclassified_nodes.tcp),
      "unclassified_udp_endpoints"_a = format_set(family, addresses.unclassified_nodes.udp),
      "unclassified_routers"_a = format_set(family, unclassified_routers),
      "redirected"_a = format_set(
          family,
          merge_addresses(addresses.validated, addresses.guarded_routes - addresses.late_routes)),
      "validated"_a =
          format_set(family, merge_addresses(addresses.validated, addresses.guarded_routes)),
      "guarded"_a =
          format_set(family, merge_addresses(addresses.guarded, addresses.guarded_routes)),
      "udp_endpoints"_a = format_set(family, settings.router.udp_endpoints),
      "control_ports"_a = fmt::format("{}-{}", kFirstNodePort, UINT16_MAX),
      "interior_links"_a = format_set(settings.interior_links),
      "interior"_a = format_set(family, settings.router.interior_prefixes),
      "router_user"_a = settings.router.user_id, "ephemeral_ports"_a = read_ephemeral_ports(),
      "ingress_mark"_a = kIngressMark, "admit_mark"_a = kAdmitMark,
      "redirect_mark"_a = kRedirectMark, "other_marks"_a = ~(kRedirectMark | kAdmitMark),
      "aliases"_a = to_string(aliases.prefix),
      "outside_alias"_a = to_string(aliases.prefix.address),
      "inside_alias"_a = to_string(aliases.inside_address),
      "alias_host_mask"_a = to_string(aliases.host_mask), "save_source_bits"_a = aliases.save_rules,
      "restore_source_bits"_a = aliases.restore_rules, "icmp_errors"_a = syntax.icmp_errors,
      "error_source"_a = has_error_source ? to_string(*error_source) : syntax.unused_address,
      "mark_for_answers"_a = format_mark_statement(has_error_source, kRedirectMark),

      "withdrawn_links"_a = format_set(withdrawn_links), "bgp_port"_a = kBgpPort,
      "routing_ports"_a = fmt::format("{}", fmt::join(kRoutingUdpPorts, ", ")),
      "is_fragment"_a = syntax.is_fragment, "bridge_pairs"_a = format_bridge_pairs(settings, links),
      "peer_ports"_a = format_peer_ports(settings.router), "type_mask"_a = kDatagramTypeMask,
      "data_type"_a = static_cast<int>(DatagramType::kData), "probe_port"_a = kProbePort,
      "probe_payload"_a = kProbePayload, "segment_size"_a = inner_mtu - syntax.tcp_header_size);
}

void Firewall::load_tables(const std::string& tables) {
  const std::uint32_t generation = read_generation();
  if (tables == loaded_tables_ &&
      (generation == verified_generation_ || list_tables() == listing_)) {
    verified_generation_ = generation;
    return;
  }
  replace_tables(tables);
  counts_.clear();
  changes_.insert("the nftables tables");
  listing_ = list_tables();
  verified_generation_ = read_generation();
  // After another program's transaction the listing may already be that of damaged tables.
  loaded_tables_ = verified_generation_ == generation + 1 ? tables : "";
}

ForwardCounts Firewall::take_new_counts() {
  const auto take_count = [&](const std::string& name) {
    const std::uint64_t count = read_counter(name);
    const std::uint64_t previous = std::exchange(counts_[name], count);
    // Another program may have reset the counter.
    return count < previous ? count : count - previous;
  };
  ForwardCounts counts{take_count("entered"), take_count("passed")};
  const std::uint64_t input_count = take_count("input_entered");
  if (take_count("input_passed") == 0) counts.entered_count += input_count;
  return counts;
}

std::uint64_t Firewall::read_counter(const std::string& name) {
  std::uint64_t packet_count = 0;
  for (const Family family : list_kernel_families()) {
    NetlinkMessage request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETOBJ,
                           nfgenmsg{.nfgen_family = to_socket_family(family)});
    request.add_string(NFTA_OBJ_TABLE, "zanmere");
    request.add_string(NFTA_OBJ_NAME, name);
    request.add_value(NFTA_OBJ_TYPE, htobe32(NFT_OBJECT_COUNTER));
    const NetlinkMessage reply = socket_.read_entry(request, "an nftables counter");
    const auto counter = reply.parse_payload<nfgenmsg>().second.get_nested(NFTA_OBJ_DATA);
    packet_count += be64toh(counter.get_value<std::uint64_t>(NFTA_COUNTER_PACKETS));
  }
  return packet_count;
}

std::optional<PassedFlow> Firewall::read_passed_flow(Family family) {
  NetlinkMessage request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETSETELEM,
                         nfgenmsg{.nfgen_family = to_socket_family(family)});
  request.add_string(NFTA_SET_ELEM_LIST_TABLE, "zanmere");
  request.add_string(NFTA_SET_ELEM_LIST_SET, "passed_flow");
  for (const NetlinkMessage& reply : socket_.list_entries(request, "an nftables set")) {
    const NetlinkAttributes key = reply.parse_payload<nfgenmsg>()
                                      .second.get_nested(NFTA_SET_ELEM_LIST_ELEMENTS)
                                      .get_nested(NFTA_LIST_ELEM)
                                      .get_nested(NFTA_SET_ELEM_KEY);
    if (!key.contains(NFTA_DATA_VALUE)) continue;
    // Each field of a concatenation is padded to a multiple of 4 bytes.
    struct Fields {
      int device_index;
      std::uint8_t protocol;
      alignas(4) std::uint16_t port;
      alignas(4) std::array<std::uint8_t, 2 * sizeof(Uint128)> addresses;
    };
    const auto fields = key.get_value<Fields>(NFTA_DATA_VALUE);
    return PassedFlow{fields.device_index, fields.protocol, be16toh(fields.port),
                      load_address(family, fields.addresses.data()),
                      load_address(family, &fields.addresses[get_bit_count(family) / 8])};
  }
  return std::nullopt;
}

void Firewall::delete_tables() {
  replace_tables("");
  loaded_tables_.clear();
}

std::uint32_t Firewall::read_generation() { return read_nftables_generation(socket_); }

}  // namespace zanmere::gateway
