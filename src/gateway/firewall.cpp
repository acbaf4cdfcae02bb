#include "gateway/firewall.h"

#include <endian.h>
#include <fmt/format.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <nftables/libnftables.h>

#include <sstream>
#include <thread>

#include "gateway/bpf/host_maps.h"
#include "gateway/sysctls.h"
#include "net/ip_packet.h"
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

// A link is open until it has its program, so the first chain admits only what a program has
// marked. It precedes reassembly and connection tracking, and leaves no mark for other chains.
constexpr const char* kTableFormat = R"(
table {ip} zanmere {{
  counter probes {{}}
  counter unchecked {{}}
  counter unrouted {{}}

  chain guard {{
    type filter hook prerouting priority -450; policy accept
    meta mark & {mask} == {checked_mark} {clear_mark} accept
    meta mark & {mask} == {tagged_mark} {clear_mark} goto clamp_segment_size
    meta mark & {mask} == {route_lookup_mark} goto look_up_route
    iif "lo" accept
    # These packets pass the chain for the second time.
    meta iifkind "vrf" accept
    meta ipsec exists fib daddr type local accept
    iifname != {listed_links} fib daddr . iif type {host_types} accept
    counter name unchecked drop
  }}
  # Spares TCP between members a Packet Too Big, which a subscriber's firewall may drop. The MAC of
  # TCP-AO covers the other options.
  chain clamp_segment_size {{
    tcp flags syn tcp option 29 missing tcp option maxseg size set {segment_size}
    accept
  }}
  # A rule that overwrites the mark must admit no source, so only a confirmation stays in it.
  chain look_up_route {{
    {clear_mark}
    iifname != {listed_links} fib daddr type != {host_types} counter name unchecked drop
    iifname {customer_links} fib saddr . iif oif missing counter name unrouted drop
    iifname {customer_links} accept
    fib saddr oifname {site_links} meta mark set meta mark | {checked_mark}
    # The routes through a sibling can cover the whole Internet.
    iifname {sibling_links} fib saddr . iif oif exists meta mark set meta mark | {checked_mark}
    accept
  }}
  chain count_probes {{
    type filter hook forward priority 2147483647
    th sport != {probe_port} accept
    meta l4proto udp @th,64,32 {probe_payload} counter name probes drop
    tcp sequence {probe_payload} counter name probes drop
  }}
}}
)";

constexpr const char* kClosedTableFormat = R"(
table {ip} zanmere {{
  chain guard {{
    type filter hook prerouting priority -450; policy accept
    iif "lo" accept
    iifname {inside_links} fib daddr type local accept
    {own_addresses}
    fib daddr . iif type {{ local, broadcast, anycast, multicast }} accept
    drop
  }}
}}
)";

/// Release 0.4.0 has tables in these families too, which the kernel can lack.
constexpr std::array kPreviousFamilies{"bridge", "arp"};

const char* get_family_name(Family family) { return family == Family::kIpv4 ? "ip" : "ip6"; }

/// No link has the name "/".
std::string format_set(const std::set<std::string>& links) {
  return links.empty() ? R"({ "/" })" : fmt::format(R"({{ "{}" }})", fmt::join(links, R"(", ")"));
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

/// Returns commands that empty the present tables, and delete the chains that `tables` lacks. They
/// are empty unless each table has the first chain.
std::string format_flush_commands(const std::string& tables) {
  std::string commands;
  for (const Family family : list_kernel_families()) {
    const char* name = get_family_name(family);
    const std::string listing = list_table(name).text;
    if (listing.find("chain guard {") == std::string::npos) return {};
    commands += fmt::format("flush table {} zanmere\n", name);
    std::istringstream lines(listing);
    for (std::string line; std::getline(lines >> std::ws, line);) {
      if (line.starts_with("chain ") && tables.find(line) == std::string::npos)
        commands +=
            fmt::format("delete chain {} zanmere {}\n", name, line.substr(6, line.size() - 8));
    }
  }
  return commands;
}

void replace_tables(const std::string& tables) {
  // While a chain replaces another one, a packet can pass both, and the second misses its mark.
  if (const std::string flush = tables.empty() ? "" : format_flush_commands(tables);
      !flush.empty() && !run_commands(flush + tables).has_failed)
    return;
  // Deleting an absent table would fail.
  constexpr const char* kDeletion = "add table {0} zanmere\ndelete table {0} zanmere\n";
  std::string commands;
  for (const Family family : list_kernel_families())
    commands += fmt::format(kDeletion, get_family_name(family));
  for (const char* family : kPreviousFamilies) {
    if (!list_table(family).has_failed) commands += fmt::format(kDeletion, family);
  }
  if (const auto [has_failed, text] = run_commands(commands + tables); has_failed) {
    throw std::runtime_error("cannot load the nftables tables: " + text.substr(0, text.find('\n')));
  }
}

/// Omits the values of counters.
std::string list_tables() {
  std::string listing;
  for (const Family family : list_kernel_families())
    listing += list_table(get_family_name(family)).text;
  return listing;
}

}  // namespace

bool is_supported_link_name(const std::string& name) {
  return std::ranges::all_of(name, [](unsigned char character) {
    return std::isgraph(character) != 0 && std::strchr("\"\\*", character) == nullptr;
  });
}

std::string format_tables(const Settings& settings, std::uint32_t link_mtu) {
  using namespace fmt::literals;
  constexpr std::uint32_t kMinMtu = 576;
  constexpr std::uint32_t kTcpHeaderSize = 20;
  const std::uint32_t inner_mtu = std::max(link_mtu, kMinMtu + kMaxTagOverhead) - kMaxTagOverhead;
  std::set<std::string> site_links = settings.inside_links;
  for (const std::string& link : settings.sibling_links) site_links.erase(link);
  std::string tables;
  for (const Family family : list_kernel_families()) {
    const std::size_t header_size = family == Family::kIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
    tables += fmt::format(
        fmt::runtime(kTableFormat), "ip"_a = get_family_name(family), "mask"_a = bpf::kMarkMask,
        "checked_mark"_a = bpf::kCheckedMark, "tagged_mark"_a = bpf::kTaggedMark,
        "route_lookup_mark"_a = bpf::kRouteLookupMark,
        "clear_mark"_a = fmt::format("meta mark set meta mark & {}", ~bpf::kMarkMask),
        "host_types"_a = "{ local, broadcast, anycast, multicast }",
        "listed_links"_a = format_set(list_transit_links(settings)),
        "site_links"_a = format_set(site_links),
        "sibling_links"_a = format_set(settings.sibling_links),
        "customer_links"_a = format_set(settings.customer_links),
        "segment_size"_a = inner_mtu - header_size - kTcpHeaderSize,
        "probe_port"_a = bpf::kProbePort, "probe_payload"_a = bpf::kProbePayload);
  }
  return tables;
}

std::string format_closed_tables(const Settings& settings) {
  using namespace fmt::literals;
  std::string tables;
  for (const Family family : list_kernel_families()) {
    std::string rules;
    for (const Address& address : settings.router.own_upstream_addresses) {
      if (address.family == family)
        rules += fmt::format("{} daddr {} drop\n", get_family_name(family), to_string(address));
    }
    tables += fmt::format(fmt::runtime(kClosedTableFormat), "ip"_a = get_family_name(family),
                          "inside_links"_a = format_set(settings.inside_links),
                          "own_addresses"_a = rules);
  }
  return tables;
}

std::string list_ruleset() { return run_commands("list ruleset").text; }

void Firewall::load_tables(const std::string& tables) {
  const std::uint32_t generation = read_generation();
  if (tables == loaded_tables_ &&
      (generation == verified_generation_ || list_tables() == listing_)) {
    verified_generation_ = generation;
    return;
  }
  replace_tables(tables);
  changes_.insert("the nftables tables");
  listing_ = list_tables();
  verified_generation_ = read_generation();
  // After another program's transaction the listing may already be that of damaged tables.
  loaded_tables_ = verified_generation_ == generation + 1 ? tables : "";
}

std::uint64_t Firewall::take_count(const std::string& counter_name) {
  std::uint64_t packet_count = 0;
  for (const Family family : list_kernel_families()) {
    NetlinkMessage request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETOBJ_RESET,
                           nfgenmsg{.nfgen_family = to_socket_family(family)});
    request.add_string(NFTA_OBJ_TABLE, "zanmere");
    request.add_string(NFTA_OBJ_NAME, counter_name);
    request.add_value(NFTA_OBJ_TYPE, htobe32(NFT_OBJECT_COUNTER));
    const NetlinkMessage reply = socket_.read_entry(request, "an nftables counter");
    const auto values = reply.parse_payload<nfgenmsg>().second.get_nested(NFTA_OBJ_DATA);
    packet_count += be64toh(values.get_value<std::uint64_t>(NFTA_COUNTER_PACKETS));
  }
  return packet_count;
}

void Firewall::delete_tables() {
  replace_tables("");
  loaded_tables_.clear();
}

std::uint32_t Firewall::read_generation() {
  const NetlinkMessage reply = socket_.read_entry(
      {NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETGEN, nfgenmsg{}}, "the generation of nftables");
  return be32toh(reply.parse_payload<nfgenmsg>().second.get_value(NFTA_GEN_ID));
}

}  // namespace zanmere::gateway
