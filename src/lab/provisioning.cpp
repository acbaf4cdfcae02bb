#include "lab/provisioning.h"

#include "config/public_files.h"
#include "lab/dpdk_links.h"
#include "lab/member_namespace.h"
#include "lab/parallel.h"
#include "ledger/core/ledger_encoder.h"
#include "registry/recovery/enrolment.h"
#include "registry/replica/replica_config.h"
#include "router/router_config.h"

namespace zanmere {
namespace {

struct NewAlliance {
  std::size_t replica_count = 0;
  AllianceDescriptor descriptor;
  std::vector<RouterDescriptor> borders;
  std::vector<Change> changes;
  Ledger ledger;
};

using NewAlliances = std::map<std::string, NewAlliance>;

void write_config(const Lab& lab, const LabNode& node, Durability durability,
                  std::span<const LabNode> group) {
  const NodeConfig common{.identity_directory = lab.get_identity_directory(node),
                          .data_directory = lab.get_data_directory(node),
                          .alliance_file = lab.get_alliance_file(node.alliance),
                          .metrics = node.get_endpoint(NodePort::kMetrics),
                          .clock_offset = std::chrono::milliseconds(node.clock_offset_ms)};
  if (node.kind == NodeKind::kReplica) {
    write_replica_config(lab.get_config_file(node), {common, node.get_endpoint(NodePort::kControl)},
                         durability);
    return;
  }
  RouterConfig config{.node = common,
                      .data_plane = {.outside = node.get_endpoint(NodePort::kOutside),
                                     .worker_count = lab.manifest.settings.worker_count}};
  if (node.kind == NodeKind::kBorder) {
    config.border = {
        .parent_alliance_file = lab.get_alliance_file(get_parent_alliance(node.alliance)),
        .control = node.get_endpoint(NodePort::kControl)};
  } else {
    config.data_plane.member = MemberEndpoints{.inside = node.get_endpoint(NodePort::kInside),
                                               .deliver = node.get_endpoint(NodePort::kDeliver),
                                               .upstream = node.get_endpoint(NodePort::kUpstream)};
  }
  if (has_namespace(lab, node)) {
    config.data_plane.member->deliver = TunDevice{kLabDeviceName, get_namespace_name(node)};
  }
  if (lab.manifest.settings.use_dpdk) config.data_plane.dpdk = plan_dpdk_links(node, group);
  write_router_config(lab.get_config_file(node), config, durability);
}

/// Returns the alliances with their replicas, borders and members.
NewAlliances provision_nodes(const Lab& staging, std::span<const LabNode> nodes) {
  NewAlliances alliances;
  // More threads would only contend for the locks of OpenSSL's key encoder.
  for (const LabNode& node : nodes) {
    const RouterDescriptor descriptor =
        describe_node(node, provision_node(staging, node, Durability::kBuffered, nodes));
    NewAlliance& alliance = alliances[node.alliance];
    switch (node.kind) {
      case NodeKind::kReplica:
        alliance.descriptor.replicas.at(alliance.replica_count++) = {descriptor.signing_key,
                                                                     *descriptor.control};
        break;
      case NodeKind::kBorder:
        alliance.borders.push_back(descriptor);
        alliance.changes.emplace_back(AddRouter{std::string(kEdgeName), descriptor});
        break;
      case NodeKind::kMember:
        alliance.changes.emplace_back(AddParticipant{node.name, node.prefixes, {descriptor}});
        break;
    }
  }
  return alliances;
}

/// Returns the changes that register the administrator and the recovery key of `lab`.
std::vector<Change> make_key_changes(const Lab& lab) {
  const auto read_key = [](const Path& path) { return read_identity(path).signing_key.public_key; };
  std::vector<Change> changes{
      AddAdministrator{{"lab", read_key(lab.get_administrator_directory())}}};
  if (exists(lab.get_recovery_directory()))
    changes.emplace_back(SetRecoveryKey{read_key(lab.get_recovery_directory())});
  return changes;
}

NewAlliance* find_parent(NewAlliances& alliances, const std::string& path) {
  return path == alliances.begin()->first ? nullptr : &alliances.at(get_parent_alliance(path));
}

}  // namespace

Lab locate_staging(const Path& directory, const LabSettings& settings, std::string_view name) {
  return {directory / fmt::format("{}.zanmere-staging", name), {.settings = settings}};
}

Identity provision_node(const Lab& staging, const LabNode& node, Durability durability,
                        std::span<const LabNode> group) {
  Identity identity = create_identity(staging.get_identity_directory(node), durability);
  write_config(staging, node, durability, group);
  return identity;
}

RouterDescriptor describe_node(const LabNode& node, const Identity& identity) {
  RouterDescriptor descriptor{.name = node.name,
                              .signing_key = identity.signing_key.public_key,
                              .exchange_key = identity.exchange_keys.back().public_key,
                              .outside = node.get_endpoint(NodePort::kOutside)};
  if (node.kind != NodeKind::kMember) descriptor.control = node.get_endpoint(NodePort::kControl);
  return descriptor;
}

void provision_alliances(const Lab& staging, const Topology& topology,
                         std::span<const LabNode> nodes, const Lab& key_source) {
  const std::vector<Change> key_changes = make_key_changes(key_source);
  NewAlliances alliances = provision_nodes(staging, nodes);
  for (auto& [path, alliance] : alliances) {
    alliance.descriptor = create_descriptor(path, alliance.descriptor.replicas);
    std::ranges::copy(key_changes, std::back_inserter(alliance.changes));
    if (NewAlliance* parent = find_parent(alliances, path)) {
      parent->changes.emplace_back(make_child_admission(get_participant_name(path),
                                                        alliance.descriptor, alliance.borders,
                                                        topology.alliances.at(path)));
    }
  }
  for (auto& [path, alliance] : alliances) {
    const NewAlliance* parent = find_parent(alliances, path);
    alliance.ledger = create_first_ledger(alliance.descriptor, std::move(alliance.changes),
                                          parent != nullptr ? &parent->ledger.state : nullptr);
    create_directories(staging.get_alliance_file(path).parent_path());
    write_alliance_file(staging.get_alliance_file(path), describe_first_ledger(alliance.ledger),
                        Durability::kBuffered);
  }
  run_in_parallel(nodes.size(), [&](std::size_t index) {
    const LabNode& node = nodes[index];
    if (node.kind != NodeKind::kReplica) return;
    initialize_replica_store(staging.get_data_directory(node), alliances.at(node.alliance).ledger);
  });
}

void install_nodes(const Lab& staging, const Lab& lab, std::span<const LabNode> nodes) {
  for (const LabNode& node : nodes) {
    const Path target = lab.get_node_directory(node);
    create_directories(target.parent_path());
    remove_all(target);
    rename(staging.get_node_directory(node), target);
  }
}

void install_alliance_file(const Lab& staging, const Lab& lab, std::string_view alliance) {
  const Path target = lab.get_alliance_file(alliance);
  create_directories(target.parent_path());
  write_file(target, read_file(staging.get_alliance_file(alliance)), Durability::kBuffered);
}

}  // namespace zanmere
