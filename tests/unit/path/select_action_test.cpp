#include "path/selection/select_action.h"

#include <gtest/gtest.h>

#include <vector>

namespace zanmere {
namespace {

using enum PathAction;

struct ActionTestCase {
  const char* name;
  RouteStatus route;
  PacketState packet;
  /// Each action follows the failure of the previous one.
  std::vector<PathAction> expected_actions;
};

class SelectActionTest : public testing::TestWithParam<ActionTestCase> {};

TEST_P(SelectActionTest, TriesTheActionsInOrder) {
  PacketState packet = GetParam().packet;
  for (const PathAction expected_action : GetParam().expected_actions) {
    EXPECT_EQ(select_action(GetParam().route, packet), expected_action);
    packet.record_failure(expected_action);
  }
}

std::vector<ActionTestCase> list_test_cases() {
  return {
      {"WorkingRouter", {.has_usable_channel = true}, {}, {kSend}},
      {"SilentRouter", {.may_still_receive = true}, {}, {kRelay, kSendUnconfirmed}},
      {"ResendToSilentRouter",
       {.may_still_receive = true},
       {.kind = PacketKind::kLost, .resend_count = 1},
       {kRelay, kHold}},
      {"RedirectionToSilentRouter", {}, {.kind = PacketKind::kRedirected}, {kHold}},
      {"OutdatedBorder",
       {.needs_sibling_decision = true, .has_usable_channel = true, .may_still_receive = true},
       {},
       {kRelay, kHold}},
      {"EveryDiversion",
       {.has_detour = true,
        .has_heavy_loss = true,
        .is_flow_in_failover = true,
        .is_releasing = true,
        .has_usable_channel = true},
       {.is_original = true},
       {kDetour, kOffload, kAwaitResends, kHold}},
      {"RelayedPacketCannotLoop",
       {.has_detour = true, .has_heavy_loss = true, .has_usable_channel = true},
       {.was_relayed = true},
       {kSend}},
      {"ResendPrecedesWaitingPackets",
       {.is_flow_in_failover = true, .is_releasing = true, .has_usable_channel = true},
       {.kind = PacketKind::kLost, .resend_count = 1},
       {kSend}},
      {"ThirdResendOnCongestedLink",
       {.has_heavy_loss = true, .is_own_link_congested = true, .has_usable_channel = true},
       {.kind = PacketKind::kLost, .resend_count = 3},
       {kReturn, kOffload, kRelay, kSend}},
      {"RewoundPacketIsNoSignOfAFault",
       {.is_own_link_congested = true, .has_usable_channel = true},
       {.kind = PacketKind::kRewound, .resend_count = 7},
       {kSend}},
      {"Backlog",
       {.has_usable_channel = true, .load = ChannelLoad::kBacklogged},
       {},
       {kEnqueue, kDrop}},
      {"Excess",
       {.is_own_link_congested = true, .has_usable_channel = true, .load = ChannelLoad::kExcess},
       {},
       {kDivert, kReturn, kEnqueue}},
      {"Overload",
       {.has_usable_channel = true, .load = ChannelLoad::kOverloaded},
       {},
       {kDivert, kDrop}},
      {"ExcessIsDivertedOnlyOnce",
       {.has_usable_channel = true, .load = ChannelLoad::kExcess},
       {.kind = PacketKind::kRedirected},
       {kEnqueue}},
  };
}

INSTANTIATE_TEST_SUITE_P(Path, SelectActionTest, testing::ValuesIn(list_test_cases()),
                         [](const auto& entry) { return entry.param.name; });

}  // namespace
}  // namespace zanmere
