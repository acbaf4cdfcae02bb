#include "lab/creation.h"

#include "alliance/codec.h"
#include "config/identity.h"
#include "lab/provisioning.h"
#include "lab/resources.h"

namespace zanmere {
namespace {

/// Manifests store the result, so it must not cover settings that were appended later.
Digest compute_specification_digest(const LabSpecification& specification) {
  const LabSettings& settings = specification.settings;
  const struct {
    std::uint64_t border_count, worker_count, skew_ms, random_seed, first_port;
    bool use_tun;
  } covered{settings.border_count, settings.worker_count, settings.skew_ms,
            settings.random_seed,  settings.first_port,   settings.use_tun};
  return compute_digest(
      encode_value(/*format_version=*/1, std::pair(specification.topology, covered)));
}

/// The result has no endpoints yet.
Manifest plan_manifest(const LabSpecification& specification,
                       const BorderHosts& border_hosts = {}) {
  Manifest manifest{.settings = specification.settings,
                    .specification_digest = compute_specification_digest(specification)};
  for (const auto& [alliance, prefixes] : specification.topology.alliances) {
    manifest.alliances.push_back(alliance);
  }
  manifest.nodes = plan_nodes(specification.topology, manifest, border_hosts);
  return manifest;
}

/// Other files may share the directory, but none is overwritten.
void require_no_lab_files(const Lab& lab) {
  for (const Path& path :
       {lab.get_manifest_file(), lab.get_administrator_directory(), lab.get_recovery_directory(),
        lab.get_alliance_file(kRootAlliance).parent_path(), lab.get_node_directory({})}) {
    if (exists(path)) throw InputError("cannot create a lab, because {} exists", path.string());
  }
}

/// The manifest comes last, so that a directory with a manifest is complete.
void install_lab(const Lab& staging, const Lab& lab) {
  install_nodes(staging, lab, lab.list_local_nodes());
  for (const std::string& alliance : lab.manifest.alliances) {
    install_alliance_file(staging, lab, alliance);
  }
  copy(staging.get_administrator_directory(), lab.get_administrator_directory());
  copy(staging.get_recovery_directory(), lab.get_recovery_directory());
  sync_file_system(lab.directory);
  write_manifest(lab);
}

/// Writes `labs`, which differ only in their directory and local host.
void write_labs(const Path& directory, const Topology& topology, std::span<const Lab> labs) {
  for (const Lab& lab : labs) require_no_lab_files(lab);
  const Manifest& manifest = labs.front().manifest;
  const Lab staging = locate_staging(directory, manifest.settings);
  remove_all(staging.directory);
  try {
    for (const Path& path :
         {staging.get_administrator_directory(), staging.get_recovery_directory()})
      std::ignore = create_identity(path, Durability::kBuffered);
    provision_alliances(staging, topology, manifest.nodes, staging);
  } catch (const std::exception&) {
    remove_all(staging.directory);
    throw;
  }
  for (const Lab& lab : labs) install_lab(staging, lab);
  remove_all(staging.directory);
}

}  // namespace

Lab create_lab(const Path& directory, const LabSpecification& specification) {
  Lab lab{weakly_canonical(absolute(directory)), plan_manifest(specification)};
  if (!exists(lab.get_manifest_file())) {
    check_resources(lab, lab.manifest.nodes);
    lab.manifest.local_host = generate_loopback_address();
    assign_hosts(lab.manifest.nodes, {lab.manifest.local_host});
    assign_ports(lab.manifest.nodes, lab.manifest);
    create_directories(lab.directory);
    const FileDescriptor lock = lock_directory(lab.directory);
    write_labs(lab.directory, specification.topology, {&lab, 1});
    return lab;
  }
  Lab existing = read_lab(directory);
  if (existing.manifest.specification_digest != lab.manifest.specification_digest ||
      existing.manifest.settings != specification.settings) {
    throw InputError("{} holds a different lab; `lab up` without options resumes it",
                     directory.string());
  }
  return existing;
}

void create_distributed_lab(const Path& directory, const LabSpecification& specification,
                            const LabHosts& hosts) {
  Manifest manifest = plan_manifest(specification, hosts.border_hosts);
  assign_hosts(manifest.nodes, hosts.shared_hosts, hosts.border_hosts);
  assign_ports(manifest.nodes, manifest);
  std::vector<Address> addresses = hosts.shared_hosts;
  for (const auto& [alliance, host] : hosts.border_hosts) addresses.push_back(host);
  std::vector<Lab> labs;
  for (const Address& host : addresses) {
    manifest.local_host = host;
    labs.push_back({absolute(directory) / to_string(host), manifest});
  }
  create_directories(directory);
  const FileDescriptor lock = lock_directory(directory);
  write_labs(absolute(directory), specification.topology, labs);
}

}  // namespace zanmere
