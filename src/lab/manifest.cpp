#include "lab/manifest.h"

#include <algorithm>
#include <array>

#include "alliance/codec.h"
#include "base/search.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kManifestFormat = 1;

}  // namespace

std::string_view to_string(NodeKind kind) {
  constexpr std::array kNames{"replica", "border", "member"};
  return kNames.at(static_cast<std::size_t>(kind));
}

Endpoint LabNode::get_endpoint(NodePort port) const {
  Endpoint endpoint = first_endpoint;
  endpoint.port += static_cast<std::uint16_t>(port);
  return endpoint;
}

Path Lab::get_alliance_file(std::string_view alliance) const {
  // No name starts with an underscore, so the file cannot collide with a child's directory.
  return directory / "alliances" / alliance.substr(1) / "_alliance.toml";
}

Path Lab::get_node_directory(const LabNode& node) const { return directory / "nodes" / node.name; }

Path Lab::get_config_file(const LabNode& node) const {
  return get_node_directory(node) / "config.toml";
}

Path Lab::get_identity_directory(const LabNode& node) const {
  return get_node_directory(node) / "identity";
}

Path Lab::get_data_directory(const LabNode& node) const {
  return get_node_directory(node) / "data";
}

Path Lab::get_log_file(const LabNode& node) const { return get_node_directory(node) / "node.log"; }

void Lab::require_alliance(std::string_view alliance) const {
  if (!exists(get_alliance_file(alliance))) {
    throw InputError("lab {} has no alliance {}", directory.string(), alliance);
  }
}

bool Lab::is_local(const LabNode& node) const {
  return node.first_endpoint.address == manifest.local_host;
}

std::vector<LabNode> Lab::list_local_nodes() const {
  std::vector<LabNode> nodes;
  std::ranges::copy_if(manifest.nodes, std::back_inserter(nodes),
                       [&](const LabNode& node) { return is_local(node); });
  return nodes;
}

const LabNode& Lab::get_local_node(std::string_view name) const {
  const LabNode* node = find_by(manifest.nodes, &LabNode::name, name);
  if (node == nullptr) {
    throw InputError("lab {} has no node {}", directory.string(), quote_text(name));
  }
  if (!is_local(*node)) {
    throw InputError("node {} runs on host {}", name, to_string(node->first_endpoint.address));
  }
  return *node;
}

Lab locate_lab(const Path& directory) {
  Lab lab{.directory = std::filesystem::weakly_canonical(std::filesystem::absolute(directory))};
  if (!std::filesystem::exists(lab.get_manifest_file())) {
    throw InputError("{} holds no lab; create one with `lab up` and --shape or --members",
                     directory.string());
  }
  return lab;
}

Lab read_lab(const Path& directory) {
  Lab lab = locate_lab(directory);
  const std::string contents = read_file(lab.get_manifest_file());
  try {
    lab.manifest = decode_value<Manifest>(kManifestFormat, as_bytes(contents));
  } catch (const InputError& error) {
    throw InputError("{}: {}", lab.get_manifest_file().string(), error.what());
  }
  return lab;
}

FileDescriptor lock_lab(Lab& lab) {
  FileDescriptor lock = lock_directory(lab.directory);
  lab = read_lab(lab.directory);
  return lock;
}

void write_manifest(const Lab& lab) {
  write_file(lab.get_manifest_file(), as_text(encode_value(kManifestFormat, lab.manifest)));
}

}  // namespace zanmere
