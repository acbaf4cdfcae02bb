// States that protocol version 3 has made, before and after the activation of version 4.

#include "ledger/core/migration.h"

#include <gtest/gtest.h>

#include "unit/ledger/test_federation.h"

namespace zanmere {
namespace {

using enum PrefixAction;

constexpr const char* kBlock = "10.1.0.0/16";
constexpr const char* kPart = "10.1.5.0/24";

/// The member a has `kBlock`, and b nothing. Both are in the alliance `home`.
class MigrationTest : public testing::Test {
 protected:
  explicit MigrationTest(std::string home_name = "north") : home(std::move(home_name)) {
    if (home != "root") {
      update_prefix("root", "europe", kAdd, kBlock);
      update_prefix("europe", "north", kAdd, kBlock);
    }
    complete_change(home, AddParticipant{"a", {parse_prefix(kBlock)}});
    complete_change(home, AddParticipant{"b"});
  }

  void complete_change(const std::string& alliance, const Change& change) {
    EXPECT_EQ(federation.run_command(alliance, change), 0) << describe_changes({change});
  }

  void update_prefix(const std::string& alliance, const char* name, PrefixAction action,
                     const char* prefix) {
    complete_change(alliance, UpdatePrefixes{name, action, {parse_prefix(prefix)}});
  }

  /// Applies the log entry that a leader proposes.
  void activate_alliance(const std::string& name) {
    Ledger& ledger = federation.get_ledger(name);
    SelfRelaxationScanner scanner;
    for (const AuditEntry& entry : ledger.audit_log) scanner.scan_entry(ledger.state, entry);
    const RequestProposal proposal{
        sign_request({"activation", {ActivateVersion{kProtocolVersion4}}}, ledger.state.id, {},
                     make_named_key("admin")),
        {.self_relaxations = scanner.list_relaxations(ledger.state)}};
    if (name == home) before_activation();
    apply_proposal(ledger, std::get<Proposal>(decode_log_entry(encode_proposal(proposal),
                                                               kRollingUpgradeVersion)));
    ASSERT_EQ(ledger.state.active_version, kProtocolVersion4);
    federation.settle_changes();
  }

  void activate_federation() {
    for (const char* name : {"north", "europe", "root"}) activate_alliance(name);
  }

  void relax_by_own_administrator() {
    EXPECT_FALSE(federation.alliances.at(home)
                     .submit_change(SetStage{"a", {}, Stage::kAnnounced}, "own")
                     .refusal);
  }

  [[nodiscard]] std::string describe_part() const {
    return federation.describe_address(parse_prefix(kPart).address);
  }

  TestFederation federation{{{"europe", "root"}, {"north", "europe"}}, kRollingUpgradeVersion};
  std::string home;
  /// Runs between the proposal and the application of the activation in `home`.
  std::function<void()> before_activation = [] {};
};

/// The alliance of the member, its stage at the exclusion, and its stage at the activation.
class ExcludedStageTest
    : public MigrationTest,
      public testing::WithParamInterface<std::tuple<std::string, Stage, Stage>> {
 protected:
  ExcludedStageTest() : MigrationTest(std::get<0>(GetParam())) {
    complete_change(home, SetStage{"a", {}, std::get<1>(GetParam())});
    update_prefix(home, "a", kExclude, kPart);
    complete_change(home, SetStage{"a"});
  }

  void check_included_stage() {
    activate_federation();
    update_prefix(home, "a", kInclude, kPart);
    EXPECT_EQ(describe_part(), fmt::format("owner=a senders=a {}", to_string(last_change.stage)));
  }

  SetStage last_change{"a", {}, std::get<2>(GetParam())};
};

TEST_P(ExcludedStageTest, IncludedAddressesHaveTheStageOfTheirMember) {
  complete_change(home, last_change);
  check_included_stage();
}

TEST_P(ExcludedStageTest, IncludedAddressesHaveTheStageThatWasOnlySavedAtTheActivation) {
  before_activation = [&] { federation.alliances.at(home).submit_change(last_change); };
  check_included_stage();
}

constexpr std::array kStages{Stage::kAnnounced, Stage::kTrial, Stage::kEnforced};
INSTANTIATE_TEST_SUITE_P(AllStages, ExcludedStageTest,
                         testing::Combine(testing::Values("root", "north"),
                                          testing::ValuesIn(kStages), testing::ValuesIn(kStages)));

TEST_F(MigrationTest, AddressesThatTheRootExcludedGetTheStageOfTheirMember) {
  complete_change("north", SetStage{"a", {}, Stage::kTrial});
  update_prefix("root", "europe", kExclude, kPart);
  activate_alliance("north");
  complete_change("north", SetStage{"a"});
  activate_alliance("europe");
  update_prefix("root", "europe", kInclude, kPart);
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
}

TEST_F(MigrationTest, ExcludedAddressesGetTheStageOfTheNearestOnes) {
  update_prefix("north", "a", kExclude, kPart);
  complete_change("north", SetStage{"a", {parse_prefix("10.1.0.0/20")}, Stage::kTrial});
  activate_federation();
  update_prefix("north", "a", kInclude, kPart);
  EXPECT_EQ(describe_part(), "owner=a senders=a trial");
}

TEST_F(MigrationTest, ActivationKeepsWithdrawnAddressesInsideAnExclusionProtected) {
  update_prefix("north", "b", kAdd, kPart);
  update_prefix("north", "a", kExclude, "10.1.4.0/23");
  complete_change("north", RemoveParticipant{"b"});
  activate_federation();
  EXPECT_EQ(describe_part(), "owner= senders= enforced");
}

TEST_F(MigrationTest, NestedPrefixIsReportedAsBlockedAtVersion3) {
  update_prefix("north", "b", kAdd, kPart);
  update_prefix("north", "a", kExclude, "10.1.4.0/24");
  complete_change("europe", AddParticipant{"c"});
  federation.run_command("europe", UpdatePrefixes{"c", kPrepareTransfer, {parse_prefix(kBlock)}});
  const Ledger& ledger = federation.get_ledger("north");
  EXPECT_EQ(make_report(ledger).restrictions.blocked, RangeSet(parse_prefix(kPart)));
}

class SelfRelaxationMigrationTest : public MigrationTest {
 protected:
  SelfRelaxationMigrationTest() {
    complete_change(home, AddAdministrator{{"own", get_key("own"), "a"}});
  }

  std::string describe_expelled_part() {
    activate_federation();
    complete_change(home, RemoveParticipant{"a"});
    return describe_part();
  }
};

TEST_F(SelfRelaxationMigrationTest, ExpulsionUndoesTheRelaxationByARevokedAdministrator) {
  relax_by_own_administrator();
  complete_change(home, RevokeAdministrator{"own"});
  EXPECT_EQ(describe_expelled_part(), "owner= senders= enforced");
}

TEST_F(SelfRelaxationMigrationTest, ExpulsionUndoesARelaxationThatOvertakesTheActivation) {
  before_activation = [&] { relax_by_own_administrator(); };
  EXPECT_EQ(describe_expelled_part(), "owner= senders= enforced");
}

TEST_F(SelfRelaxationMigrationTest, ExpulsionKeepsTheRelaxationByTheAlliance) {
  relax_by_own_administrator();
  complete_change(home, SetStage{"a", {parse_prefix(kPart)}, Stage::kAnnounced});
  EXPECT_EQ(describe_expelled_part(), "owner= senders= announced");
  EXPECT_EQ(federation.describe_address(parse_address("10.1.0.1")), "owner= senders= enforced");
}

}  // namespace
}  // namespace zanmere
