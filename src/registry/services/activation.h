#pragma once

#include <map>

#include "alliance/release.h"
#include "ledger/core/ledger.h"

namespace zanmere {

/// The last versions that the nodes of the alliance and its children have reported, by signing key.
/// It is not replicated.
struct NodeVersions {
  std::map<PublicKey, Release> releases;
  /// The active version of the alliance of each child's replica.
  std::map<PublicKey, ProtocolVersion> child_versions;
};

/// Returns why the leader must refuse an `ActivateVersion` among `changes`, or an empty string.
/// Each attached child must have activated the version, because it stores this alliance's grants,
/// and its nodes can go back until then. `watchers` has the keys of the connected routers.
[[nodiscard]] std::string find_activation_error(const Ledger& ledger, const NodeVersions& versions,
                                                const std::map<PublicKey, Version>& watchers,
                                                const std::vector<Change>& changes);

}  // namespace zanmere
