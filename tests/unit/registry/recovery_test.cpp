#include "registry/recovery/recovery.h"

#include <gmock/gmock.h>

#include <map>

#include "base/error.h"
#include "support/signing.h"

namespace zanmere {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

SigningKey make_key(std::uint8_t number) { return make_signing_key(Secret{number}); }

/// Returns the keys of the replicas of one of several disjoint groups.
std::vector<SigningKey> make_group_keys(std::uint8_t group) {
  return {make_signing_key({group, 1}), make_signing_key({group, 2}), make_signing_key({group, 3})};
}

/// Returns a state whose group of replicas and whose witnesses have the given numbers.
AllianceState make_state(Revision revision, const std::vector<std::uint8_t>& witnesses = {},
                         std::uint8_t group = 1) {
  AllianceState state{.id = {7}, .name = "north", .version = {1, revision}};
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot)
    state.replicas[slot].key = make_group_keys(group)[slot].public_key;
  Participant edge{.name = std::string(kEdgeName), .kind = ParticipantKind::kEdge};
  for (const std::uint8_t number : witnesses) {
    edge.routers.push_back({.descriptor = {.name = fmt::format("w{}", number),
                                           .signing_key = make_key(number).public_key,
                                           .control = Endpoint{}}});
  }
  state.participants.push_back(edge);
  return state;
}

class RecoveryTest : public testing::Test {
 protected:
  void add_state_file(const AllianceState& state, std::uint8_t group = 1) {
    sources.signed_states.push_back({"file", sign_state(state, make_group_keys(group))});
  }

  void start_witness(std::uint8_t number, const AllianceState& state,
                     bool has_fresh_lease = false) {
    witness_states_[make_key(number).public_key] = {sign_state(state, make_group_keys(1)),
                                                    has_fresh_lease, /*is_attesting=*/true};
  }

  WitnessAnswer& get_answer(std::uint8_t number) {
    return witness_states_.at(make_key(number).public_key);
  }

  RecoveredState recover_state() {
    return find_newest_state(sources, [this](const std::vector<ServerAddress>& witnesses,
                                             const AllianceDescriptor& /*trusted*/) {
      std::vector<WitnessAnswer> states(witnesses.size());
      std::ranges::transform(witnesses, states.begin(),
                             [this](const auto& witness) { return witness_states_[witness.key]; });
      return states;
    });
  }

  void expect_refusal(const std::string& cause) {
    EXPECT_THAT([this] { recover_state(); }, ThrowsMessage<InputError>(HasSubstr(cause)));
  }

  RecoverySources sources{.descriptor = make_state(1).get_descriptor()};

 private:
  std::map<PublicKey, WitnessAnswer> witness_states_;
};

TEST_F(RecoveryTest, TakesTheNewestOfBackupAndFiles) {
  sources.backup = make_state(5);
  add_state_file(make_state(4));
  EXPECT_EQ(recover_state().state, make_state(5));
  add_state_file(make_state(9));
  add_state_file(make_state(6));
  EXPECT_EQ(recover_state().state, make_state(9));
}

TEST_F(RecoveryTest, AsksTheWitnessesOfEachNewerState) {
  sources.backup = make_state(2, {10});
  start_witness(10, make_state(3, {11}));
  start_witness(11, make_state(4, {11}));
  const RecoveredState newest = recover_state();
  EXPECT_EQ(newest.state.version.revision, 4);
  EXPECT_EQ(newest.origin, "witness w11");
  EXPECT_EQ(newest.risk, "");
}

TEST_F(RecoveryTest, ReportsARiskUnlessMoreThanHalfOfTheWitnessesAnswer) {
  sources.backup = make_state(2, {10, 11, 12, 13});
  start_witness(10, *sources.backup);
  start_witness(11, *sources.backup);
  EXPECT_EQ(recover_state().risk, "2 of 4 witnesses sent no state (w12, w13)");
  start_witness(12, *sources.backup);
  EXPECT_EQ(recover_state().risk, "");
}

TEST_F(RecoveryTest, WitnessesThatCannotAttestAreNoEvidence) {
  sources.backup = make_state(2, {10, 11, 12});
  for (const std::uint8_t number : {10, 11, 12}) {
    start_witness(number, *sources.backup);
    get_answer(number).is_attesting = number == 10;
  }
  EXPECT_EQ(recover_state().risk, "2 of 3 witnesses sent no state that they can attest (w11, w12)");
}

TEST_F(RecoveryTest, StateFileSelectsOneOfTwoHistories) {
  AllianceState kept = make_state(3, {10, 11, 12});
  AllianceState fork = make_state(4, {10, 11, 12});
  kept.branches = {{3, BranchId{1}}};
  fork.branches = {{3, BranchId{2}}};
  sources.backup = make_state(2, {10, 11, 12});
  start_witness(10, kept);
  start_witness(11, kept);
  start_witness(12, fork);
  expect_refusal("witness w10 and witness w12 have different histories");
  add_state_file(kept);
  EXPECT_EQ(recover_state().state, kept);
  EXPECT_EQ(recover_state().risk, "");
  sources.backup = fork;
  expect_refusal("leave the backup out");
}

TEST_F(RecoveryTest, UnverifiedBackupSuppliesNoState) {
  sources.descriptor.state_digest.emplace();
  sources.backup = make_state(5, {10});
  sources.backup->name = "altered";
  sources.is_backup_verified = false;
  expect_refusal("the backup has the newest state");
  add_state_file(make_state(4, {10}));
  expect_refusal("the backup has the newest state");
  add_state_file(make_state(5, {10}));
  start_witness(10, make_state(5, {10}));
  const RecoveredState newest = recover_state();
  EXPECT_THAT(newest.risk, HasSubstr("signed the backup"));
  const Ledger ledger = make_recovered_ledger({*sources.backup}, newest, sources.descriptor,
                                              newest.state.replicas, {});
  EXPECT_EQ(ledger.state.name, "north");
}

TEST_F(RecoveryTest, TakesTheMedianOfTheWitnessClocks) {
  using std::chrono::hours;
  sources.backup = make_state(2, {10, 11, 12});
  for (const std::uint8_t number : {10, 11, 12}) {
    start_witness(number, *sources.backup);
    get_answer(number).clock_offset = hours(number == 10 ? 0 : -48);
  }
  EXPECT_EQ(recover_state().clock_offset, hours(-48));
}

TEST_F(RecoveryTest, BordersThatAreNoQuorumNeedAFreshLease) {
  AllianceState& state = sources.backup.emplace(make_state(2, {10, 11, 12}));
  state.witness_selection.emplace();
  for (const std::uint32_t number : {20, 21}) {
    state.participants.push_back({.id = ParticipantId{number}, .routers = {{RouterId{number}}}});
    state.witness_selection->auxiliary_routers.push_back(RouterId{number});
  }
  start_witness(10, state);
  start_witness(11, state);
  EXPECT_EQ(recover_state().risk, "1 of 3 witnesses sent no state (w12)");
  start_witness(11, state, /*has_fresh_lease=*/true);
  EXPECT_EQ(recover_state().risk, "");
}

TEST_F(RecoveryTest, ReportsARiskWithoutWitnessesOrWithANewerDescriptor) {
  sources.backup = make_state(2);
  EXPECT_THAT(recover_state().risk, HasSubstr("no witness"));
  sources.descriptor.version.revision = 3;
  EXPECT_THAT(recover_state().risk, HasSubstr("the descriptor is newer"));
}

TEST_F(RecoveryTest, TrustFollowsReplicaReplacement) {
  add_state_file(make_state(5, {}, 2), 2);
  expect_refusal("too few trusted replicas signed it");
  add_state_file(make_state(4, {}, 2), 1);
  EXPECT_EQ(recover_state().state.version.revision, 5);
  add_state_file(make_state(6), 1);
  expect_refusal("too few trusted replicas signed it");
}

TEST_F(RecoveryTest, RefusesAStateThatOneReplicaHasSigned) {
  sources.signed_states.push_back({"file", sign_state(make_state(9), {make_group_keys(1)[0]})});
  expect_refusal("too few trusted replicas signed it");
}

TEST_F(RecoveryTest, AcceptsAFileOfFormatVersion1UnlessItClaimsToFollowACertifiedState) {
  auto state = std::make_shared<SignedState>(encode_state(make_state(9)));
  state->sole_signer = make_group_keys(1)[0].public_key;
  sources.signed_states.push_back({"file", state});
  EXPECT_EQ(recover_state().state.version.revision, 9);
  add_state_file(make_state(4));
  expect_refusal("too few trusted replicas signed it");
}

TEST(RecoveredLedgerTest, ServesAWitnessThatWasRevokedAfterTheBackup) {
  const Ledger backup{make_state(2, {10, 11, 12})};
  AllianceState newest = make_state(3, {10, 11});
  newest.earlier_witness_sets = {make_witness_set(backup.state)};
  EXPECT_THAT(
      make_recovered_ledger(backup, {.state = newest}, {}, newest.replicas, {}).revoked_keys,
      testing::ElementsAre(testing::Field(&RevokedKey::key, make_key(12).public_key)));
}

TEST(RecoveryCertificateTest, NeedsTwoReplicaKeysOrTheRecoveryKey) {
  const std::vector<SigningKey> old_keys = make_group_keys(1);
  AllianceState state = make_state(5);
  state.recovery_key = make_key(9).public_key;
  const std::pair<std::vector<SigningKey>, bool> test_cases[] = {
      {{}, false},
      {{old_keys[0], old_keys[0]}, false},
      {make_group_keys(2), false},
      {{old_keys[0], old_keys[2]}, true},
      {{make_key(9)}, true}};
  for (const auto& [keys, expected] : test_cases) {
    Ledger ledger = recover_ledger({}, state, make_state(0, {}, 2).replicas, {});
    AllianceDescriptor trusted = state.get_descriptor();
    EXPECT_EQ(certify_recovery(ledger, trusted, keys), expected);
    follow_successions(trusted, ledger.proof.chain.successions);
    EXPECT_EQ(trusted.replicas == ledger.state.replicas, expected);
  }
}

TEST_F(RecoveryTest, RefusesMissingAndForeignStates) {
  expect_refusal("needs a backup");
  sources.backup = make_state(2);
  sources.backup->id = {8};
  expect_refusal("another alliance");
}

}  // namespace
}  // namespace zanmere
