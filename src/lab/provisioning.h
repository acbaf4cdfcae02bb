#pragma once

#include <map>
#include <span>
#include <string>

#include "alliance/state.h"
#include "config/identity.h"
#include "lab/manifest.h"
#include "lab/topology.h"

// Writes the files of new nodes into a staging directory with a lab's layout. Functions without a
// `Durability` parameter leave fsync to the caller.

namespace zanmere {

/// Returns the staging directory in `directory` for the participant `name`, or for a whole lab.
[[nodiscard]] Lab locate_staging(const Path& directory, const LabSettings& settings,
                                 std::string_view name = {});

/// Writes the identity and the configuration of `node`, which is created together with `group`.
Identity provision_node(const Lab& staging, const LabNode& node, Durability durability,
                        std::span<const LabNode> group = {});

/// Returns the public keys and endpoints of `node`.
[[nodiscard]] RouterDescriptor describe_node(const LabNode& node, const Identity& identity);

/// Provisions `nodes`, which are those of `topology`, and writes the public file and first ledger
/// of each alliance. The uppermost alliance starts without a parent.
void provision_alliances(const Lab& staging, const Topology& topology,
                         std::span<const LabNode> nodes, const Lab& key_source);

/// Moves `nodes` from `staging` to `lab`, in place of any with the same names.
void install_nodes(const Lab& staging, const Lab& lab, std::span<const LabNode> nodes);

/// Copies the public file of `alliance` from `staging` to `lab`.
void install_alliance_file(const Lab& staging, const Lab& lab, std::string_view alliance);

}  // namespace zanmere
