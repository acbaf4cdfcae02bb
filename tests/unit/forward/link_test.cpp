#include "rules/link.h"

#include <gtest/gtest.h>

#include <random>

#include "base/search.h"
#include "ledger/core/seed_lifecycle.h"

namespace zanmere {
namespace {

using RouterPair = std::array<Router, 2>;

/// Two routers whose seeds follow the registry's rules.
class LinkTest : public testing::Test {
 protected:
  LinkTest() {
    for (std::uint32_t id = 1; Router & router : routers) {
      router = {RouterId{id++}, {.exchange_key = key.public_key}};
      add_seed(router, revision, {});
    }
  }

  void settle_revision(Revision settled_revision) {
    ++revision;
    for (Router& router : routers) activate_settled_seed(router, settled_revision, revision);
  }

  void make_random_revision(std::mt19937& random) {
    const unsigned action = random() % 3;
    if (action == 0) return settle_revision(revision - std::min<Revision>(revision, random() % 4));
    ++revision;
    for (Router& router : routers) {
      if (random() % 4 == 0) continue;
      if (action == 1) {
        add_seed(router, revision, {});
      } else {
        std::erase_if(router.seeds,
                      [](const Seed& seed) { return seed.phase == SeedPhase::kRetiring; });
      }
    }
  }

  [[nodiscard]] Link derive_link(const Link* previous = nullptr) const {
    const Participant participant;
    return make_link({}, routers[0], {&key, 1}, {&participant, &routers[1]}, Epoch{7}, previous);
  }

  const ExchangeKey key = make_exchange_key({1});
  RouterPair routers;
  Revision revision = 1;
};

TEST_F(LinkTest, JointSeedChangeDerivesOneNewPairSeed) {
  settle_revision(revision);
  ++revision;
  for (Router& router : routers) add_seed(router, revision, {});
  EXPECT_EQ(derive_link().seeds.size(), 2);
  EXPECT_EQ(derive_link().sending_seed_index, 0);
  settle_revision(revision);
  EXPECT_EQ(derive_link().seeds.size(), 2);
  EXPECT_EQ(derive_link().sending_seed_index, 1);
}

TEST_F(LinkTest, AcceptsKnownSeedsInEveryCombinationThatAnyRevisionSendsWith) {
  std::mt19937 random(1);
  std::vector<std::pair<RouterPair, Link>> history{{routers, derive_link()}};
  while (history.size() < 1000) {
    make_random_revision(random);
    history.emplace_back(routers, derive_link(&history.back().second));
  }
  for (const auto& sender : history) {
    const PairSeed& sent =
        sender.second.seeds.at(sender.second.sending_seed_index.value_or(SIZE_MAX));
    for (const auto& [known, link] : history) {
      const bool are_seeds_known = find_by(known[0].seeds, &Seed::salt, sent.own.salt) != nullptr &&
                                   find_by(known[1].seeds, &Seed::salt, sent.peer.salt) != nullptr;
      ASSERT_EQ(find_by(link.seeds, &PairSeed::secret, sent.secret) != nullptr, are_seeds_known);
    }
  }
}

TEST_F(LinkTest, HasTheKeysOfItsEpochsAfterAnyStep) {
  Link link = derive_link();
  for (const std::uint64_t first_epoch : {7, 8, 11, 15, 40, 39}) {
    advance_link(link, Epoch{first_epoch});
    const PairSeed& seed = link.seeds.front();
    for (std::uint64_t epoch = first_epoch; const PairSeed::EpochKeys& keys : seed.epoch_keys) {
      EXPECT_EQ(keys.sending_key, derive_epoch_key(seed.secret, 1, Epoch{epoch}));
      EXPECT_EQ(keys.receiving_key, derive_epoch_key(seed.secret, 2, Epoch{epoch++}));
    }
  }
}

}  // namespace
}  // namespace zanmere
