#include <gmock/gmock.h>

#include <random>

#include "ledger/addresses/disconnection.h"
#include "ledger/addresses/passing_routers.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

using testing::HasSubstr;
using testing::Optional;

struct PassingRouterTest : testing::Test {
  PassingRouterTest() { apply_command(root.ledger, RecordObservations{{{router_id, true}}}); }

  /// Returns the refusal of a change that gives `member` an enforced prefix.
  std::optional<std::string> add_enforced_prefix() {
    return root
        .submit_change(UpdatePrefixes{"member", PrefixAction::kAdd, {parse_prefix("10.2.0.0/16")}})
        .refusal;
  }

  void remove_member() {
    ASSERT_FALSE(root.submit_change(RemoveParticipant{"member"}).refusal);
    root.settle_revision();
  }

  const Prefix prefix = parse_prefix("10.1.0.0/16");
  TestAlliance root{"root", {add_member("member", "10.1.0.0/16")}};
  RouterId router_id = root.ledger.state.find_participant("member")->routers[0].id;
};

TEST_F(PassingRouterTest, BlocksAMemberThatIsAddedAgainUntilItAcknowledges) {
  remove_member();
  ASSERT_FALSE(root.submit_change(AddParticipant{"member"}).refusal);
  EXPECT_THAT(add_enforced_prefix(), Optional(HasSubstr("router forget member")));

  apply_command(root.ledger, RecordObservations{{{router_id, false}}});
  EXPECT_EQ(add_enforced_prefix(), std::nullopt);
}

TEST_F(PassingRouterTest, BlocksOnlyTheAddressesOfItsRemovedMemberUnderAnotherName) {
  ASSERT_FALSE(root.submit_change(RevokeRouter{"member"}).refusal);
  remove_member();

  for (const Change change : {add_member("other", "10.1.2.0/24"), add_member("other", "10.0.0.0/8"),
                              add_child("child", "10.1.0.0/16")})
    EXPECT_THAT(root.submit_change(change).refusal, Optional(HasSubstr("router forget member")));
  EXPECT_EQ(root.submit_change(add_member("unrelated", "10.2.0.0/16")).refusal, std::nullopt);
  EXPECT_EQ(find_local_usage(root.ledger, RangeSet(prefix)).used, RangeSet(prefix));

  apply_command(root.ledger, RecordObservations{{{router_id, false}}});
  EXPECT_TRUE(find_local_usage(root.ledger, RangeSet(prefix)).used.empty());
  EXPECT_EQ(root.submit_change(add_member("other", "10.1.2.0/24")).refusal, std::nullopt);
}

TEST_F(PassingRouterTest, PermitsOnlyATrialOfItsAddressesUnderAnotherName) {
  ASSERT_FALSE(root.submit_change(SetStage{"member", {}, Stage::kTrial}).refusal);
  root.settle_revision();
  remove_member();
  ASSERT_FALSE(root.submit_change(AddParticipant{"other"}).refusal);
  ASSERT_FALSE(root.submit_change(add_child("child", "10.2.0.0/16")).refusal);
  const auto add_trial = [&](const char* name) {
    return root
        .submit_change(UpdatePrefixes{name, PrefixAction::kAdd, {prefix}, {.is_trial = true}})
        .refusal;
  };

  EXPECT_THAT(add_trial("child"), Optional(HasSubstr("cannot be delegated to child")));
  ASSERT_EQ(add_trial("other"), std::nullopt);
  root.settle_revision();
  const SetStage enforcement{"other", {}, Stage::kEnforced};
  EXPECT_THAT(root.submit_change(enforcement).refusal, Optional(HasSubstr("router forget member")));

  ASSERT_FALSE(root.submit_change(RevokeRouter{.name = "member", .forgets_router = true}).refusal);
  EXPECT_EQ(root.submit_change(enforcement).refusal, std::nullopt);
}

TEST_F(PassingRouterTest, BlocksTheReleaseOfItsAddressesToAnEnforcedMember) {
  ASSERT_FALSE(root.submit_change(SetStage{"member", {}, Stage::kTrial}).refusal);
  ASSERT_FALSE(root.submit_change(add_member("provider", "10.0.0.0/8")).refusal);
  root.settle_revision();
  remove_member();

  EXPECT_THAT(root.submit_change(ReleasePrefix{prefix}).refusal,
              Optional(HasSubstr("router forget member")));
}

TEST_F(PassingRouterTest, BlocksTheExcludedAddressesOfItsRemovedMember) {
  const Prefix excluded = parse_prefix("10.1.2.0/24");
  ASSERT_FALSE(
      root.submit_change(UpdatePrefixes{"member", PrefixAction::kExclude, {excluded}}).refusal);
  for (int count = 0; count < 4; ++count) root.settle_revision();
  remove_member();

  EXPECT_THAT(root.submit_change(add_member("other", "10.1.2.0/24")).refusal,
              Optional(HasSubstr("router forget member")));
}

TEST_F(PassingRouterTest, BlocksTheEndOfAnExclusionOfItsAddresses) {
  ASSERT_FALSE(root.submit_change(SetStage{"member", {}, Stage::kTrial}).refusal);
  root.settle_revision();
  remove_member();
  ASSERT_FALSE(root.submit_change(AddParticipant{"other"}).refusal);
  const auto update_prefix = [&](PrefixAction action) {
    return root.submit_change(UpdatePrefixes{"other", action, {prefix}, {.is_trial = true}})
        .refusal;
  };
  ASSERT_EQ(update_prefix(PrefixAction::kAdd), std::nullopt);
  ASSERT_EQ(update_prefix(PrefixAction::kExclude), std::nullopt);

  EXPECT_THAT(update_prefix(PrefixAction::kInclude), Optional(HasSubstr("router forget member")));
}

TEST_F(PassingRouterTest, KeepsItsSettingIfItsKeyIsRegisteredAgain) {
  ASSERT_FALSE(root.submit_change(RevokeRouter{"member"}).refusal);
  ASSERT_FALSE(root.submit_change(AddRouter{"member", make_router("member", false)}).refusal);

  EXPECT_TRUE(root.ledger.state.passing_routers.empty());
  EXPECT_THAT(add_enforced_prefix(), Optional(HasSubstr("remove that setting")));
}

/// A root with the regions west and east. The member of west is on trial, and sets
/// `pass_until_enrolled`.
struct LostRangesTest : testing::Test {
  LostRangesTest() {
    settle_federation();
    submit_change(west, SetStage{"member", {}, Stage::kTrial});
    apply_command(west.ledger, RecordObservations{{{get_router(west, "member").id, true}}});
    settle_federation();
  }

  static const Router& get_router(const TestAlliance& alliance, const std::string& member) {
    return alliance.ledger.state.find_participant(member)->routers[0];
  }

  void advance_alliance(TestAlliance& alliance) {
    RecordObservations observations;
    for (const Transition& transition : alliance.ledger.state.transitions)
      observations.elapsed_transitions.push_back(transition.get_key());
    observations.switch_time = WallTime(std::chrono::hours(1));
    apply_command(alliance.ledger, observations);
    alliance.settle_revision();
    if (root.ledger.state.find_participant(alliance.ledger.state.name) != nullptr)
      alliance.synchronize_with(root);
  }

  void settle_federation() {
    for (int count = 0; count < 12; ++count) {
      for (TestAlliance* alliance : {&root, &west, &east}) advance_alliance(*alliance);
    }
  }

  void submit_change(TestAlliance& alliance, const Change& change) {
    ASSERT_EQ(alliance.submit_change(change).refusal, std::nullopt) << describe_changes({change});
    settle_federation();
  }

  /// Transfers `prefix` to the member of east, which then asks for its enforcement.
  void transfer_and_enforce() {
    submit_change(root, UpdatePrefixes{"east", PrefixAction::kTransfer, {prefix}});
    submit_change(east, UpdatePrefixes{"receiver", PrefixAction::kTransfer, {prefix}});
    ASSERT_EQ(east.get_owner("10.1.1.1"), "receiver");
    submit_change(east, SetStage{"receiver", {prefix}, Stage::kEnforced});
  }

  void acknowledge_loss() {
    apply_command(west.ledger,
                  RecordObservations{{{west.ledger.state.passing_routers.at(0).id, false}}});
    settle_federation();
  }

  [[nodiscard]] bool is_enforced() const {
    return !root.ledger.state.stages.unenforced.overlaps(RangeSet(prefix));
  }

  const Prefix prefix = parse_prefix("10.1.1.0/24");
  TestAlliance root{"root", {add_child("west", "10.1.0.0/16"), add_child("east", "10.2.0.0/16")}};
  TestAlliance west{
      "west", {add_member("member", "10.1.1.0/24"), add_member("other", "10.1.2.0/24")}, &root};
  TestAlliance east{"east", {add_member("receiver", "10.2.1.0/24")}, &root};
};

TEST_F(LostRangesTest, RemovedPrefixIsNotEnforcedUntilTheRouterHasTheRevision) {
  submit_change(west, UpdatePrefixes{"member", PrefixAction::kRemove, {prefix}});
  const UpdatePrefixes addition{"other", PrefixAction::kAdd, {prefix}};
  EXPECT_THAT(west.submit_change(addition).refusal, Optional(HasSubstr("router forget member")));

  acknowledge_loss();

  EXPECT_TRUE(get_router(west, "member").passes_until_enrolled);
  submit_change(west, addition);
  EXPECT_TRUE(is_enforced());
}

TEST_F(LostRangesTest, ForcedTakeoverIsEnforcedOnlyAfterTheAcknowledgement) {
  submit_change(west, UpdatePrefixes{"other", PrefixAction::kAdd, {parse_prefix("10.1.1.0/25")}});
  const auto is_part_enforced = [&] {
    return !root.ledger.state.stages.unenforced.contains(parse_address("10.1.1.1"));
  };
  EXPECT_EQ(west.get_owner("10.1.1.1"), "other");
  EXPECT_FALSE(is_part_enforced());

  acknowledge_loss();

  EXPECT_TRUE(is_part_enforced());
}

TEST_F(LostRangesTest, EnforcementInAnotherRegionWaitsForTheAcknowledgement) {
  transfer_and_enforce();
  EXPECT_FALSE(is_enforced());
  EXPECT_FALSE(east.ledger.state.unfinished_requests.empty());

  acknowledge_loss();

  EXPECT_TRUE(is_enforced());
  EXPECT_TRUE(east.ledger.state.unfinished_requests.empty());
}

TEST_F(LostRangesTest, RelaxationCancelsAnEnforcementThatWaits) {
  transfer_and_enforce();
  submit_change(east, SetStage{"receiver", {prefix}, Stage::kTrial});

  acknowledge_loss();

  EXPECT_FALSE(is_enforced());
  EXPECT_TRUE(root.ledger.state.transitions.empty());
}

TEST_F(LostRangesTest, ParentCanForgetTheRoutersOfAChild) {
  transfer_and_enforce();

  submit_change(root, RevokeRouter{.name = "west", .forgets_router = true});

  EXPECT_TRUE(is_enforced());
}

TEST_F(LostRangesTest, AddressesOfADisconnectedMemberAreNotEnforcedElsewhere) {
  submit_change(root, UpdatePrefixes{"west", PrefixAction::kRemove, {parse_prefix("10.1.0.0/16")}});

  EXPECT_THAT(root.submit_change(UpdatePrefixes{"east", PrefixAction::kAdd, {prefix}}).refusal,
              Optional(HasSubstr("router forget west")));
  submit_change(root, UpdatePrefixes{"east", PrefixAction::kAdd, {parse_prefix("10.1.2.0/24")}});
}

TEST_F(LostRangesTest, AddressesOfARemovedChildAreNotEnforcedElsewhere) {
  submit_change(root, RemoveParticipant{"west"});
  const UpdatePrefixes addition{"east", PrefixAction::kAdd, {prefix}};
  EXPECT_THAT(root.submit_change(addition).refusal, Optional(HasSubstr("router forget west")));

  submit_change(root, RevokeRouter{.name = "west", .forgets_router = true});

  submit_change(root, addition);
  EXPECT_TRUE(is_enforced());
}

TEST_F(LostRangesTest, ExcludedAddressesOfARemovedChildAreNotEnforcedElsewhere) {
  const Prefix excluded = parse_prefix("10.1.1.0/25");
  submit_change(west, UpdatePrefixes{"member", PrefixAction::kExclude, {excluded}});
  ASSERT_EQ(root.get_owner("10.1.1.1"), "unprotected");

  submit_change(root, RemoveParticipant{"west"});

  EXPECT_THAT(root.submit_change(add_member("new", "10.1.1.0/25")).refusal,
              Optional(HasSubstr("router forget west")));
}

TEST_F(LostRangesTest, ChildBlocksNoAddressThatItHasNeverHeld) {
  ChildReport report = make_report(west.ledger);
  report.unenforceable = RangeSet(parse_prefix("10.0.0.0/8"));

  apply_command(root.ledger, RecordReport{root.ledger.state.find_participant("west")->id, report});

  EXPECT_EQ(root.ledger.state.find_participant("west")->reported_unenforceable,
            RangeSet(parse_prefix("10.1.0.0/16")));
}

/// Returns a change of any kind that can affect the holder or the stage of 10.1.1.0/24.
Change make_random_change(const AllianceState& state, std::mt19937& generator) {
  const auto select_value = [&](const auto& values) { return values[generator() % values.size()]; };
  const char* text = select_value(std::array{"10.1.1.0/24", "10.1.1.0/24", "10.1.1.0/25",
                                             "10.1.0.0/22", "10.1.0.0/16", "10.0.0.0/8"});
  const Prefix prefix = parse_prefix(text);
  const AdditionOptions options{.is_trial = generator() % 2 == 0};
  const std::string new_name = select_value(std::array{"new", "member"});
  const std::string name =
      state.participants.empty() ? new_name : select_value(state.participants).name;
  switch (generator() % 12) {
    case 0:
      return AddParticipant{new_name, {prefix}, {}, {}, options};
    case 1:
      return generator() % 2 == 0 ? Change(RemoveParticipant{name}) : RevokeRouter{"member"};
    case 2:
      return ReleasePrefix{prefix};
    case 3:
      return SetStage{name, {}, Stage::kEnforced};
    case 4:
      return SetStage{
          std::nullopt, {prefix}, select_value(std::array{Stage::kEnforced, Stage::kTrial})};
    default:
      constexpr int kActionCount = static_cast<int>(PrefixAction::kPassNatively) + 1;
      return UpdatePrefixes{
          name, static_cast<PrefixAction>(generator() % kActionCount), {prefix}, options};
  }
}

TEST_F(LostRangesTest, NoSequenceOfChangesEnforcesAnAddressOfACutOffRouter) {
  const std::array initial_alliances{root, west, east};
  for (unsigned seed = 0; seed < 40; ++seed) {
    std::tie(root, west, east) = std::tuple_cat(initial_alliances);
    std::mt19937 generator(seed);
    std::string history;
    for (int step = 0; step < 60; ++step) {
      TestAlliance& alliance = *std::array{&root, &west, &east}[generator() % 3];
      if (generator() % 10 == 0) {
        settle_federation();
        history += " | settle";
      } else if (generator() % 4 == 0) {
        advance_alliance(alliance);
        history += " | advance " + alliance.ledger.state.name;
      } else {
        const Change change = make_random_change(alliance.ledger.state, generator);
        if (alliance.submit_change(change).refusal) continue;
        history += fmt::format(" | {}: {}", alliance.ledger.state.name, describe_changes({change}));
      }
      const AllianceState& state = alliance.ledger.state;
      ASSERT_FALSE((state.protected_ranges - state.stages.unenforced).overlaps(RangeSet(prefix)))
          << "seed=" << seed << history;
    }
  }
}

TEST_F(PassingRouterTest, RecordBeyondTheLimitStillCoversItsAddresses) {
  AllianceState next = root.ledger.state;
  const RangeSet ranges(list_isolated_addresses("10.0.0.0/8", 100'001));
  next.passing_routers.push_back({.key = {1}, .ranges = ranges});

  record_lost_ranges(root.ledger.state, next);

  EXPECT_LE(next.passing_routers[0].ranges.get_range_count(), 100'000);
  EXPECT_TRUE((ranges - next.passing_routers[0].ranges).empty());
}

}  // namespace
}  // namespace zanmere
