// Which of many borders are witness servers.

#include <fmt/format.h>

#include "lease/witnesses.h"
#include "unit/ledger/witness_fixture.h"

namespace zanmere {
namespace {

using Names = std::initializer_list<const char*>;

constexpr const char* kCommonAddress = "192.0.2.1";

/// An alliance with the borders w0 to w15, whose control endpoints are in one /24.
class WitnessServerTest : public WitnessFixture {
 protected:
  WitnessServerTest() {
    ledger.state.active_version = kProtocolVersion4;
    for (Router& border : ledger.state.participants.front().routers)
      border.descriptor.control.value().address = parse_address(kCommonAddress);
    add_borders_until(kMaxRoutersPerMember);
    select_without({});
  }

  [[nodiscard]] std::size_t count_borders() const {
    return ledger.state.participants.front().routers.size();
  }

  /// Returns the refusal, or an empty string.
  std::string add_next_border(const char* control_address = kCommonAddress) {
    AddRouter change = add_border(fmt::format("w{}", count_borders()));
    change.router.control.value().address = parse_address(control_address);
    return alliance.submit_change(change).refusal.value_or("");
  }

  void add_borders_until(std::size_t border_count) {
    while (count_borders() < border_count) ASSERT_EQ(add_next_border(), "");
  }

  void activate_version() { alliance.submit_change(ActivateVersion{kManyBordersVersion}); }

  void select_without(Names dead_names) {
    const auto is_running = [&](const Router& router) {
      return std::ranges::count(dead_names, router.descriptor.name) == 0;
    };
    apply_command(ledger,
                  RecordProgress{.witness_selection = select_witnesses(ledger.state, is_running)});
  }

  [[nodiscard]] std::string format_servers() const {
    std::vector<std::string> names;
    for (const Router* server : list_witness_servers(ledger.state))
      names.push_back(server->descriptor.name);
    return fmt::format("{}", fmt::join(names, " "));
  }

  [[nodiscard]] std::string format_witnesses() const {
    std::vector<std::string> names;
    for (const Witness& witness : ledger.witness_sets.back().witnesses)
      names.push_back(witness.name);
    return fmt::format("{}", fmt::join(names, " "));
  }
};

TEST_F(WitnessServerTest, SeventeenthBorderNeedsTheVersionAndAMemberKeepsItsLimit) {
  EXPECT_EQ(add_next_border(), "17 routers of one participant exceed the limit of 16");
  activate_version();
  add_borders_until(64);
  EXPECT_EQ(add_next_border(), "65 routers of one participant exceed the limit of 64");
  EXPECT_EQ(format_witnesses(), "w0 w1 w2 w3 w4 a z");

  const auto add_member_router = [&](int index) {
    return alliance.submit_change(AddRouter{"a", make_router(fmt::format("a{}", index), false)})
        .refusal;
  };
  for (int index = 1; index < 16; ++index) EXPECT_EQ(add_member_router(index), std::nullopt);
  EXPECT_EQ(add_member_router(16), "17 routers of one participant exceed the limit of 16");
}

TEST_F(WitnessServerTest, ActivationKeepsFiveOfTheRunningBorders) {
  select_without({"w0", "w2"});
  EXPECT_EQ(list_witness_servers(ledger.state).size(), 16);
  EXPECT_EQ(ledger.witness_sets.back().witnesses.size(), 16);

  activate_version();
  EXPECT_EQ(format_witnesses(), "w1 w3 w4 w5 w6 a z");
  EXPECT_EQ(format_servers(), "w1 w3 w4 w5 w6");
}

TEST_F(WitnessServerTest, FailedServerIsReplacedAndDoesNotDisplaceItsSuccessor) {
  activate_version();
  select_without({"w1", "w5"});
  EXPECT_EQ(format_servers(), "w0 w2 w3 w4 w6");
  select_without({});
  EXPECT_EQ(format_servers(), "w0 w2 w3 w4 w6");
  EXPECT_EQ(format_witnesses(), "w0 w2 w3 w4 w6 a z");
}

TEST_F(WitnessServerTest, DroppedBordersStayServersWhileTooFewRun) {
  activate_version();
  apply_command(ledger, RecordProgress{.witness_selection =
                                           select_witnesses(ledger.state, [](const Router& router) {
                                             return router.descriptor.name.ends_with('5');
                                           })});
  EXPECT_EQ(format_witnesses(), "w5 w15");
  EXPECT_EQ(format_servers(), "w5 w15 w0 w1 w2");
}

TEST_F(WitnessServerTest, RunningBordersInOtherNetworksArePreferred) {
  activate_version();
  for (const char* address : {"198.51.100.1", "198.51.100.2", "2001:db8:1::1", "2001:db8:1:2::1"})
    add_next_border(address);
  EXPECT_EQ(format_servers(), "w0 w1 w2 w3 w4");
  for (int round = 0; round < 2; ++round) {
    select_without({});
    EXPECT_EQ(format_servers(), "w0 w1 w2 w16 w18");
  }
}

TEST_F(WitnessServerTest, DrainedServerIsReplaced) {
  activate_version();
  for (const char* name : {"w0", "w1", "w2"}) {
    alliance.submit_change(UpdateRouter{.name = name, .is_drained = true});
    select_without({});
  }
  EXPECT_EQ(format_servers(), "w3 w4 w5 w6 w7");
}

TEST_F(WitnessServerTest, FaultyLeaderCannotSelectMoreServers) {
  activate_version();
  apply_command(ledger, RecordProgress{.witness_selection = WitnessSelection{}});
  EXPECT_EQ(format_witnesses(), "w0 w1 w2 w3 w4");
}

TEST_F(WitnessServerTest, EachChildOfARootHasItsOwnFiveServers) {
  std::vector<Change> changes;
  for (const std::string child : {"x", "y"}) {
    AddParticipant change{child};
    change.replica_keys = list_replica_keys(child);
    for (int index = 0; index < 64; ++index)
      change.routers.push_back(make_router(fmt::format("{}{}", child, index), true));
    changes.emplace_back(change);
  }
  ledger = TestAlliance("top", changes).ledger;
  select_without({"y0"});
  EXPECT_EQ(format_witnesses(), "x0 x1 x2 x3 x4 y1 y2 y3 y4 y5");
}

}  // namespace
}  // namespace zanmere
