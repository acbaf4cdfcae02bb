// A packet arrives whenever one border still has a working link to its next participant.
#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

/// The parameters are the number of borders, and how many of them are cut off.
class BorderCutTest : public testing::TestWithParam<std::pair<std::size_t, std::size_t>> {
 protected:
  /// Cuts borders off from the member and, if `is_site_cut`, from the remaining borders.
  static void expect_delivery(bool is_site_cut) {
    const auto [border_count, cut_count] = GetParam();
    LinkedNetwork network(take_random_seed(),
                          {.router_counts = {1, 1, 1, 3, border_count, 1}, .max_worker_count = 2});
    const std::size_t first_index = network.scheduler.draw_number(border_count);
    const auto get_border = [&](std::size_t offset) -> PathRouter& {
      return network.get_router(4, (first_index + offset) % border_count);
    };
    network.send_load(1s, 1000);
    for (std::size_t offset = 0; offset < cut_count; ++offset) {
      network.set_link(get_border(offset), network.routers.back(), {.loss_percent = 100});
      for (std::size_t other = cut_count; is_site_cut && other < border_count; ++other)
        network.set_link(get_border(offset), get_border(other), {.loss_percent = 100});
    }
    network.send_load(5s, 3000);
    EXPECT_EQ(network.describe_losses(), "");
  }
};

TEST_P(BorderCutTest, CutBetweenTwoSitesLosesNothing) { expect_delivery(/*is_site_cut=*/true); }

TEST_P(BorderCutTest, RelayReachesTheConnectedBorders) { expect_delivery(/*is_site_cut=*/false); }

INSTANTIATE_TEST_SUITE_P(LinkCuts, BorderCutTest,
                         testing::Values(std::pair(3, 2), std::pair(4, 2), std::pair(4, 3),
                                         std::pair(6, 4), std::pair(6, 5), std::pair(16, 8),
                                         std::pair(16, 15), std::pair(64, 32)));

/// The parameter has one bit for each of three borders whose link to the member is cut.
class CutCombinationTest : public testing::TestWithParam<unsigned> {};

TEST_P(CutCombinationTest, EveryCombinationWithAPathLosesNothing) {
  const std::uint64_t random_seed = take_random_seed();
  for (unsigned other_cuts = 0; other_cuts < 64; ++other_cuts) {
    // By border. Sibling link `i` joins the borders `i` and `i + 1`.
    const std::bitset<3> member_cuts(GetParam());
    const std::bitset<3> sibling_cuts(other_cuts);
    const std::bitset<3> sender_cuts(other_cuts >> 3);
    std::bitset<3> reached_borders = ~sender_cuts;
    for (std::size_t step = 0; step < 6; ++step) {
      if (!sibling_cuts[step % 3] && (reached_borders[step % 3] || reached_borders[(step + 1) % 3]))
        reached_borders.set(step % 3).set((step + 1) % 3);
    }
    if ((reached_borders & ~member_cuts).none()) continue;

    // The second member keeps the borders ready.
    LinkedNetwork network(random_seed,
                          {.router_counts = {1, 1, 1, 1, 3, 1}, .other_member_count = 1});
    network.send_load(1s, 300);
    for (std::size_t index = 0; index < 3; ++index) {
      const auto set_cut = [&](const PathRouter& peer, bool is_cut) {
        network.set_link(network.get_router(4, index), peer, {.loss_percent = 100U * is_cut});
      };
      set_cut(network.routers.back(), member_cuts[index]);
      set_cut(network.get_router(4, (index + 1) % 3), sibling_cuts[index]);
      set_cut(network.get_router(3, 0), sender_cuts[index]);
    }
    network.send_load(2s, 1000);
    EXPECT_EQ(network.describe_losses(), "")
        << "sibling_cuts=" << sibling_cuts << " sender_cuts=" << sender_cuts;
  }
}

INSTANTIATE_TEST_SUITE_P(LinkCuts, CutCombinationTest, testing::Range(0U, 7U));

/// The parameters are the fault, and how many of three borders have it.
class DegradedLinkTest : public testing::TestWithParam<std::tuple<LinkProperties, std::size_t>> {};

TEST_P(DegradedLinkTest, SiblingsCarryTheFlows) {
  const auto [link, border_count] = GetParam();
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 1, 3, 1}});
  network.send_load(1s, 3000);
  for (std::size_t index = 0; index < border_count; ++index)
    network.set_link(network.get_router(4, index), network.routers.back(), link);
  network.send_load(15s, 3000);
  EXPECT_EQ(network.describe_losses(), "");
}

// With this seed, one border relays to the other while that is at its bound on the queue.
TEST(LinkCutTest, RelayedPacketsPassASiblingWithALongQueue) {
  LinkedNetwork network(106, {.router_counts = {1, 1, 1, 1, 3, 1}});
  network.send_load(1s, 3000);
  for (const std::size_t index : {0, 1}) {
    network.set_link(network.get_router(4, index), network.routers.back(),
                     {.capacity = 450, .max_queue_delay = 300ms});
  }
  network.send_load(5s, 3000);
  EXPECT_EQ(network.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(LinkCuts, DegradedLinkTest,
                         testing::Combine(testing::Values(LinkProperties{.loss_percent = 25},
                                                          LinkProperties{.loss_percent = 40},
                                                          LinkProperties{.capacity = 120},
                                                          LinkProperties{.capacity = 450},
                                                          LinkProperties{.capacity = 900},
                                                          LinkProperties{.capacity = 450,
                                                                         .max_queue_delay = 300ms}),
                                          testing::Values(1, 2)));

}  // namespace
}  // namespace zanmere::simulation
