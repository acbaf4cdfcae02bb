// A slow registry delays new address space, and only an unreachable one refuses it.

#include <gmock/gmock.h>

#include "simulation/federation.h"

namespace zanmere::simulation {
namespace {

/// The parameter is the depth of the faulty registry below the root.
class NewAddressSpaceTest : public testing::TestWithParam<int> {
 protected:
  NewAddressSpaceTest() {
    for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(8s);
  }

  Alliance& get_faulty_alliance() {
    const auto match = std::ranges::find_if(federation.alliances, [&](const Alliance& alliance) {
      return alliance.parent != nullptr && (alliance.parent == &root ? 1 : 2) == GetParam();
    });
    require_that(match != federation.alliances.end(), "no alliance has depth {}", GetParam());
    return *match;
  }

  /// Saves a change in the faulty alliance that its paused witness servers cannot confirm.
  void block_confirmations() {
    Alliance& alliance = get_faulty_alliance();
    pause_borders(true);
    alliance.administrator.send_request(ChangeRequest{"blocked", {RotateSeed{}}},
                                        [](const Message& /*reply*/) { return true; });
    while (!alliance.administrator.is_idle()) scheduler.run_for(10ms);
  }

  void pause_borders(bool is_paused) {
    for (const Router* border : get_faulty_alliance().get_state().list_server_candidates())
      federation.get_router(border->descriptor.outside).set_paused(is_paused);
  }

  void request_prefix() {
    const UpdatePrefixes addition{root.get_state().participants.back().name,
                                  PrefixAction::kAdd,
                                  {make_block_prefix(kBlockCount - 1)}};
    root.administrator.retry_timeout = 60s;
    root.administrator.send_request(ChangeRequest{federation.generate_name("request"), {addition}},
                                    [this](const Message& message) {
                                      reply = std::get<ChangeReply>(message);
                                      return reply->status != ChangeStatus::kSaved;
                                    });
  }

  void expect_refusal() const {
    ASSERT_TRUE(reply);
    EXPECT_EQ(reply->status, ChangeStatus::kRefused);
    EXPECT_THAT(reply->detail, testing::HasSubstr("is unreachable"));
  }

  void expect_completion() const {
    ASSERT_TRUE(reply);
    EXPECT_EQ(reply->status, ChangeStatus::kComplete) << reply->detail;
  }

  EventCounts event_counts;
  Scheduler scheduler{1, false, event_counts};
  Federation federation{scheduler, /*min_border_count=*/3};
  Alliance& root = federation.alliances[0];
  std::optional<ChangeReply> reply;
};

TEST_P(NewAddressSpaceTest, SlowRegistryDelaysTheRequest) {
  block_confirmations();
  request_prefix();
  scheduler.run_for(10s);
  EXPECT_FALSE(reply) << reply->detail;

  pause_borders(false);
  scheduler.run_for(5s);
  expect_completion();
}

TEST_P(NewAddressSpaceTest, RegistryThatNeverAnswersRefusesTheRequestAfterOneLease) {
  block_confirmations();
  request_prefix();
  scheduler.run_for(kLeaseDuration + 2s);
  expect_refusal();
}

TEST_P(NewAddressSpaceTest, SilentReplicasRefuseTheRequestUntilTheyReturn) {
  const std::span replicas = std::span(get_faulty_alliance().replicas).first(2);
  for (Host* replica : replicas) replica->set_paused(true);
  request_prefix();
  scheduler.run_for(5500ms);
  expect_refusal();

  for (Host* replica : replicas) replica->set_paused(false);
  scheduler.run_for(5s);
  reply.reset();
  block_confirmations();
  request_prefix();
  scheduler.run_for(7s);
  pause_borders(false);
  scheduler.run_for(5s);
  expect_completion();
}

INSTANTIATE_TEST_SUITE_P(Depths, NewAddressSpaceTest, testing::Values(1, 2));

}  // namespace
}  // namespace zanmere::simulation
