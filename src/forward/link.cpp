#include "forward/link.h"

#include "base/search.h"

namespace zanmere {
namespace {

bool have_equal_material(const Seed& left, const Seed& right) {
  return left.exchange_key == right.exchange_key && left.salt == right.salt;
}

std::optional<PairSeed> find_seed(const Link* link, const Seed& own, const Seed& peer) {
  if (link == nullptr) return std::nullopt;
  for (const PairSeed& seed : link->seeds) {
    if (have_equal_material(seed.own, own) && have_equal_material(seed.peer, peer)) {
      return PairSeed{own, peer, seed.secret, seed.probe_cookie};
    }
  }
  return std::nullopt;
}

std::optional<PairSeed> derive_seed(const AllianceId& alliance_id, const Link& link,
                                    std::span<const ExchangeKey> own_keys, const Seed& own,
                                    const Seed& peer) {
  const ExchangeKey* key = find_by(own_keys, &ExchangeKey::public_key, own.exchange_key);
  if (key == nullptr) return std::nullopt;
  const std::optional<Secret> shared_secret = compute_shared_secret(*key, peer.exchange_key);
  if (!shared_secret) return std::nullopt;
  const Secret secret = derive_pair_seed(*shared_secret, alliance_id,
                                         {static_cast<std::uint32_t>(link.own_id), own.salt},
                                         {static_cast<std::uint32_t>(link.peer_id), peer.salt});
  return PairSeed{own, peer, secret, derive_probe_cookie(secret)};
}

}  // namespace

Link make_link(const AllianceId& alliance_id, const Router& own,
               std::span<const ExchangeKey> own_keys, const RouterLocation& peer,
               const Link* previous) {
  Link link{.own_id = own.id,
            .peer_id = peer.router->id,
            .is_peer_edge = peer.participant->kind == ParticipantKind::kEdge,
            .endpoint = peer.router->descriptor.outside};
  for (const Seed& own_seed : own.seeds) {
    for (const Seed& peer_seed : peer.router->seeds) {
      std::optional<PairSeed> seed = find_seed(previous, own_seed, peer_seed);
      if (!seed) seed = derive_seed(alliance_id, link, own_keys, own_seed, peer_seed);
      if (!seed) continue;
      if (&own_seed == &own.get_sending_seed() && &peer_seed == &peer.router->get_sending_seed()) {
        link.sending_seed_index = link.seeds.size();
      }
      link.seeds.push_back(*seed);
    }
  }
  return link;
}

}  // namespace zanmere
