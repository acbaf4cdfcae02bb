#include <gtest/gtest.h>

#include "base/error.h"
#include "filter/filter_agent.h"
#include "simulation/paths/signal_network.h"
#include "simulation/paths/test_seed.h"
#include "unit/forward/state_fixture.h"

namespace zanmere::simulation {
namespace {

constexpr std::size_t kLastStage = kStageCount - 1;

/// The victim, 10.2.0.1, has two routers. Another member of its region has 10.2.2.1, and another
/// member of the attacker's region has 10.1.1.1.
class FilterTest : public testing::Test {
 protected:
  static std::shared_ptr<void> make_agent(SignalNetwork&, PathRouter& router,
                                          SignalRouter& signals) {
    return std::make_shared<FilterAgent>(signals, router.workers.size(), [&router](auto table) {
      router.snapshot.filters = std::move(table);
    });
  }

  FilterTest() { set_victim_addresses("10.2.0.0/16", "10.2.2.1/32"); }

  /// Registers `prefix` for the victim, and gives `nested_prefix` to the other member.
  void set_victim_addresses(std::string_view prefix, std::string_view nested_prefix) {
    network_.edit_state(kLastStage - 1, [&](AllianceState& state) {
      state.participants[1].prefixes = PrefixList(std::vector{parse_prefix(prefix)});
      state.participants[1].owned = make_ranges({prefix}) - make_ranges({nested_prefix});
      state.participants[2].owned = make_ranges({nested_prefix});
    });
  }
  FilterAgent& get_agent(const PathRouter& router) {
    return network_.get_handlers<FilterAgent>(router);
  }
  void add_filter(std::string_view destination, const FilterConditions& conditions = {},
                  Duration duration = 1h) {
    get_agent(victim_).get_member_filters().add_filter(
        network_.make_context(victim_), parse_prefix(destination), conditions, duration);
    network_.scheduler.run_for(5ms);
  }
  /// Sends an update to each border, as a malicious router can.
  void send_updates(PathRouter& sender, const std::vector<RuleNotice>& notices) {
    const SignalContext context = network_.make_context(sender);
    visit_signal_parts(notices, [&](std::span<const RuleNotice> part) {
      for (const Peer& peer : context.snapshot.table->get_peers())
        context.router.send_to_peer(context, peer,
                                    {SignalKind::kFilterUpdate, encode_notices(part)});
    });
    network_.scheduler.run_for(5ms);
  }

  /// What has happened to the packets of `send_flood`.
  struct Outcome {
    std::size_t delivered_count = 0;
    /// By stage.
    std::array<std::uint64_t, kStageCount> filtered_counts{};
  };
  std::array<std::uint64_t, kStageCount> count_filtered_packets() {
    std::array<std::uint64_t, kStageCount> counts{};
    for (const PathRouter& router : network_.routers) {
      counts[router.stage] +=
          router.counters.drop_counts[static_cast<std::size_t>(DropReason::kFiltered)].get_value();
    }
    return counts;
  }
  /// Sends 1,000 packets per second, with the source ports from 0 to 99.
  Outcome send_flood(Duration duration, const PathRouter& receiver) {
    const std::size_t first_index = network_.packets.size();
    const std::array earlier_counts = count_filtered_packets();
    for (std::uint32_t index = 0; index < duration / 1ms; ++index) {
      network_.send_packet(attacker_, receiver, index % 100, 100);
      network_.scheduler.run_for(1ms);
    }
    network_.scheduler.run_for(50ms);
    Outcome outcome{.filtered_counts = count_filtered_packets()};
    for (std::size_t stage = 0; stage < kStageCount; ++stage)
      outcome.filtered_counts[stage] -= earlier_counts[stage];
    for (const auto& packet : std::span(network_.packets).subspan(first_index))
      outcome.delivered_count += packet.delay.has_value();
    return outcome;
  }
  Outcome send_flood(Duration duration) { return send_flood(duration, victim_); }
  std::size_t count_peer_rules(std::size_t stage) {
    std::size_t count = 0;
    for (const PathRouter& router : network_.routers)
      count += router.stage == stage ? get_agent(router).count_peer_rules() : 0;
    return count;
  }

  SignalNetwork network_{
      take_random_seed(),
      {.router_counts = {1, 3, 3, 3, 3, 2}, .max_worker_count = 3, .other_member_count = 1},
      make_agent};
  PathRouter& attacker_ = network_.get_router(0, 0);
  PathRouter& victim_ = network_.get_router(kLastStage, 0);
  PathRouter& sibling_ = network_.get_router(kLastStage, 1);
  PathRouter& neighbor_ = network_.get_router(kLastStage, 2);
};

TEST_F(FilterTest, MovesToTheSenderAndStaysThere) {
  add_filter("10.2.0.0/24");
  EXPECT_EQ(count_peer_rules(kLastStage - 1), 0);
  EXPECT_EQ(send_flood(1s).delivered_count, 0);
  EXPECT_EQ(send_flood(70s).filtered_counts[0], 70'000);
  EXPECT_EQ(get_agent(network_.get_router(0, 1)).count_peer_rules(), 0);

  // Each report travels one hop per renewal.
  network_.scheduler.run_for(6s);
  std::uint64_t reported_count = 0;
  for (PathRouter* router : {&victim_, &sibling_}) {
    const SignalContext context = network_.make_context(*router);
    FilterAgent& agent = get_agent(*router);
    const auto [local_count, remote_count] =
        agent.count_drops(context, agent.get_member_filters().list_filters(context).at(0));
    reported_count += local_count + remote_count;
  }
  EXPECT_NEAR(reported_count, 71'000, 200);
}

TEST_F(FilterTest, PassesPacketsThatDoNotMatch) {
  add_filter("10.2.0.0/24", {.protocol = IPPROTO_UDP, .source_port = 53});
  add_filter("10.2.0.0/24", {.source = parse_prefix("10.1.1.0/24")});
  add_filter("10.2.0.2/32");
  EXPECT_EQ(send_flood(2s).delivered_count, 1980);
  EXPECT_EQ(get_agent(attacker_).count_peer_rules(), 1);
}

TEST_F(FilterTest, LeavesTheBordersWhenTheFloodHasEnded) {
  add_filter("10.2.0.0/24");
  send_flood(1s);
  network_.scheduler.run_for(50s);
  EXPECT_EQ(send_flood(100ms).filtered_counts[0], 100);
  network_.scheduler.run_for(80s);
  for (const PathRouter& router : network_.routers)
    EXPECT_EQ(router.snapshot.filters != nullptr, &router == &victim_ || &router == &sibling_);
}

TEST_F(FilterTest, ExpiresEverywhere) {
  add_filter("10.2.0.0/24", {}, 5s);
  EXPECT_EQ(send_flood(4s).delivered_count, 0);
  // The two routers' clocks differ by up to 0.8 s.
  network_.scheduler.run_for(1800ms);
  EXPECT_EQ(send_flood(1s).delivered_count, 1000);
  network_.scheduler.run_for(2s);
  for (const PathRouter& router : network_.routers) EXPECT_EQ(router.snapshot.filters, nullptr);
}

TEST_F(FilterTest, EndsAtOnceWhenASiblingRemovesIt) {
  add_filter("10.2.0.0/24");
  send_flood(2s);
  EXPECT_EQ(get_agent(sibling_).get_member_filters().remove_filters(
                network_.make_context(sibling_), parse_prefix("10.2.0.0/24"), {}),
            1);
  network_.scheduler.run_for(20ms);
  EXPECT_EQ(send_flood(3s).delivered_count, 3000);
}

TEST_F(FilterTest, EndsWithItsLeaseIfEveryWithdrawalIsLost) {
  add_filter("10.2.0.0/24");
  send_flood(2s);
  network_.faults.emplace_back([](Transmission& sent) {
    if (sent.datagram.bytes.size() > kTagHeaderSize && is_acknowledgement(sent.datagram.bytes) &&
        sent.datagram.bytes[kTagHeaderSize] == kSignalRecordType &&
        sent.receiver.stage < kLastStage)
      sent.delays.clear();
  });
  get_agent(victim_).get_member_filters().remove_filters(network_.make_context(victim_),
                                                         parse_prefix("10.2.0.0/24"), {});
  network_.scheduler.run_for(kRuleLeaseDuration);
  EXPECT_EQ(send_flood(1s).delivered_count, 1000);
}

TEST_F(FilterTest, ReachesTheSenderWithin3SecondsOverLongAndLossyLinks) {
  for (std::size_t stage = 0; stage < kLastStage; ++stage)
    network_.set_hop(stage, {.delay = 40ms, .loss_percent = 5});
  send_flood(2s);
  add_filter("10.2.0.0/24");
  EXPECT_EQ(send_flood(3s).delivered_count, 0);
  EXPECT_EQ(get_agent(attacker_).count_peer_rules(), 1);
}

TEST_F(FilterTest, OutlastsTheRestartOrFailureOfEachHop) {
  add_filter("10.2.0.0/24");
  send_flood(1s);
  for (std::size_t stage = 0; stage < kStageCount; ++stage) {
    for (PathRouter& router : network_.routers) {
      if (router.stage != stage) continue;
      network_.restart_router(router);
      EXPECT_EQ(send_flood(4s).delivered_count, 0) << "stage=" << stage;
    }
  }
  for (std::size_t stage = 1; stage < kStageCount; ++stage)
    PathNetwork::kill_router(network_.get_router(stage, 0));
  EXPECT_EQ(send_flood(8s).delivered_count, 0);
  EXPECT_EQ(send_flood(5s).filtered_counts[0], 5000);
}

TEST_F(FilterTest, FollowsPacketsThatASiblingBorderRelays) {
  for (const std::size_t index : {0, 1}) {
    for (const PathRouter* router : {&victim_, &sibling_})
      network_.set_link(network_.get_router(4, index), *router, {.loss_percent = 100});
  }
  send_flood(3s);
  add_filter("10.2.0.0/24");
  EXPECT_EQ(send_flood(3s).delivered_count, 0);
  EXPECT_EQ(send_flood(5s).filtered_counts[0], 5000);
}

TEST_F(FilterTest, SparesANestedMember) {
  add_filter("10.2.0.0/16");
  EXPECT_EQ(send_flood(1s).delivered_count, 0);
  EXPECT_EQ(send_flood(1s, neighbor_).delivered_count, 1000);
  EXPECT_THROW(add_filter("10.2.2.1/32"), InputError);
  EXPECT_THROW(add_filter("10.0.0.0/8"), InputError);
}

TEST_F(FilterTest, SparesAMemberThatIsNestedLaterAlthoughTheRequesterRenewsItsRule) {
  set_victim_addresses("10.2.0.0/16", "10.3.0.0/32");
  const SignedStatePointer old_state = victim_.inputs.states[Side::kUpper];
  add_filter("10.2.0.0/16");
  send_flood(1s);
  set_victim_addresses("10.2.0.0/16", "10.2.2.1/32");
  for (PathRouter* router : {&victim_, &sibling_}) {
    router->inputs.states[Side::kUpper] = old_state;
    router->snapshot.table =
        std::make_shared<ForwardingTable>(router->inputs, router->snapshot.table.get());
  }
  network_.scheduler.run_for(10ms);
  EXPECT_EQ(send_flood(5s, neighbor_).delivered_count, 5000);
}

TEST_F(FilterTest, PausesInATransfer) {
  add_filter("10.2.0.0/24");
  send_flood(1s);
  const auto set_receivable = [&](const RangeSet& addresses) {
    network_.edit_state(kLastStage - 1, [&](AllianceState& state) {
      state.participants[1].receivable = state.participants[2].receivable = addresses;
    });
    network_.scheduler.run_for(10ms);
  };
  set_receivable(make_ranges({"10.2.0.0/24"}));
  EXPECT_EQ(send_flood(1s).delivered_count, 1000);
  EXPECT_THROW(add_filter("10.2.0.1/32"), InputError);
  set_receivable({});
  EXPECT_EQ(send_flood(1s).delivered_count, 0);
}

TEST_F(FilterTest, RefusesRulesForForeignAndSharedAddressesAtEveryLevel) {
  network_.edit_state(kLastStage - 1, [](AllianceState& state) {
    state.participants[2].sendable = make_ranges({"10.2.0.0/24"});
  });
  const auto make_update = [](const char* first, const char* last) {
    return RuleNotice{{parse_address(first), parse_address(last)}, 3000};
  };
  send_updates(neighbor_, {make_update("10.2.0.1", "10.2.0.1"), make_update("10.2.0.0", "10.2.2.1"),
                           make_update("10.2.2.1", "10.2.2.2"), make_update("10.1.0.1", "10.1.0.1"),
                           make_update("0.0.0.0", "255.255.255.255")});
  // No border may filter the addresses on the receiver's own side, or unprotected ones.
  for (std::size_t stage = 1; stage < kLastStage; ++stage) {
    send_updates(network_.get_router(stage, 0),
                 {make_update("10.1.0.1", "10.2.0.1"), make_update("10.2.255.255", "10.3.0.0")});
  }
  for (std::size_t stage = 0; stage < kStageCount; ++stage) EXPECT_EQ(count_peer_rules(stage), 0);
  send_updates(neighbor_, {make_update("10.2.2.1", "10.2.2.1")});
  EXPECT_EQ(count_peer_rules(kLastStage - 1), 3);
}

TEST_F(FilterTest, IgnoresAnotherMembersWithdrawalAndList) {
  add_filter("10.2.0.1/32");
  send_flood(1s);
  const Address address = parse_address("10.2.0.1");
  send_updates(neighbor_, {{{address, address}}});
  const SignalContext context = network_.make_context(neighbor_);
  const MemberFilter removal{
      parse_prefix("10.2.0.1/32"), {}, context.now.wall + 1h, {}, WallTime::max()};
  for (const Peer& peer : context.snapshot.table->get_peers()) {
    context.router.send_to_peer(context, peer,
                                {SignalKind::kMemberFilters, encode_member_filters({&removal, 1})});
  }
  EXPECT_EQ(send_flood(1s).filtered_counts[0], 1000);
}

TEST_F(FilterTest, LimitsEachMemberWithoutAffectingAnother) {
  std::vector<RuleNotice> notices(2 * kMaxRulesPerMember);
  const Address address = parse_address("10.2.2.1");
  for (std::uint16_t port = 0; port < 2 * kMaxRulesPerMember; ++port)
    notices[port] = {{address, address, {.destination_port = port}}, UINT32_MAX};
  send_updates(neighbor_, notices);
  EXPECT_EQ(count_peer_rules(kLastStage - 1), 3 * kMaxRulesPerMember);

  for (std::uint16_t port = 0; port < kMaxFiltersPerMember; ++port)
    add_filter("10.2.0.1/32", {.source_port = port});
  EXPECT_THROW(add_filter("10.2.0.1/32"), InputError);
  EXPECT_NO_THROW(add_filter("10.2.0.1/32", {.source_port = 0}));
  send_flood(1500ms);
  EXPECT_EQ(send_flood(3s).filtered_counts[0], 30 * kMaxFiltersPerMember);
  EXPECT_EQ(get_agent(sibling_).count_peer_rules(), 0);
}

}  // namespace
}  // namespace zanmere::simulation
