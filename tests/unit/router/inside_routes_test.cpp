#include "router/inside_routes.h"

#include <gtest/gtest.h>

#include "net/covering_prefixes.h"

namespace zanmere {
namespace {

constexpr RouteCounts kRouted{.sample_count = 8, .inside_count = 8};
constexpr RouteCounts kOnlyConnected{.sample_count = 8, .inside_count = 1, .unrouted_count = 7};
constexpr RouteCounts kDiscarded{.sample_count = 8};

TEST(InsideRoutesTest, SamplesAreOwnAddresses) {
  const RangeSet addresses(std::vector{parse_prefix("10.0.0.0/24"), parse_prefix("10.9.9.9/32"),
                                       parse_prefix("2001:db8::/32")});
  const std::vector<Address> samples = select_sample_addresses(addresses);
  EXPECT_EQ(samples.size(), 16);
  for (const Address& sample : samples) EXPECT_TRUE(addresses.contains(sample));
  EXPECT_TRUE(select_sample_addresses({}).empty());
}

TEST(InsideRoutesTest, FewPrefixesCoverManyAddresses) {
  const std::vector prefixes{parse_prefix("10.0.0.0/24"), parse_prefix("10.0.3.0/24"),
                             parse_prefix("172.16.0.1/32"), parse_prefix("2001:db8::/32")};
  EXPECT_EQ(compute_covering_prefixes(RangeSet(prefixes), 4), prefixes);
  for (const std::size_t max_count : {2, 3}) {
    const std::vector result = compute_covering_prefixes(RangeSet(prefixes), max_count);
    EXPECT_EQ(result.size(), max_count);
    EXPECT_TRUE((RangeSet(prefixes) - RangeSet(result)).empty());
  }
}

TEST(InsideRoutesTest, OnlyTheLossOfAllRoutesEndsReadiness) {
  InsideRouteTracker tracker;
  EXPECT_EQ(tracker.evaluate_survey({kOnlyConnected, kOnlyConnected}),
            (InsideRoutes{{true, true}}));
  EXPECT_EQ(tracker.evaluate_survey({kRouted, kOnlyConnected}), (InsideRoutes{{false, true}}));
  EXPECT_TRUE(tracker.evaluate_survey({kOnlyConnected, kOnlyConnected}).are_all_lost);
  EXPECT_EQ(tracker.evaluate_survey({}), InsideRoutes());
}

TEST(InsideRoutesTest, DiscardRouteIsAFaultOnlyInPlaceOfEarlierRoutes) {
  InsideRouteTracker tracker;
  EXPECT_EQ(tracker.evaluate_survey({kDiscarded}), InsideRoutes());
  EXPECT_EQ(tracker.evaluate_survey({kRouted}), InsideRoutes());
  EXPECT_TRUE(tracker.evaluate_survey({kDiscarded}).are_all_lost);
}

TEST(InsideRoutesTest, MissingTimeExceededDoesNotEndReadiness) {
  InsideRouteTracker tracker;
  tracker.set_own_addresses(RangeSet(parse_prefix("10.0.0.0/16")));
  RouteCounts answered = kRouted;
  answered.expired_count = 8;
  EXPECT_EQ(tracker.evaluate_survey({answered, kRouted}), InsideRoutes());
  EXPECT_EQ(tracker.evaluate_survey({kRouted, kRouted}), (InsideRoutes{{true, false}}));
}

TEST(InsideRoutesTest, AnswersOfAnEarlierProcessCountOnlyForTheSameSamples) {
  const RangeSet addresses(parse_prefix("10.0.0.0/16"));
  const std::vector samples = select_sample_addresses(addresses);
  InsideRouteTracker tracker;
  tracker.set_answered_samples({samples.begin(), samples.end()});

  tracker.set_own_addresses(addresses);
  EXPECT_EQ(tracker.evaluate_survey({kRouted}), (InsideRoutes{{true, false}}));
  tracker.set_own_addresses(RangeSet(parse_prefix("10.1.0.0/16")));
  EXPECT_EQ(tracker.evaluate_survey({kRouted}), InsideRoutes());
}

TEST(InsideRoutesTest, RouterIsReadyAgainOnceNoSiblingIs) {
  InsideRouteTracker tracker;
  EXPECT_EQ(tracker.evaluate_survey({kRouted}), InsideRoutes());
  EXPECT_TRUE(tracker.evaluate_survey({kOnlyConnected}).are_all_lost);
  EXPECT_TRUE(tracker.evaluate_survey({kOnlyConnected}, /*has_ready_sibling=*/false).are_all_lost);
  EXPECT_EQ(tracker.evaluate_survey({kOnlyConnected}, /*has_ready_sibling=*/true,
                                    BootTime(std::chrono::seconds(2))),
            (InsideRoutes{{true, false}}));
}

}  // namespace
}  // namespace zanmere
