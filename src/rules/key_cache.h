#pragma once

#include <vector>

#include "rules/link.h"
#include "tag/receiver_nonce.h"

namespace zanmere {

[[nodiscard]] inline std::uint8_t combine_selectors(const Seed& sender,
                                                    const Seed& receiver) noexcept {
  return sender.selector * kSeedSelectorCount + receiver.selector;
}

/// Returns a header without its stream, sequence number and tag, for the key that
/// `KeyCache::find_sending_key` returns for `peer_nonce`. Requires that `link` has a sending seed.
[[nodiscard]] inline TagHeader make_tag_header(const Link& link, DatagramType type,
                                               std::uint8_t queue_index, WallTime now,
                                               ReceiverNonce peer_nonce = kNoNonce) noexcept {
  const PairSeed& seed = link.seeds[*link.sending_seed_index];
  return {.type = type,
          .queue_index = queue_index,
          .seed_selectors = combine_selectors(seed.own, seed.peer),
          .flags = static_cast<std::uint8_t>(link.is_peer_edge * TagHeader::kForEdge |
                                             (peer_nonce != kNoNonce) * TagHeader::kHasDataKey),
          .sender_id = static_cast<std::uint32_t>(link.own_id),
          .timestamp_ns = now.time_since_epoch().count()};
}

/// One thread's expanded forms of a link's keys. An expanded key is 44 times as large, so it exists
/// only for a peer that is in use. Deriving and expanding one is arithmetic only.
///
/// Each method returns null if `link` has no such key. A result stays valid while the link and the
/// nonce are the same, and the times lie within two consecutive epochs.
class KeyCache {
 public:
  /// Returns the data key for `peer_nonce` or, without one, the epoch key.
  [[nodiscard]] const MacKey* find_sending_key(const Link& link, WallTime now,
                                               ReceiverNonce peer_nonce = kNoNonce) {
    if (!link.sending_seed_index) return nullptr;
    return find_key(link, *link.sending_seed_index, link.own_id, compute_epoch(now), peer_nonce, 0);
  }

  [[nodiscard]] const MacKey* find_receiving_key(const Link& link, const TagHeader& header,
                                                 ReceiverNonce own_nonce = kNoNonce) {
    const Epoch epoch = compute_epoch(header.get_timestamp());
    for (std::size_t index = 0; index < link.seeds.size(); ++index) {
      const PairSeed& seed = link.seeds[index];
      if (combine_selectors(seed.peer, seed.own) != header.seed_selectors) continue;
      return find_key(link, index, link.peer_id, epoch, select_nonce(header, own_nonce),
                      1 + 2 * index + static_cast<std::size_t>(epoch) % 2);
    }
    return nullptr;
  }

  /// Reads `link` only if the key differs from that of the previous call. `link_version` must be
  /// positive, and change whenever `link` does.
  [[nodiscard]] const MacKey* find_receiving_key(const Link& link, std::uint64_t link_version,
                                                 const TagHeader& header,
                                                 ReceiverNonce own_nonce = kNoNonce) {
    const Lookup lookup{link_version, compute_epoch(header.get_timestamp()),
                        select_nonce(header, own_nonce), header.seed_selectors};
    if (lookup != receiving_lookup_) [[unlikely]] {
      receiving_lookup_ = lookup;
      receiving_key_ = find_receiving_key(link, header, own_nonce);
    }
    return receiving_key_;
  }

 private:
  struct Lookup {
    std::uint64_t link_version = 0;
    Epoch epoch{};
    ReceiverNonce nonce = kNoNonce;
    std::uint8_t seed_selectors = 0;

    bool operator==(const Lookup&) const = default;
  };

  struct Slot {
    MacKey key;
    /// These two identify `key`, also if it is a data key.
    EpochKey epoch_key{};
    ReceiverNonce nonce = kNoNonce;
  };

  [[nodiscard]] static ReceiverNonce select_nonce(const TagHeader& header,
                                                  ReceiverNonce own_nonce) noexcept {
    return header.has_flag(TagHeader::kHasDataKey) ? own_nonce : kNoNonce;
  }

  const MacKey* find_key(const Link& link, std::size_t seed_index, RouterId sender, Epoch epoch,
                         ReceiverNonce nonce, std::size_t pair_index) {
    const std::uint64_t epoch_index =
        static_cast<std::uint64_t>(epoch) - static_cast<std::uint64_t>(link.first_epoch);
    if (epoch_index >= kLinkEpochCount) return nullptr;
    const PairSeed& seed = link.seeds[seed_index];
    const PairSeed::EpochKeys& keys = seed.epoch_keys[epoch_index];
    const EpochKey& epoch_key = pair_index == 0 ? keys.sending_key : keys.receiving_key;
    if (slot_pairs_.size() <= 2 * link.seeds.size()) [[unlikely]]
      slot_pairs_.resize(1 + 2 * link.seeds.size());
    Slot& slot = slot_pairs_[pair_index][nonce != kNoNonce];
    if (slot.epoch_key != epoch_key || slot.nonce != nonce) [[unlikely]] {
      const auto sender_id = static_cast<std::uint32_t>(sender);
      slot = {prepare_mac_key(nonce == kNoNonce
                                  ? epoch_key
                                  : derive_data_key(seed.secret, sender_id, epoch, nonce)),
              epoch_key, nonce};
    }
    return &slot.key;
  }

  Lookup receiving_lookup_;
  const MacKey* receiving_key_ = nullptr;
  /// The sending keys, and then the receiving keys of an even and an odd epoch for each seed. Each
  /// pair has an epoch key and a data key.
  std::vector<std::array<Slot, 2>> slot_pairs_;
};

}  // namespace zanmere
