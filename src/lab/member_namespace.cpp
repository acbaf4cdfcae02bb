#include "lab/member_namespace.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/search.h"
#include "net/range_set.h"
#include "packet_io/tun/tun_queue.h"

namespace zanmere {
namespace {

/// What a tagged path of 1,500 bytes leaves, with IPv6 outside.
constexpr const char* kDeviceMtu = "1404";

void run_ip(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "ip");
  const std::string command = fmt::to_string(fmt::join(arguments, " "));
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  pid_t pid = 0;
  if (const int error = posix_spawnp(&pid, "ip", nullptr, nullptr, pointers.data(), environ)) {
    throw std::system_error(error, std::generic_category(), "cannot run " + command);
  }
  int status = 0;
  check_system_call(waitpid(pid, &status, 0), "waitpid");
  if (status != 0) throw std::runtime_error("command failed: " + command);
}

/// Returns `prefix` without the more specific prefixes of other members.
RangeSet find_owned_addresses(const Lab& lab, const LabNode& member, const Prefix& prefix) {
  std::vector<Prefix> nested_prefixes;
  for (const LabNode& other : lab.manifest.nodes) {
    if (other.name == member.name) continue;
    std::ranges::copy_if(
        other.prefixes, std::back_inserter(nested_prefixes),
        [&](const Prefix& nested) { return nested != prefix && prefix.contains(nested); });
  }
  return RangeSet(prefix) - RangeSet(nested_prefixes);
}

void configure_namespace(const std::string& name, const std::vector<Address>& addresses) {
  run_ip({"-netns", name, "link", "set", "lo", "up"});
  run_ip(
      {"-netns", name, "tuntap", "add", kLabDeviceName, "mode", "tun", "multi_queue", "vnet_hdr"});
  // Without a link-local address the kernel sends no router solicitations to the router.
  run_ip({"-netns", name, "link", "set", kLabDeviceName, "addrgenmode", "none"});
  run_ip({"-netns", name, "link", "set", kLabDeviceName, "mtu", kDeviceMtu, "up"});
  for (const Address& address : addresses) {
    run_ip({"-netns", name, "address", "add", to_string(address), "dev", kLabDeviceName});
    run_ip({"-netns", name, "route", "add", to_string(Prefix{{address.family}}), "dev",
            kLabDeviceName});
  }
}

}  // namespace

bool has_namespace(const Lab& lab, const LabNode& node) {
  return lab.manifest.settings.use_tun && node.kind == NodeKind::kMember;
}

std::string get_namespace_name(const LabNode& member) {
  return fmt::format("zanmere-{}-{}", to_string(member.first_endpoint.address), member.name);
}

std::vector<Address> select_host_addresses(const Lab& lab, const LabNode& member) {
  std::vector<Address> addresses;
  // Those of the manifest, so that the addresses do not change with later delegations.
  const auto& prefixes = find_by(lab.manifest.nodes, &LabNode::name, member.name)->prefixes;
  for (const Prefix& prefix : prefixes) {
    if (!addresses.empty() && addresses.back().family == prefix.address.family) continue;
    const std::vector<Prefix> owned = find_owned_addresses(lab, member, prefix).to_prefixes();
    if (owned.empty()) continue;
    const Address second_address{prefix.address.family, owned.front().address.value | 1};
    addresses.push_back(std::min(second_address, owned.front().get_last_address()));
  }
  return addresses;
}

void create_namespace(const Lab& lab, const LabNode& member) {
  const std::string name = get_namespace_name(member);
  if (exists(get_namespace_file(name))) return;
  run_ip({"netns", "add", name});
  try {
    configure_namespace(name, select_host_addresses(lab, member));
  } catch (const std::runtime_error&) {
    delete_namespace(member);
    throw;
  }
}

void delete_namespace(const LabNode& member) {
  const std::string name = get_namespace_name(member);
  if (exists(get_namespace_file(name))) run_ip({"netns", "delete", name});
}

}  // namespace zanmere
