#include <gtest/gtest.h>

#include "base/error.h"
#include "simulation/paths/signal_agents.h"
#include "simulation/paths/test_seed.h"
#include "unit/forward/state_fixture.h"

namespace zanmere::simulation {
namespace {

class TraceTest : public testing::Test {
 protected:
  TracePath run_trace(std::uint16_t source_port = 0, const char* source = "10.1.0.1") {
    return network_.get_handlers<SignalAgents>(sender_).run_trace(
        network_, sender_,
        {{parse_address(source), source_port}, {parse_address("10.2.0.1")}, IPPROTO_UDP});
  }
  /// Returns each hop's stage, and the last hop's verdict.
  static std::string describe_path(const TracePath& path) {
    std::string text;
    for (const TraceHop& hop : path) text += hop.report.contact.value_or("?").front();
    return text + " " + path.back().report.reason.value_or(path.back().report.verdict);
  }

  SignalNetwork network_{
      take_random_seed(),
      {.router_counts = {1, 3, 3, 3, 3, 2}, .max_worker_count = 3, .other_member_count = 1},
      [](SignalNetwork&, PathRouter& router, SignalRouter& signals) {
        return std::make_shared<SignalAgents>(router, signals);
      }};
  PathRouter& sender_ = network_.get_router(0, 0);
};

TEST_F(TraceTest, ReportsEachHopWithItsRoundTrip) {
  network_.set_hop(2, {.delay = 40ms});
  const TracePath path = run_trace();
  ASSERT_EQ(describe_path(path), "012345 deliver");
  const std::array<Duration, kStageCount> expected{0ms, 2ms, 4ms, 84ms, 86ms, 88ms};
  for (std::size_t index = 0; index < kStageCount; ++index) {
    EXPECT_NEAR(path[index].round_trip / 1us, expected[index] / 1us, 500);
    EXPECT_EQ(path[index].report.is_border, index % (kStageCount - 1) != 0);
    EXPECT_TRUE(path[index].report.is_ready);
  }
}

TEST_F(TraceTest, TakesTheRoutersOfARealPacket) {
  std::vector<std::string> packet_path;
  network_.faults.emplace_back([&](const Transmission& sent) {
    if (sent.datagram.has_packets())
      packet_path.push_back(fmt::format("{}.{}", sent.receiver.stage, sent.receiver.index));
  });
  for (std::uint16_t port = 0; port < 1000; ++port) {
    network_.send_packet(sender_, network_.get_router(5, 0), port % 100, 100);
    network_.scheduler.run_for(1ms);
  }
  for (std::uint16_t port = 0; port < 50; ++port) {
    std::vector<std::string> traced_path;
    for (const TraceHop& hop : run_trace(port))
      traced_path.push_back(hop.report.contact.value_or(""));
    packet_path = {"0.0"};
    network_.send_packet(sender_, network_.get_router(5, 0), port, 100);
    network_.scheduler.run_for(20ms);
    EXPECT_EQ(traced_path, packet_path) << "source_port=" << port;
  }
}

TEST_F(TraceTest, TellsAWithdrawnPrefixFromAFirewallAndFromADeadRouter) {
  for (const std::size_t index : {0, 1}) PathNetwork::kill_router(network_.get_router(5, index));
  EXPECT_EQ(describe_path(run_trace()), "01234 tag");
  network_.edit_state(4, [](AllianceState& state) { state.participants[1].owned = {}; });
  EXPECT_EQ(describe_path(run_trace()), "01234 no_route");
  network_.set_hop(2, {.loss_percent = 100});
  EXPECT_EQ(describe_path(run_trace()), "012 tag");
}

TEST_F(TraceTest, ShowsARouterWithoutALease) {
  run_trace();
  for (const std::size_t index : {0, 1})
    network_.get_router(5, index).snapshot.authorization.lease_deadline = {};
  const TracePath path = run_trace();
  EXPECT_EQ(describe_path(path), "012345 no_lease");
  EXPECT_FALSE(path.back().report.is_ready);
}

TEST_F(TraceTest, AvoidsFailedBordersAsAPacketDoes) {
  const TracePath path = run_trace();
  for (std::size_t stage = 1; stage < 5; ++stage) {
    PathNetwork::kill_router(
        network_.get_router(stage, path[stage].report.contact.value_or("").back() - '0'));
  }
  EXPECT_EQ(describe_path(run_trace()), "012345 deliver");
}

TEST_F(TraceTest, FollowsARelayThroughASiblingBorder) {
  for (const std::size_t index : {0, 1, 2, 3}) {
    network_.set_link(network_.get_router(4, index / 2), network_.get_router(5, index % 2),
                      {.loss_percent = 100});
  }
  for (int count = 0; count < 3000; ++count) {
    network_.send_packet(sender_, network_.get_router(5, 0), count % 100, 100);
    network_.scheduler.run_for(1ms);
  }
  std::set<std::string> paths;
  for (std::uint16_t port = 0; port < 30; ++port) paths.insert(describe_path(run_trace(port)));
  EXPECT_EQ(paths, (std::set<std::string>{"012345 deliver", "0123445 deliver"}));
}

TEST_F(TraceTest, FollowsADelegationToTheSiblingThatCanDeliver) {
  const std::size_t index = run_trace().back().report.contact.value_or("").back() - '0';
  network_.get_router(5, index).snapshot.inside_routes.is_missing = {true, true};
  EXPECT_EQ(describe_path(run_trace()), "0123455 deliver");
  network_.get_router(5, 1 - index).snapshot.inside_routes.is_missing = {true, true};
  EXPECT_EQ(describe_path(run_trace()), "0123455 no_route");
}

TEST_F(TraceTest, ShowsWhereAFilterDrops) {
  network_.edit_state(4, [](AllianceState& state) {
    state.participants[1].prefixes = PrefixList(std::vector{parse_prefix("10.2.0.1/32")});
  });
  PathRouter& victim = network_.get_router(5, 0);
  network_.get_handlers<SignalAgents>(victim).filter.get_member_filters().add_filter(
      network_.make_context(victim), parse_prefix("10.2.0.1/32"), {.source_port = 53}, 1h);
  EXPECT_EQ(describe_path(run_trace(53)), "012345 filtered");
  for (int count = 0; count < 1000; ++count) {
    network_.send_packet(sender_, victim, 53, 100);
    network_.scheduler.run_for(1ms);
  }
  EXPECT_EQ(describe_path(run_trace(53)), "0 filtered");
  EXPECT_EQ(describe_path(run_trace(54)), "012345 deliver");
}

TEST_F(TraceTest, EndsAtTheFirstBorderForAnotherMembersSource) {
  EXPECT_EQ(describe_path(run_trace(0, "10.1.1.1")), "0 source_not_owned");
  // A modified router takes the address for its own.
  AllianceState state = sender_.inputs.states[Side::kUpper]->state;
  std::swap(state.participants[1].owned, state.participants[2].owned);
  sender_.inputs.states[Side::kUpper] = std::make_shared<SignedState>(SignedState{.state = state});
  sender_.snapshot.table =
      std::make_shared<ForwardingTable>(sender_.inputs, sender_.snapshot.table.get());
  EXPECT_EQ(describe_path(run_trace(0, "10.1.1.1")), "01 source_not_owned");
}

TEST_F(TraceTest, PacesManyTracesBelowTheBordersLimit) {
  for (int count = 0; count < 400; ++count) {
    const TracePath path = run_trace();
    ASSERT_EQ(describe_path(path), "012345 deliver");
  }
  for (PathRouter& router : network_.routers) {
    const SignalQueues& queues = network_.make_context(router).router.get_queues();
    for (const Counter& counter : queues.throttled_counts) EXPECT_EQ(counter.get_value(), 0);
  }
}

TEST(TraceMessagesTest, AcceptsOnlyPrintableContacts) {
  const auto decode_contact = [](const std::string& text) {
    return decode_trace_reply(encode_trace_reply({.report = {.contact = text}})).report.contact;
  };
  for (const std::string& text :
       {std::string("NOC \"Müller\" \\ 東京 <noc@example.net> {} %s $(x)"),
        std::string(kMaxContactSize, 'a')})
    EXPECT_EQ(decode_contact(text), text);
  for (const std::string& text :
       {std::string("a\nb"), std::string("\x1b[2J"), std::string("\xc2\x9b"), std::string("\x7f"),
        std::string{'\xe2', '\x80', '\xae'}, std::string("\xff"), std::string(1, '\0'),
        std::string(kMaxContactSize + 1, 'a')})
    EXPECT_THROW(decode_contact(text), InputError) << quote_text(text);
}

}  // namespace
}  // namespace zanmere::simulation
