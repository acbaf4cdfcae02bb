#include "peering/peer_config.h"

#include <map>
#include <set>

#include "base/error.h"
#include "rules/direct_peers.h"

namespace zanmere {

void validate_peers(std::span<const PeerConfig> peers) {
  if (peers.size() > kMaxDirectPeerCount)
    throw InputError("{} peers exceed the limit of {}", peers.size(), kMaxDirectPeerCount);
  std::set<std::string_view> names;
  std::map<RouterId, const RouterDescriptor*> routers;
  for (const PeerConfig& peer : peers) {
    if (!names.insert(peer.name).second) throw InputError("peer {} is listed twice", peer.name);
    if (peer.routers.empty() || peer.routers.size() > kMaxRoutersPerMember) {
      throw InputError("peer {} has {} routers, but needs 1 to {}", peer.name, peer.routers.size(),
                       kMaxRoutersPerMember);
    }
    for (const RouterDescriptor& router : peer.routers) {
      const auto [entry, is_new] =
          routers.emplace(derive_direct_router_id(router.signing_key), &router);
      if (is_new) continue;
      if (entry->second->signing_key == router.signing_key)
        throw InputError("router {} of peer {} is listed twice", router.name, peer.name);
      throw InputError(
          "the signing keys of the routers {} and {} begin alike, so only one can be a peer",
          entry->second->name, router.name);
    }
  }
  if (routers.size() > kMaxDirectRouterCount) {
    throw InputError("the {} routers of the peers exceed the limit of {}", routers.size(),
                     kMaxDirectRouterCount);
  }
}

}  // namespace zanmere
