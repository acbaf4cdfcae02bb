// What a faulty leader can put into the log.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "alliance/ancestry.h"
#include "ledger/audit/audit_verifier.h"
#include "ledger/core/ledger_encoder.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Returns whether `proposal` changes the state of `alliance`.
bool has_effect(TestAlliance& alliance, const Proposal& proposal) {
  const Version version = alliance.ledger.state.version;
  try {
    apply_proposal(alliance.ledger, proposal);
  } catch (const InputError&) {
    EXPECT_EQ(alliance.ledger.state.version, version);
  }
  return alliance.ledger.state.version != version;
}

class ProposalTest : public testing::Test {
 protected:
  [[nodiscard]] RequestProposal make_request(const Change& change, WallTime time = {},
                                             std::optional<HistoryPosition> known_position = {}) {
    const ChangeRequest request{fmt::format("signed-{}", ++root.request_count), {change}};
    return {
        sign_request(request, root.ledger.state.id, time, make_named_key("admin"), known_position)};
  }

  [[nodiscard]] const Participant& get_child(std::string_view name = "east") const {
    return *root.ledger.state.find_participant(name);
  }

  [[nodiscard]] GrantProposal make_signed_grant(const std::vector<std::string>& signers,
                                                std::string_view child = "east") const {
    SignedState state = *LedgerEncoder().encode_ledger_state(root.ledger);
    for (const auto& signer : signers) add_signature(state.certificate, make_named_key(signer));
    const Delegation delegation = derive_delegation(state.state, get_child(child));
    return make_grant_proposal(make_grant(east.ledger.state, state.state, delegation), state,
                               get_child(child));
  }

  /// Returns a report of `east` that excludes `prefix`. Each signer has a revision of its own.
  [[nodiscard]] ReportProposal make_signed_report(
      const char* prefix, const std::array<std::pair<std::string, Revision>, 2>& signers) const {
    ReportProposal proposal{
        {get_child().id, {{}, {}, get_child().replica_keys, RangeSet(parse_prefix(prefix))}}};
    ChildReport& report = proposal.command.report;
    std::ranges::transform(signers, proposal.signatures.begin(), [&](const auto& signer) {
      report.child_version = {1, signer.second};
      const SigningKey key = make_named_key(signer.first);
      return ReportSignature{report.child_version,
                             {key.public_key, sign_report(report, root.ledger.state.id, key)}};
    });
    return proposal;
  }

  TestAlliance root{"root", {add_child("east", "10.0.0.0/8"), add_child("west", "11.0.0.0/8")}};
  TestAlliance east{"east", {}, &root};
};

// Expected to fail: this is a limit of the threat model (docs/trust.md).
TEST_F(ProposalTest, ConfirmationNeedsMoreThanTheLeadersWord) {
  const auto outcome = apply_proposal(root.ledger, make_request(RemoveParticipant{"west"}));
  ASSERT_LT(root.ledger.confirmed_revision, outcome->revision);

  apply_proposal(root.ledger, Command(RecordProgress{.confirmed_revision = outcome->revision}));

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(root.ledger.confirmed_revision, outcome->revision), "");
}

TEST_F(ProposalTest, RequestNeedsTheSignatureOfItsActorForThisAlliance) {
  const ChangeRequest request{"key", {RotateSeed{}}};
  RequestProposal forgery{
      sign_request(request, root.ledger.state.id, {}, make_named_key("root-0"))};
  EXPECT_FALSE(has_effect(root, forgery));
  forgery.request.signature.signer = get_key("admin");
  EXPECT_FALSE(has_effect(root, forgery));
  EXPECT_FALSE(has_effect(root, SubmitRequest{get_key("admin"), request}));
  EXPECT_FALSE(has_effect(east, make_request(RotateSeed{})));
  EXPECT_TRUE(has_effect(root, make_request(RotateSeed{})));
}

TEST_F(ProposalTest, UnsignedEntriesCountOnlyUntilTheFirstProposal) {
  root.ledger.guard.requires_signatures = false;
  const auto remove_child = [&](const std::string& name) {
    apply_unsigned_command(root.ledger,
                           SubmitRequest{get_key("admin"), {name, {RemoveParticipant{name}}}});
    return root.ledger.state.find_participant(name) == nullptr;
  };
  EXPECT_TRUE(remove_child("east"));
  EXPECT_TRUE(has_effect(root, CertificateProposal{}));
  EXPECT_FALSE(remove_child("west"));
}

TEST_F(ProposalTest, RequestFromBeforeARecoveryWithoutBackupIsNotSavedAgain) {
  const RequestProposal request = make_request(RotateSeed{}, WallTime(1h));
  ASSERT_TRUE(has_effect(root, request));
  root.ledger = recover_ledger({}, root.ledger.state, root.ledger.state.replicas, WallTime(2h));
  EXPECT_FALSE(has_effect(root, request));
  EXPECT_TRUE(has_effect(root, make_request(RotateSeed{}, WallTime(2h))));
}

TEST_F(ProposalTest, RequestIsNotSavedAgainByASnapshotWithoutItsAuditEntry) {
  const Ledger initial_ledger = root.ledger;
  const auto forget_audit_log = [&] {
    const Ledger genuine = std::exchange(root.ledger, initial_ledger);
    root.ledger.state = genuine.state;
    root.ledger.guard = genuine.guard;
  };
  const RequestProposal request = make_request(RotateSeed{}, WallTime(1s));
  ASSERT_TRUE(has_effect(root, request));
  forget_audit_log();
  EXPECT_FALSE(has_effect(root, request));

  for (WallTime time(2s); root.ledger.guard.expired_times.empty(); time += 1s)
    ASSERT_TRUE(has_effect(root, make_request(RotateSeed{}, time)));
  forget_audit_log();
  EXPECT_FALSE(has_effect(root, request));
}

TEST_F(ProposalTest, RevisionOfTheRecoveredRegistryDatesARequestWithoutAClock) {
  const AllianceState lost = root.ledger.state;
  const Ledger other = recover_ledger({}, lost, lost.replicas, WallTime(47h));
  root.ledger = recover_ledger({}, lost, lost.replicas, WallTime(48h));
  const auto is_saved = [&](const HistoryPosition& known_position) {
    return has_effect(root, make_request(RotateSeed{}, WallTime(1h), known_position));
  };
  HistoryPosition future = get_position(root.ledger.state);
  ++future.version.revision;
  EXPECT_FALSE(is_saved(get_position(lost)));
  EXPECT_FALSE(is_saved(get_position(other.state)));
  EXPECT_FALSE(is_saved(future));
  EXPECT_TRUE(is_saved(get_position(root.ledger.state)));
}

TEST_F(ProposalTest, RequestThatNamesARevisionIsNeverSavedAgain) {
  const RequestProposal request =
      make_request(RotateSeed{}, WallTime(20h), get_position(root.ledger.state));
  ASSERT_TRUE(has_effect(root, request));
  for (WallTime time(1s); root.ledger.guard.expired_times.empty(); time += 1s) {
    ASSERT_TRUE(has_effect(root, make_request(RotateSeed{}, time)));
    root.ledger.audit_log.clear();
    root.ledger.refusals.clear();
    ASSERT_FALSE(has_effect(root, request));
  }
  EXPECT_TRUE(
      has_effect(root, make_request(RotateSeed{}, WallTime(1h), get_position(root.ledger.state))));
}

TEST_F(ProposalTest, GrantNeedsTheParentsCertificateForThisChild) {
  const GrantProposal old_grant = make_signed_grant({"root-0", "root-1"});
  root.submit_change(UpdatePrefixes{"east", PrefixAction::kAdd, {parse_prefix("12.0.0.0/8")}});
  const GrantProposal grant = make_signed_grant({"root-0", "root-1"});
  GrantProposal altered = grant;
  altered.command.ranges.added = RangeSet(parse_prefix("11.0.0.0/8"));

  EXPECT_FALSE(has_effect(east, grant.command));
  EXPECT_FALSE(has_effect(east, make_signed_grant({"root-0", "east-0"})));
  EXPECT_FALSE(has_effect(east, make_signed_grant({"root-0", "root-1"}, "west")));
  EXPECT_FALSE(has_effect(east, altered));
  altered.grant_digests = {
      digest_grant(make_granted_state(east.ledger.state, altered.command), altered.replica_keys)};
  EXPECT_FALSE(has_effect(east, altered));
  EXPECT_TRUE(has_effect(east, grant));

  GrantProposal rollback = old_grant;
  rollback.command.base = east.ledger.state.get_grant_version();
  rollback.command.protected_ranges.removed = grant.command.protected_ranges.added;
  rollback.command.unsettled.removed = grant.command.unsettled.added;
  EXPECT_FALSE(has_effect(east, rollback));
}

TEST_F(ProposalTest, ReportNeedsTwoReplicasOfTheChildAndTheLowerVersionCounts) {
  const ReportProposal first =
      make_signed_report("10.1.0.0/16", {{{"east-0", 999}, {"east-1", 2}}});
  EXPECT_FALSE(has_effect(root, first.command));
  for (const char* signer : {"east-0", "west-0", "root-0"})
    EXPECT_FALSE(
        has_effect(root, make_signed_report("10.1.0.0/16", {{{"east-0", 2}, {signer, 2}}})));
  ReportProposal altered = first;
  altered.command.report.replica_keys[2] = get_key("attacker");
  EXPECT_FALSE(has_effect(root, altered));

  EXPECT_TRUE(has_effect(root, first));
  EXPECT_TRUE(
      has_effect(root, make_signed_report("10.2.0.0/16", {{{"east-1", 3}, {"east-2", 4}}})));
  root.ledger.children.clear();
  EXPECT_FALSE(has_effect(root, first));
}

TEST_F(ProposalTest, ParentFollowsOnlyACertifiedReplacement) {
  east.submit_change(ReplaceReplica{0, {get_key("new"), {.port = 9}}});
  const auto make_succession = [&](const std::string& signer) {
    const std::vector keys{make_named_key("east-1"), make_named_key(signer)};
    return ChildSuccessionProposal{get_child().id,
                                   {sign_state(east.ledger.state, keys)->certificate}};
  };
  EXPECT_FALSE(has_effect(root, make_succession("new")));
  EXPECT_TRUE(has_effect(root, make_succession("east-2")));
  EXPECT_EQ(get_child().replica_keys.front(), get_key("new"));
}

TEST_F(ProposalTest, LedgerFromTheLeaderMustBeTheCertifiedOne) {
  const AllianceDescriptor trusted = root.ledger.state.get_descriptor();
  root.ledger.proof.chain = make_signed_grant({"root-0"}).chain;
  EXPECT_THROW(verify_ledger(root.ledger, trusted), InputError);
  root.ledger.proof.chain = make_signed_grant({"root-0", "root-2"}).chain;
  verify_ledger(root.ledger, trusted);
  Ledger shortened = root.ledger;
  shortened.audit_log.pop_back();
  EXPECT_THROW(verify_ledger(shortened, trusted), InputError);
  root.ledger.state.administrators.push_back({"attacker", get_key("attacker")});
  EXPECT_THROW(verify_ledger(root.ledger, trusted), InputError);
}

TEST_F(ProposalTest, AuditEntryMustMatchItsSignedRequest) {
  const AuditEntry genuine{.actor = "admin",
                           .actor_key = get_key("admin"),
                           .description = "member remove east",
                           .idempotency_key = "signed-1",
                           .request = make_request(RemoveParticipant{"east"}).request};
  std::vector forgeries(5, genuine);
  forgeries[0].request.reset();
  forgeries[1].description = "member remove west";
  forgeries[2].actor_key = get_key("other");
  forgeries[3].idempotency_key = "other";
  forgeries[4].request->signature.signature[0] ^= 1;

  AuditVerifier verifier(root.ledger.state.id);
  EXPECT_EQ(verifier.verify_entry(forgeries[0]), SignatureStatus::kUnsigned);
  EXPECT_EQ(verifier.verify_entry(genuine), SignatureStatus::kValid);
  for (const AuditEntry& forgery : forgeries)
    EXPECT_EQ(verifier.verify_entry(forgery), SignatureStatus::kInvalid);
}

}  // namespace
}  // namespace zanmere
