#include "lab/peering.h"

#include "base/error.h"
#include "config/public_files.h"
#include "peering/offer_checker.h"
#include "router/peering_service.h"

namespace zanmere {
namespace {

const LabNode& get_member(const Lab& lab, const std::string& name) {
  const LabNode& node = lab.get_local_node(name);
  if (node.kind != NodeKind::kMember) throw InputError("node {} is no member", name);
  return node;
}

/// Returns the configuration of `member` without its entry for `peer`.
RouterConfig read_config_without_peer(const Lab& lab, const std::string& member,
                                      const std::string& peer) {
  if (member == peer) throw InputError("member {} cannot be its own peer", member);
  RouterConfig config = read_router_config(lab.get_config_file(get_member(lab, member)));
  std::erase_if(config.peers, [&](const PeerEntry& entry) { return entry.name == peer; });
  return config;
}

/// Writes the public files of the routers of `member`, and returns the entry that names them.
PeerEntry export_member(const Lab& lab, const Registries& registries, const std::string& member) {
  const LabNode& node = get_member(lab, member);
  const AllianceState state = registries.read_state(node.alliance);
  const Participant* participant = state.find_participant(member);
  if (participant == nullptr)
    throw InputError("alliance {} has no member {}", node.alliance, member);
  const std::vector<Prefix> prefixes =
      (get_offerable_addresses(*participant) - state.stages.untagged).to_prefixes();
  if (prefixes.empty()) throw InputError("member {} has no address that it can offer", member);
  PeerEntry entry{member, prefixes.front().address};
  const Path directory = lab.directory / "router_files" / member;
  create_directories(directory);
  for (const Router& router : participant->routers) {
    write_router_file(
        entry.router_files.emplace_back(directory / (router.descriptor.name + ".toml")),
        router.descriptor);
  }
  return entry;
}

}  // namespace

void add_peering(const Lab& lab, const Registries& registries, const std::string& first,
                 const std::string& second) {
  std::map<Path, RouterConfig> configs;
  for (const auto& [member, peer] : {std::pair(first, second), {second, first}}) {
    const Path file = lab.get_config_file(get_member(lab, member));
    RouterConfig& config = configs[file] = read_config_without_peer(lab, member, peer);
    config.peers.push_back(export_member(lab, registries, peer));
    std::ignore = read_peer_configs(config, file);
  }
  for (const auto& [file, config] : configs) write_router_config(file, config);
}

void remove_peering(const Lab& lab, const std::string& first, const std::string& second) {
  const RouterConfig first_config = read_config_without_peer(lab, first, second);
  const RouterConfig second_config = read_config_without_peer(lab, second, first);
  write_router_config(lab.get_config_file(get_member(lab, first)), first_config);
  write_router_config(lab.get_config_file(get_member(lab, second)), second_config);
}

}  // namespace zanmere
