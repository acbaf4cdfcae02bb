#pragma once

#include <cstring>
#include <vector>

#include "rules/link.h"
#include "tag/header.h"

namespace zanmere {

[[nodiscard]] inline std::uint8_t combine_selectors(const Seed& sender,
                                                    const Seed& receiver) noexcept {
  return sender.selector * kSeedSelectorCount + receiver.selector;
}

/// Returns a header without its nonce and tag. Requires that `link` has a sending seed.
[[nodiscard]] inline TagHeader make_tag_header(const Link& link, DatagramType type,
                                               std::uint8_t queue_index, WallTime now) noexcept {
  const PairSeed& seed = link.seeds[*link.sending_seed_index];
  return {.type = type,
          .queue_index = queue_index,
          .seed_selectors = combine_selectors(seed.own, seed.peer),
          .is_for_edge = link.is_peer_edge,
          .sender_id = static_cast<std::uint32_t>(link.own_id),
          .timestamp_ns = now.time_since_epoch().count()};
}

/// One thread's expanded forms of a link's epoch keys. An expanded key is 44 times as large, so it
/// exists only for a peer that is in use. Expanding one is arithmetic only.
class KeyCache {
 public:
  /// Both methods return null if `link` has no such key. A result stays valid while the link is the
  /// same and the times lie within two consecutive epochs.
  [[nodiscard]] const MacKey* find_sending_key(const Link& link, WallTime now) {
    if (!link.sending_seed_index) return nullptr;
    const PairSeed::EpochKeys* keys = find_epoch_keys(link, *link.sending_seed_index, now);
    return keys == nullptr ? nullptr : &expand_key(link, 0, keys->sending_key);
  }

  [[nodiscard]] const MacKey* find_receiving_key(const Link& link, const TagHeader& header) {
    const WallTime timestamp = header.get_timestamp();
    for (std::size_t index = 0; index < link.seeds.size(); ++index) {
      const PairSeed& seed = link.seeds[index];
      if (combine_selectors(seed.peer, seed.own) != header.seed_selectors) continue;
      const PairSeed::EpochKeys* keys = find_epoch_keys(link, index, timestamp);
      const std::size_t parity = static_cast<std::size_t>(compute_epoch(timestamp)) % 2;
      return keys == nullptr ? nullptr
                             : &expand_key(link, 1 + 2 * index + parity, keys->receiving_key);
    }
    return nullptr;
  }

  /// Reads `link` only if it, or the epoch, differs from the previous call. `link_version` must be
  /// positive, and change whenever `link` does.
  [[nodiscard]] const MacKey* find_receiving_key(const Link& link, std::uint64_t link_version,
                                                 const TagHeader& header) {
    const Lookup lookup{link_version, compute_epoch(header.get_timestamp()), header.seed_selectors};
    if (lookup != receiving_lookup_) [[unlikely]] {
      receiving_lookup_ = lookup;
      receiving_key_ = find_receiving_key(link, header);
    }
    return receiving_key_;
  }

 private:
  struct Lookup {
    std::uint64_t link_version = 0;
    Epoch epoch{};
    std::uint8_t seed_selectors = 0;

    bool operator==(const Lookup&) const = default;
  };

  [[nodiscard]] static const PairSeed::EpochKeys* find_epoch_keys(const Link& link,
                                                                  std::size_t seed_index,
                                                                  WallTime time) noexcept {
    const std::uint64_t index = static_cast<std::uint64_t>(compute_epoch(time)) -
                                static_cast<std::uint64_t>(link.first_epoch);
    return index < kLinkEpochCount ? &link.seeds[seed_index].epoch_keys[index] : nullptr;
  }

  const MacKey& expand_key(const Link& link, std::size_t slot, const EpochKey& epoch_key) {
    if (keys_.size() <= 2 * link.seeds.size()) [[unlikely]]
      keys_.resize(1 + 2 * link.seeds.size());
    MacKey& key = keys_[slot];
    if (std::memcmp(&key.round_keys.front(), &epoch_key, sizeof epoch_key) != 0) [[unlikely]] {
      key = prepare_mac_key(epoch_key);
    }
    return key;
  }

  Lookup receiving_lookup_;
  const MacKey* receiving_key_ = nullptr;
  /// The sending key, and then the receiving keys of an even and an odd epoch for each seed.
  std::vector<MacKey> keys_;
};

}  // namespace zanmere
