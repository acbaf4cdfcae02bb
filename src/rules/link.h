#pragma once

#include <optional>
#include <span>
#include <vector>

#include "alliance/state.h"
#include "tag/pair_seed.h"

namespace zanmere {

/// A link has the keys of this many epochs, which outlast any lease that it is used under.
constexpr std::size_t kLinkEpochCount = 4;

/// Returns the first epoch that a link needs from `now` on.
[[nodiscard]] inline Epoch compute_first_epoch(WallTime now) noexcept {
  return compute_epoch(now - 3 * kTimestampTolerance);
}

struct PairSeed {
  struct EpochKeys {
    EpochKey sending_key{};
    EpochKey receiving_key{};
  };

  /// From `Link::first_epoch` on.
  std::array<EpochKeys, kLinkEpochCount> epoch_keys;
  Seed own;
  Seed peer;
  /// The result of the key exchange, which a change of salt leaves as it is.
  Secret shared_secret{};
  Secret secret{};
};

/// What a router needs to exchange tagged datagrams with one peer. The control thread derives it.
struct Link {
  RouterId own_id{};
  RouterId peer_id{};
  bool is_peer_edge = false;
  Epoch first_epoch{};
  /// Every combination of the two routers' seeds with which either may send. All are accepted.
  std::vector<PairSeed> seeds;
  /// Absent if the private key of the own sending seed is missing or the peer's key is invalid.
  std::optional<std::size_t> sending_seed_index;
  Endpoint endpoint;
};

/// Derives the keys of `own` and `peer`, except those that `previous` has, if it is not null.
[[nodiscard]] Link make_link(const AllianceId& alliance_id, const Router& own,
                             std::span<const ExchangeKey> own_keys, const RouterLocation& peer,
                             Epoch first_epoch, const Link* previous = nullptr);

/// Replaces the epoch keys of `link`, unless they start at `first_epoch` already.
void advance_link(Link& link, Epoch first_epoch);

}  // namespace zanmere
