#include "router/dpdk_config.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <bit>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <set>
#include <sstream>

#include "base/decimal.h"
#include "packet_io/ethernet/frame_parser.h"

namespace zanmere {
namespace {

constexpr std::int64_t kMaxVlan = 4094;
constexpr std::int64_t kMinMtu = 1280;
constexpr std::int64_t kMaxMtu = 9700;

/// Parses a list in the kernel's notation, such as "2-5,8".
std::vector<unsigned> parse_cpu_list(const std::string& text) {
  std::vector<unsigned> cpus;
  std::istringstream items(text);
  for (std::string item; std::getline(items, item, ',');) {
    const std::size_t separator = item.find('-');
    const auto first = parse_decimal(boost::trim_copy(item.substr(0, separator)));
    const auto last = parse_decimal(boost::trim_copy(item.substr(separator + 1)));
    if (!first || !last || *first > *last || *last >= CPU_SETSIZE) {
      throw InputError("{} is not a list of CPUs such as \"2-5,8\"", quote_text(text));
    }
    for (unsigned cpu = *first; cpu <= *last; ++cpu) {
      if (std::ranges::count(cpus, cpu) != 0) throw InputError("CPU {} is listed twice", cpu);
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

/// Neighbour discovery in these prefixes bypasses the rules, so none may be a whole network.
Prefix parse_link_prefix(const std::string& text) {
  const Prefix prefix = parse_prefix(text);
  const unsigned min_length = prefix.address.family == Family::kIpv4 ? 16 : 64;
  if (prefix.length < min_length) {
    throw InputError("{} is shorter than /{}, so it is not one link's subnet", text, min_length);
  }
  return prefix;
}

LinkNextHop parse_next_hop(const std::string& text) {
  constexpr std::ptrdiff_t kMacSeparatorCount = 5;
  const bool is_mac_address =
      text.find('-') != std::string::npos ||
      (std::ranges::count(text, ':') == kMacSeparatorCount && text.find("::") == std::string::npos);
  if (is_mac_address) return parse_mac_address(text);
  return parse_address(text);
}

/// DPDK names a card by its PCI address in lower case, with the domain that `lspci` omits.
std::string normalize_device(const std::string& device) {
  std::string name = get_device_name(device);
  const std::string arguments = device.substr(name.size());
  const auto colon_count = std::ranges::count(name, ':');
  if (colon_count != 0) boost::to_lower(name);
  return (colon_count == 1 ? "0000:" : "") + name + arguments;
}

PeerRoute parse_route(const std::string& text) {
  if (text.find('/') != std::string::npos) return {parse_prefix(text)};
  const auto [address, port] = parse_endpoint(text);
  return {make_prefix(address, get_bit_count(address.family)), port};
}

std::string format_route(const PeerRoute& route) {
  return route.port == 0 ? to_string(route.prefix)
                         : to_string(Endpoint{route.prefix.address, route.port});
}

class LinkReader {
 public:
  explicit LinkReader(const DpdkConfigContext& context) : context_(context) {}

  LinkConfig read_link(const TomlReader& table) {
    LinkConfig link;
    link.prefixes = table.parse_strings("prefixes", parse_link_prefix);
    if (table.contains("outside_device") || !table.contains("inside_device")) {
      link.outside = read_interface(table, "outside", link.prefixes);
      if (!table.contains("outside_routes")) link.outside->routes = {{Prefix{{context_.family}}}};
      if (table.contains("host_device")) link.host_device = read_device(table, "host_device");
    }
    if (table.contains("inside_device")) {
      if (!context_.is_member) table.reject_value("inside_device", "a border has no inside");
      link.inside = read_interface(table, "inside", link.prefixes);
    }
    link.is_interior = table.get_boolean("is_interior", link.is_interior);
    link.vlan = table.get_integer("vlan", 0, kMaxVlan, link.vlan);
    link.mtu = table.get_integer("mtu", kMinMtu, kMaxMtu, link.mtu);
    link.max_queue_count = table.get_integer("max_queue_count", 1, UINT16_MAX, 0);
    return link;
  }

 private:
  std::string read_device(const TomlReader& table, const std::string& key) {
    std::string device = table.parse_string(key, normalize_device);
    const std::string name = get_device_name(device);
    if (name.empty()) table.reject_value(key, "the device's name is empty");
    if (!device_names_.insert(name).second) {
      table.reject_value(key, fmt::format("device {} is used twice", quote_text(name)));
    }
    if (device_names_.size() > kMaxDpdkDeviceCount) {
      table.reject_value(key, fmt::format("DPDK supports {} devices", kMaxDpdkDeviceCount));
    }
    return device;
  }

  InterfaceConfig read_interface(const TomlReader& table, const std::string& side,
                                 std::span<const Prefix> link_prefixes) {
    InterfaceConfig interface {
      .device = read_device(table, side + "_device"),
      .next_hop = table.parse_string(side + "_next_hop", parse_next_hop),
      .routes = table.parse_strings(side + "_routes", parse_route)
    };
    const auto* address = std::get_if<Address>(&interface.next_hop);
    if (address != nullptr && !is_on_link(*address, link_prefixes)) {
      table.reject_value(side + "_next_hop",
                         fmt::format("{} is in none of the link's prefixes", to_string(*address)));
    }
    for (const PeerRoute& route : interface.routes) {
      if (route.prefix.address.family == context_.family) continue;
      table.reject_value(side + "_routes", fmt::format("{} has another IP version than outside",
                                                       format_route(route)));
    }
    return interface;
  }

  DpdkConfigContext context_;
  std::set<std::string> device_names_;
};

template <typename Value, typename Formatter>
std::vector<std::string> format_values(const std::vector<Value>& values, Formatter format_value) {
  std::vector<std::string> texts(values.size());
  std::ranges::transform(values, texts.begin(), format_value);
  return texts;
}

void write_interface(TomlWriter& writer, const std::string& side,
                     const InterfaceConfig& interface) {
  const auto* address = std::get_if<Address>(&interface.next_hop);
  writer.add_string(side + "_device", interface.device);
  writer.add_string(side + "_next_hop",
                    address != nullptr
                        ? to_string(*address)
                        : format_mac_address(std::get<MacAddress>(interface.next_hop)));
  writer.add_strings(side + "_routes", format_values(interface.routes, format_route));
}

}  // namespace

DpdkConfig read_dpdk_table(const TomlReader& table, const DpdkConfigContext& context) {
  DpdkConfig config;
  if (table.contains("worker_cpus")) {
    config.worker_cpus = table.parse_string("worker_cpus", parse_cpu_list);
    if (config.worker_cpus.size() != context.worker_count) {
      table.reject_value("worker_cpus",
                         fmt::format("lists {} CPUs, but worker_count={}",
                                     config.worker_cpus.size(), context.worker_count));
    }
  }
  config.descriptor_count =
      table.get_integer("descriptor_count", 64, 16'384, config.descriptor_count);
  if (!std::has_single_bit(config.descriptor_count)) {
    table.reject_value("descriptor_count", "must be a power of 2");
  }
  // A worker would otherwise discard a part of a full receive queue after each stall.
  const std::uint32_t min_backlog_size = 2 * std::max<std::uint32_t>(config.descriptor_count, 2048);
  config.backlog_size = table.get_integer("backlog_size", min_backlog_size, 1 << 20,
                                          std::max(config.backlog_size, min_backlog_size));
  config.use_huge_pages = table.get_boolean("use_huge_pages", config.use_huge_pages);
  config.use_sockets = table.get_boolean("use_sockets", config.use_sockets);
  config.eal_arguments =
      table.parse_strings("eal_arguments", [](const std::string& text) { return text; });

  LinkReader reader(context);
  bool has_both_sides = false;
  bool has_route = false;
  for (const TomlReader& link_table : table.get_tables("link")) {
    const LinkConfig& link = config.links.emplace_back(reader.read_link(link_table));
    has_both_sides |= link.inside && link.outside;
    has_route |= link.outside && !link.outside->routes.empty();
  }
  if (config.use_sockets) return config;
  if (config.links.empty()) table.reject_value("link", "expected at least one [[dpdk.link]]");
  if (!has_route) table.reject_value("link", "no outside_device has a route to other routers");
  if (context.is_member && !has_both_sides) {
    table.reject_value("link",
                       "a member router needs a link with inside_device and outside_device");
  }
  return config;
}

void write_dpdk_table(TomlWriter& writer, const DpdkConfig& config) {
  writer.start_table("dpdk");
  if (!config.worker_cpus.empty()) {
    writer.add_string("worker_cpus", fmt::format("{}", fmt::join(config.worker_cpus, ",")));
  }
  writer.add_integer("descriptor_count", config.descriptor_count);
  writer.add_integer("backlog_size", config.backlog_size);
  writer.add_boolean("use_huge_pages", config.use_huge_pages);
  writer.add_boolean("use_sockets", config.use_sockets);
  writer.add_strings("eal_arguments", config.eal_arguments);
  for (const LinkConfig& link : config.links) {
    writer.start_array_element("dpdk.link");
    if (link.outside) write_interface(writer, "outside", *link.outside);
    if (link.inside) write_interface(writer, "inside", *link.inside);
    if (!link.host_device.empty()) writer.add_string("host_device", link.host_device);
    writer.add_strings("prefixes", format_values(link.prefixes, [](const Prefix& prefix) {
                         return to_string(prefix);
                       }));
    writer.add_boolean("is_interior", link.is_interior);
    writer.add_integer("vlan", link.vlan);
    writer.add_integer("mtu", link.mtu);
    if (link.max_queue_count != 0) writer.add_integer("max_queue_count", link.max_queue_count);
  }
}

Path locate_dpdk_program() {
  Path program = canonical(Path("/proc/self/exe")).replace_filename("zanmere-dpdk");
  if (!exists(program))
    throw InputError("{} is missing; install the package zanmere-dpdk", program.string());
  return program;
}

}  // namespace zanmere
