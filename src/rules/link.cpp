#include "rules/link.h"

#include <utility>

#include "base/search.h"

namespace zanmere {
namespace {

bool have_equal_material(const Seed& left, const Seed& right) {
  return left.exchange_key == right.exchange_key && left.salt == right.salt;
}

/// Keeps the keys that `seed` has, if they start at `previous_epoch`.
void update_epoch_keys(const Link& link, PairSeed& seed,
                       std::optional<Epoch> previous_epoch = std::nullopt) {
  const std::uint64_t shift = previous_epoch ? static_cast<std::uint64_t>(link.first_epoch) -
                                                   static_cast<std::uint64_t>(*previous_epoch)
                                             : kLinkEpochCount;
  if (shift == 0) return;
  const std::size_t new_count = std::min<std::uint64_t>(shift, kLinkEpochCount);
  const std::size_t kept_count = kLinkEpochCount - new_count;
  std::ranges::copy(std::span(seed.epoch_keys).last(kept_count), seed.epoch_keys.begin());
  const Epoch first_new_epoch{static_cast<std::uint64_t>(link.first_epoch) + kept_count};
  for (const auto& [sender, field] :
       {std::pair(link.own_id, &PairSeed::EpochKeys::sending_key),
        std::pair(link.peer_id, &PairSeed::EpochKeys::receiving_key)}) {
    std::array<EpochKey, kLinkEpochCount> keys;
    derive_epoch_keys(seed.secret, static_cast<std::uint32_t>(sender), first_new_epoch,
                      std::span(keys).first(new_count));
    for (std::size_t index = 0; index < new_count; ++index)
      seed.epoch_keys[kept_count + index].*field = keys[index];
  }
}

std::optional<PairSeed> reuse_seed(const Link& link, const Link& previous, const Seed& own,
                                   const Seed& peer) {
  for (const PairSeed& known : previous.seeds) {
    if (!have_equal_material(known.own, own) || !have_equal_material(known.peer, peer)) continue;
    PairSeed seed = known;
    seed.own = own;
    seed.peer = peer;
    update_epoch_keys(link, seed, previous.first_epoch);
    return seed;
  }
  return std::nullopt;
}

std::optional<Secret> find_shared_secret(const Link& link, const Link& previous,
                                         std::span<const ExchangeKey> own_keys, const Seed& own,
                                         const Seed& peer) {
  for (const Link* known : {&link, &previous}) {
    for (const PairSeed& seed : known->seeds) {
      if (seed.own.exchange_key == own.exchange_key &&
          seed.peer.exchange_key == peer.exchange_key) {
        return seed.shared_secret;
      }
    }
  }
  const ExchangeKey* key = find_by(own_keys, &ExchangeKey::public_key, own.exchange_key);
  return key == nullptr ? std::nullopt : compute_shared_secret(*key, peer.exchange_key);
}

/// Returns whether both routers replace their one old seed in the same revision, as after
/// `seed rotate --all`. No revision then pairs the old seed of one with the new seed of the other.
bool change_seeds_together(const Router& own, const Router& peer) {
  return own.seeds.size() == 2 && peer.seeds.size() == 2 &&
         own.seeds.back().phase == peer.seeds.back().phase &&
         own.seeds.back().revision == peer.seeds.back().revision;
}

}  // namespace

Link make_link(const AllianceId& alliance_id, const Router& own,
               std::span<const ExchangeKey> own_keys, const RouterLocation& peer, Epoch first_epoch,
               const Link* previous) {
  Link link{.own_id = own.id,
            .peer_id = peer.router->id,
            .is_peer_edge = peer.participant->kind == ParticipantKind::kEdge,
            .first_epoch = first_epoch,
            .endpoint = peer.router->descriptor.outside};
  const bool is_joint_change = change_seeds_together(own, *peer.router);
  link.seeds.reserve(own.seeds.size() * (is_joint_change ? 1 : peer.router->seeds.size()));
  const Link no_link;
  const Link& old = previous != nullptr && previous->own_id == own.id ? *previous : no_link;
  for (const Seed& own_seed : own.seeds) {
    for (const Seed& peer_seed : peer.router->seeds) {
      if (is_joint_change && &own_seed - own.seeds.data() != &peer_seed - peer.router->seeds.data())
        continue;
      std::optional<PairSeed> seed = reuse_seed(link, old, own_seed, peer_seed);
      if (!seed) {
        const auto shared_secret = find_shared_secret(link, old, own_keys, own_seed, peer_seed);
        if (!shared_secret) continue;
        seed = PairSeed{.own = own_seed, .peer = peer_seed, .shared_secret = *shared_secret};
        seed->secret = derive_pair_seed(*shared_secret, alliance_id,
                                        {static_cast<std::uint32_t>(link.own_id), own_seed.salt},
                                        {static_cast<std::uint32_t>(link.peer_id), peer_seed.salt});
        update_epoch_keys(link, *seed);
      }
      if (&own_seed == &own.get_sending_seed() && &peer_seed == &peer.router->get_sending_seed()) {
        link.sending_seed_index = link.seeds.size();
      }
      link.seeds.push_back(*seed);
    }
  }
  return link;
}

void advance_link(Link& link, Epoch first_epoch) {
  const Epoch previous_epoch = std::exchange(link.first_epoch, first_epoch);
  if (previous_epoch == first_epoch) return;
  for (PairSeed& seed : link.seeds) update_epoch_keys(link, seed, previous_epoch);
}

}  // namespace zanmere
