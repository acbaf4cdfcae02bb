#include "router/destination_tracker.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

class DestinationTrackerTest : public testing::Test {
 protected:
  /// Samples `addresses`, and surveys the selection with `lost_prefix` as the only missing route.
  void run_survey(const std::vector<Address>& addresses, const char* lost_prefix) {
    for (const Address& address : addresses) tracker.get_sampler().add_address(address);
    now += std::chrono::seconds(1);
    DestinationRoutes routes;
    for (const Address& address : tracker.select_destinations(now))
      routes.emplace_back(address, !parse_prefix(lost_prefix).contains(address));
    tracker.record_routes(routes);
  }

  [[nodiscard]] std::string describe_unrouted_addresses() const {
    const auto& addresses = tracker.get_unrouted_addresses();
    return addresses ? describe_ranges(*addresses) : "";
  }

  DestinationTracker tracker;
  BootTime now;
};

TEST_F(DestinationTrackerTest, OnlySurveyedAddressesAreUnrouted) {
  run_survey({parse_address("10.0.0.1"), parse_address("10.0.0.70")}, "10.0.0.0/26");
  EXPECT_EQ(describe_unrouted_addresses(), "10.0.0.1/32");
}

TEST_F(DestinationTrackerTest, AddressIsRoutedUntilASurveyMissesItsRoute) {
  run_survey({parse_address("10.0.0.1"), parse_address("10.0.0.70")}, "10.0.0.0/26");
  ASSERT_NE(tracker.get_routed_addresses(), nullptr);
  EXPECT_EQ(describe_ranges(*tracker.get_routed_addresses()), "10.0.0.70/32");

  run_survey({parse_address("10.0.0.70")}, "10.0.0.0/24");
  EXPECT_EQ(tracker.get_routed_addresses(), nullptr);
}

TEST_F(DestinationTrackerTest, RestoredRouteIsFoundWithoutTraffic) {
  run_survey({parse_address("2001:db8::1")}, "2001:db8::/32");
  EXPECT_EQ(describe_unrouted_addresses(), "2001:db8::1/128");

  run_survey({}, "10.0.0.0/8");
  EXPECT_EQ(describe_unrouted_addresses(), "");
}

TEST_F(DestinationTrackerTest, ManyRoutedDestinationsDisplaceNoUnroutedOne) {
  run_survey({parse_address("10.0.0.1")}, "10.0.0.0/24");

  for (Uint128 index = 0; index < 3000; ++index)
    run_survey({{Family::kIpv4, 0x0b00'0000 + index}}, "10.0.0.0/24");

  EXPECT_EQ(describe_unrouted_addresses(), "10.0.0.1/32");
}

}  // namespace
}  // namespace zanmere
