#include "registry/client/client.h"

#include <gtest/gtest-spi.h>

#include <atomic>
#include <list>

#include "platform/clock.h"
#include "support/input_error.h"
#include "support/scripted_node.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// The replies to each successive request. The last element repeats.
using Replies = std::vector<std::vector<Message>>;

const ChangeRequest kRequest{"key-1", {RemoveParticipant{"as64500"}}};
const Message kRedirect = Redirect{};
const Message kSaved = ChangeReply{ChangeStatus::kSaved, 7, "waiting for b0"};
const Message kComplete = ChangeReply{ChangeStatus::kComplete, 7};
const Message kRefused = ChangeReply{ChangeStatus::kRefused, 0, "no such member"};
const Message kUnrecordedRefusal = ChangeReply{.is_unrecorded = true};
const Message kLeaderDenial = AccessDenied{.is_leader = true};
const Message kSavedReceipt = Receipt{.status = ChangeStatus::kSaved, .revision = 7};
const Message kCompleteReceipt = Receipt{.status = ChangeStatus::kComplete, .revision = 7};
const Message kRefusedReceipt = Receipt{.status = ChangeStatus::kRefused};
/// For a call that cannot end earlier.
constexpr Duration kShortTimeout = 1s;

bool is_probe(const Bytes& bytes) {
  const Message message = decode_message(bytes);
  const auto* request = std::get_if<LedgerRequest>(&message);
  return request != nullptr && request->is_probe;
}

bool is_receipt_request(const Bytes& bytes) {
  return std::holds_alternative<ReceiptRequest>(decode_message(bytes));
}

class RegistryClientTest : public testing::Test {
 protected:
  /// A replica that `knows_key` answers each probe as a leader. Another takes it for a request.
  ServerAddress start_replica(const Replies& replies, bool knows_key = true) {
    const auto reply = [this, replies, knows_key, probe_message = encode_message(probe_reply),
                        index = std::size_t{0}](Transport& transport, ConnectionId connection,
                                                const Bytes& request) mutable {
      if (is_receipt_request(request)) return;
      if (knows_key && is_probe(request)) return transport.send(connection, probe_message);
      for (const Message& message : replies[std::min(index++, replies.size() - 1)]) {
        // The client sends its third probe only after it has read the follower's receipts.
        const auto* change_reply = std::get_if<ChangeReply>(&message);
        if (change_reply != nullptr && change_reply->status == ChangeStatus::kSaved) {
          EXPECT_TRUE(wait_until([this] { return follower_probe_count >= 3; }));
        }
        transport.send(connection, encode_message(message));
      }
    };
    return replicas.emplace_back(NodeScript{.handle_message = reply}).get_address();
  }

  /// The replica answers a `ReceiptRequest` with `receipts`, and all else with `follower_reply`.
  ServerAddress start_follower() {
    follower_probe_count = 0;
    const auto reply = [this, receipts = receipts, follower_reply = follower_reply](
                           Transport& transport, ConnectionId connection, const Bytes& request) {
      const bool is_asked = is_receipt_request(request);
      follower_probe_count += is_asked ? 0 : 1;
      for (const Message& message : is_asked ? receipts : std::vector{follower_reply})
        transport.send(connection, encode_message(message));
    };
    return replicas.emplace_back(NodeScript{.handle_message = reply}).get_address();
  }

  /// Returns a client of a group with one dead replica and one follower.
  RegistryClient start_group(const Replies& replies, bool knows_key = true) {
    replicas.clear();
    const ServerAddress dead{{}, closed_port.get_endpoint()};
    return {
        {.name = "test", .replicas = {dead, start_follower(), start_replica(replies, knows_key)}},
        make_signing_key({1})};
  }

  LedgerReply probe_reply;
  Message follower_reply = kRedirect;
  std::vector<Message> receipts{kCompleteReceipt};
  std::atomic<int> follower_probe_count = 0;
  LoopbackSocket closed_port;
  std::list<ScriptedNode> replicas;
};

TEST_F(RegistryClientTest, RepeatsTheSameRequestThroughAnElection) {
  const RegistryClient client = start_group({{kRedirect}, {AccessDenied{}}, {kComplete}});

  const ChangeResult result = client.submit_change(kRequest, kTestTimeout);

  EXPECT_EQ(result.outcome, ChangeOutcome::kComplete);
  EXPECT_EQ(result.revision, 7);
  std::vector<Bytes> messages = replicas.back().get_events().messages;
  std::erase_if(messages, is_probe);
  std::erase_if(messages, is_receipt_request);
  EXPECT_EQ(messages, std::vector(3, messages.at(0)));
  const auto request = std::get<SignedRequest>(decode_message(messages.at(0)));
  EXPECT_EQ(verify_request(request, {}).request.idempotency_key, kRequest.idempotency_key);
}

TEST_F(RegistryClientTest, DatesNoRequestForALeaderThatTakesTheProbeForARead) {
  const std::array keys{make_signing_key({2}), make_signing_key({3})};
  for (const SigningKey& key : keys) add_signature(probe_reply.ledger.proof.chain.newest, key);
  for (const bool has_state : {false, true}) {
    probe_reply.ledger.state.participants.resize(has_state ? 1 : 0);
    const AllianceDescriptor alliance{
        .version = {1, 1},
        .replicas = {{{keys[0].public_key, closed_port.get_endpoint()},
                      {keys[1].public_key, closed_port.get_endpoint()},
                      start_replica({{kRefused}})}}};

    const ChangeResult result =
        RegistryClient(alliance, make_signing_key({1})).submit_change(kRequest, kTestTimeout);

    ASSERT_EQ(result.outcome, ChangeOutcome::kRefused);
    const Message request = decode_message(replicas.back().get_events().messages.back());
    EXPECT_NE(verify_request(std::get<SignedRequest>(request), {}).known_position.has_value(),
              has_state);
  }
}

TEST_F(RegistryClientTest, FollowsARedirectToAReplacementReplica) {
  const ServerAddress leader = start_replica({{kComplete}});
  follower_reply = Redirect{.leader = leader, .release = get_own_release()};
  const AllianceDescriptor alliance{
      .replicas = {{{{}, closed_port.get_endpoint()}, start_follower(), start_follower()}}};

  EXPECT_EQ(
      RegistryClient(alliance, make_signing_key({1})).submit_change(kRequest, kTestTimeout).outcome,
      ChangeOutcome::kComplete);
}

TEST_F(RegistryClientTest, FindsTheSecondReplicaThroughTheSuccessionsOfAnOldDescriptor) {
  const std::array keys{make_signing_key({2}), make_signing_key({3})};
  StateCertificate succession{.version = {1, 2}, .replicas = {start_follower()}};
  for (const SigningKey& key : keys) add_signature(succession, key);
  probe_reply.ledger.proof.chain.successions = {succession};
  const AllianceDescriptor alliance{.version = {1, 1},
                                    .replicas = {{{keys[0].public_key, closed_port.get_endpoint()},
                                                  {keys[1].public_key, closed_port.get_endpoint()},
                                                  start_replica({{kComplete}})}}};

  EXPECT_EQ(
      RegistryClient(alliance, make_signing_key({1})).submit_change(kRequest, kTestTimeout).outcome,
      ChangeOutcome::kComplete);
}

TEST_F(RegistryClientTest, ReportsNoOutcomeThatOneReplicaAloneClaims) {
  const std::pair<Replies, std::vector<Message>> test_cases[] = {
      {{{kComplete}}, {}},
      {{{kComplete}}, {kRefusedReceipt}},
      {{{kComplete}}, {Receipt{.status = ChangeStatus::kComplete, .revision = 8}}},
      {{{kComplete, kCompleteReceipt}}, {}},
      {{{kRedirect}, {kRefused}}, {kCompleteReceipt}},
  };
  for (const auto& [replies, follower_receipts] : test_cases) {
    receipts = follower_receipts;
    EXPECT_EQ(start_group(replies).submit_change(kRequest, kShortTimeout).outcome,
              ChangeOutcome::kUnknown);
  }
}

TEST_F(RegistryClientTest, ReportsNoCompletionThatTheSecondReplicaLacks) {
  receipts = {kSavedReceipt};

  EXPECT_NE(start_group({{kComplete}}).submit_change(kRequest, kShortTimeout).outcome,
            ChangeOutcome::kComplete);
}

TEST_F(RegistryClientTest, ServerThatAReplicaNamesAsTheLeaderIsNoSecondReplica) {
  follower_reply = Redirect{start_replica({{kComplete}})};
  const ServerAddress dead{{}, closed_port.get_endpoint()};
  const RegistryClient client({.replicas = {dead, dead, start_follower()}}, make_signing_key({1}));

  EXPECT_EQ(client.submit_change(kRequest, kShortTimeout).outcome, ChangeOutcome::kUnknown);
}

TEST_F(RegistryClientTest, ClaimOfAnEarlierReleaseReplacesNoReceipt) {
  follower_reply = Redirect{.release = {{0, 3, 0}, kRollingUpgradeVersion}};
  receipts = {};

  EXPECT_EQ(start_group({{kComplete}}).submit_change(kRequest, kShortTimeout).outcome,
            ChangeOutcome::kUnknown);
}

TEST_F(RegistryClientTest, DenialReplacesTheReceiptOnlyIfTheRequestCanRevokeItsKey) {
  follower_reply = AccessDenied{};
  const RegistryClient client = start_group({{kComplete}});

  EXPECT_EQ(client.submit_change(kRequest, kShortTimeout).outcome, ChangeOutcome::kUnknown);
  EXPECT_EQ(client.submit_change({"key-2", {RevokeAdministrator{"own"}}}, kTestTimeout).outcome,
            ChangeOutcome::kComplete);
}

TEST_F(RegistryClientTest, ReportsEachNewProgressOnce) {
  const RegistryClient client = start_group({{kSaved, kRedirect}, {kSaved, kComplete}});
  std::vector<std::string> details;

  const ChangeResult result = client.submit_change(kRequest, kTestTimeout, [&](const auto& saved) {
    details.push_back(saved.detail);
    return true;
  });

  EXPECT_EQ(result.outcome, ChangeOutcome::kComplete);
  EXPECT_THAT(details, testing::ElementsAre("waiting for b0"));
}

TEST_F(RegistryClientTest, StopsWaitingWhenTheProgressHandlerSaysSo) {
  const ChangeResult result =
      start_group({{kSaved, kComplete}}).submit_change(kRequest, kTestTimeout, [](auto&) {
        return false;
      });

  EXPECT_EQ(result.outcome, ChangeOutcome::kSaved);
  EXPECT_EQ(result.detail, "waiting for b0");
}

TEST_F(RegistryClientTest, ReportsARefusalOnlyIfNothingCanHaveChanged) {
  const std::pair<Replies, ChangeOutcome> test_cases[] = {
      {{{kRefused}}, ChangeOutcome::kRefused},
      {{{ChangeReply{ChangeStatus::kThrottled}}}, ChangeOutcome::kUnknown},
      {{{kLeaderDenial}}, ChangeOutcome::kUnknown},
      {{{kUnrecordedRefusal}}, ChangeOutcome::kRefused},
      {{{kRedirect}, {kUnrecordedRefusal}}, ChangeOutcome::kUnknown},
      {{{kRedirect}, {kRefused}}, ChangeOutcome::kRefused},
      {{{kRedirect}, {kLeaderDenial}}, ChangeOutcome::kUnknown},
      {{{kSaved, kRedirect}, {kLeaderDenial}}, ChangeOutcome::kSaved},
      {{{kSaved, kRedirect}, {kRefused}}, ChangeOutcome::kSaved},
  };
  for (const auto& [replies, expected_outcome] : test_cases) {
    receipts = {expected_outcome == ChangeOutcome::kSaved ? kSavedReceipt : kRefusedReceipt};
    EXPECT_EQ(start_group(replies).submit_change(kRequest, kTestTimeout).outcome, expected_outcome);
  }
}

TEST_F(RegistryClientTest, ReportsTheRefusalOfARepeatedRequestThatASecondReplicaHasRecorded) {
  receipts = {kRefusedReceipt};

  EXPECT_EQ(start_group({{kRedirect}, {kRefused}}).submit_change(kRequest, kTestTimeout).outcome,
            ChangeOutcome::kRefused);
}

TEST_F(RegistryClientTest, DenialIsARefusalIfNoReplicaHasReceivedTheRequest) {
  const RegistryClient client = start_group({{kRedirect}, {kLeaderDenial}}, /*knows_key=*/false);

  EXPECT_EQ(client.submit_change(kRequest, kTestTimeout).outcome, ChangeOutcome::kRefused);
  for (ScriptedNode& replica : replicas)
    for (const Bytes& message : replica.get_events().messages)
      EXPECT_FALSE(std::holds_alternative<SignedRequest>(decode_message(message)));
}

TEST_F(RegistryClientTest, TimeoutLeavesTheOutcomeUnknownAndNamesTheReplicas) {
  const RegistryClient client = start_group({{kRedirect}});

  const ChangeResult result = client.submit_change(kRequest, 100ms);

  EXPECT_EQ(result.outcome, ChangeOutcome::kUnknown);
  EXPECT_THAT(result.detail, HasSubstr(to_string(closed_port.get_endpoint())));
  EXPECT_THROW(std::ignore = client.read_ledger({}, 100ms), RegistryUnavailableError);
}

// Expected to fail: this is a limit of the threat model (docs/trust.md).
TEST_F(RegistryClientTest, ReturnsNoLedgerThatOneReplicaAloneClaims) {
  const RegistryClient client = start_group({{LedgerReply{.ledger = {.confirmed_revision = 5}}}});

  EXPECT_NONFATAL_FAILURE(
      EXPECT_THROW(std::ignore = client.read_ledger({}, kTestTimeout), RegistryUnavailableError),
      "throws nothing");
}

TEST_F(RegistryClientTest, ReadsTheLedgerUnlessTheLeaderDeniesAccess) {
  const RegistryClient client =
      start_group({{LedgerReply{.ledger = {.confirmed_revision = 5}}}, {kLeaderDenial}});

  EXPECT_EQ(client.read_ledger({}, kTestTimeout).ledger.confirmed_revision, 5);
  EXPECT_INPUT_ERROR(client.read_ledger({}, kTestTimeout), "access denied");
}

TEST_F(RegistryClientTest, ChangeUsesTheConnectionsOfThePrecedingReads) {
  const RegistryClient client = start_group({{LedgerReply{}}, {LedgerReply{}}, {kComplete}});
  const BootTime start_time = read_boot_clock();

  std::ignore = client.read_ledger({}, kTestTimeout);
  std::ignore = client.read_ledger({}, kTestTimeout);
  EXPECT_EQ(client.submit_change(kRequest, kTestTimeout).outcome, ChangeOutcome::kComplete);

  // The client replaces connections that have been idle for a second.
  const std::size_t max_connection_count = 1 + (read_boot_clock() - start_time) / 1s;
  for (ScriptedNode& replica : replicas)
    EXPECT_LE(replica.get_events().accepted_keys.size(), max_connection_count);
}

TEST_F(RegistryClientTest, LateReplyToAnEarlierReadDoesNotAnswerTheNextOne) {
  std::atomic<bool> has_late_read = false;
  std::atomic<bool> is_first_read_finished = false;
  // Replies once with each of `revisions`, and delays the first reply until `is_due`.
  const auto start_leader = [&](std::vector<Revision> revisions, std::function<bool()> is_due) {
    const auto reply = [revisions, is_due, index = std::size_t{0}](
                           Transport& transport, ConnectionId connection, const Bytes&) mutable {
      EXPECT_TRUE(wait_until(is_due));
      if (index == revisions.size()) return;
      transport.send(connection,
                     encode_message(LedgerReply{{.confirmed_revision = revisions[index++]}}));
    };
    return replicas.emplace_back(NodeScript{.handle_message = reply}).get_address();
  };
  const ServerAddress prompt = start_leader({5}, [&] { return has_late_read.load(); });
  const ServerAddress late = start_leader({4, 6}, [&] {
    has_late_read = true;
    return is_first_read_finished.load();
  });
  const RegistryClient client({.replicas = {{{{}, closed_port.get_endpoint()}, prompt, late}}},
                              make_signing_key({1}));

  EXPECT_EQ(client.read_ledger({}, kTestTimeout).ledger.confirmed_revision, 5);
  is_first_read_finished = true;
  EXPECT_EQ(client.read_ledger({}, kTestTimeout).ledger.confirmed_revision, 6);
  replicas.clear();
}

}  // namespace
}  // namespace zanmere
