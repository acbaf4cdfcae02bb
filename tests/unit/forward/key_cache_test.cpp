#include "rules/key_cache.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

/// Returns a link with two seeds, whose keys start with consecutive values from `first_value` on.
Link make_numbered_link(std::uint8_t first_value) {
  Link link{.seeds = std::vector<PairSeed>(2), .sending_seed_index = 0};
  link.seeds[1].own.selector = 1;
  for (PairSeed& seed : link.seeds) {
    for (PairSeed::EpochKeys& keys : seed.epoch_keys)
      keys.sending_key[0] = keys.receiving_key[0] = first_value++;
  }
  return link;
}

int get_first_value(const MacKey* key) { return key == nullptr ? 0 : key->round_keys[0][0]; }

TEST(KeyCacheTest, ReceivingKeyFollowsEpochSeedAndLink) {
  KeyCache cache;
  TagHeader header;
  const auto find_value = [&](const Link& link, std::uint64_t link_version) {
    return get_first_value(cache.find_receiving_key(link, link_version, header));
  };
  const Link link = make_numbered_link(10);
  EXPECT_EQ(find_value(link, 1), 10);
  header.timestamp_ns = Duration(kRotationPeriod).count();
  EXPECT_EQ(find_value(link, 1), 11);
  header.seed_selectors = 1;
  EXPECT_EQ(find_value(link, 1), 11 + kLinkEpochCount);
  EXPECT_EQ(find_value(Link(), 2), 0);
}

TEST(KeyCacheTest, SendingKeyFollowsEpochAndLink) {
  KeyCache cache;
  const WallTime next_epoch_start(kRotationPeriod);
  EXPECT_EQ(get_first_value(cache.find_sending_key(make_numbered_link(10), {})), 10);
  EXPECT_EQ(get_first_value(cache.find_sending_key(make_numbered_link(10), next_epoch_start)), 11);
  EXPECT_EQ(get_first_value(cache.find_sending_key(make_numbered_link(50), next_epoch_start)), 51);
}

}  // namespace
}  // namespace zanmere
