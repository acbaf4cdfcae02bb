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
  /// Until this time, a replica that lacks `kProtocolVersion4` counts as running.
  BootTime earlier_replica_expiry = BootTime::min();
};

/// Returns why `change` must not enter the log of `state`, or an empty string. Release 0.2.0 skips
/// every activation, so its replicas would diverge after one that lets them stay in the alliance.
[[nodiscard]] std::string find_version_error(const AllianceState& state,
                                             const ActivateVersion& change);

/// Returns why the leader must refuse an `ActivateVersion` among `changes`, or an empty string.
/// Each attached child must have activated the version, because it stores this alliance's grants,
/// and its nodes can go back until then. `watchers` has the keys of the connected routers.
[[nodiscard]] std::string find_activation_error(const Ledger& ledger, const NodeVersions& versions,
                                                const std::map<PublicKey, Version>& watchers,
                                                const std::vector<Change>& changes);

}  // namespace zanmere
