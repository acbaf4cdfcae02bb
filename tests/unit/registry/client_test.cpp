#include "registry/client.h"

#include <list>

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
const Replies kSilent(1);

bool is_probe(const Bytes& bytes) {
  const Message message = decode_message(bytes);
  const auto* request = std::get_if<LedgerRequest>(&message);
  return request != nullptr && request->is_probe;
}

class RegistryClientTest : public testing::Test {
 protected:
  /// A replica that `knows_key` answers each probe as a leader. Another takes it for a request.
  ServerAddress start_replica(const Replies& replies, bool knows_key = true) {
    const auto reply = [replies, knows_key, probe_message = encode_message(probe_reply),
                        index = std::size_t{0}](Transport& transport, ConnectionId connection,
                                                const Bytes& request) mutable {
      if (knows_key && is_probe(request)) return transport.send(connection, probe_message);
      for (const Message& message : replies[std::min(index++, replies.size() - 1)]) {
        transport.send(connection, encode_message(message));
      }
    };
    return replicas.emplace_back(NodeScript{.handle_message = reply}).get_address();
  }

  /// Returns a client of a group with one dead and one silent replica.
  RegistryClient start_group(const Replies& replies, bool knows_key = true) {
    const ServerAddress dead{{}, closed_port.get_endpoint()};
    return {{.name = "test",
             .replicas = {dead, start_replica(kSilent, false), start_replica(replies, knows_key)}},
            make_signing_key({1})};
  }

  LedgerReply probe_reply;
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
                      start_replica({{kComplete}})}}};

    const ChangeResult result =
        RegistryClient(alliance, make_signing_key({1})).submit_change(kRequest, kTestTimeout);

    ASSERT_EQ(result.outcome, ChangeOutcome::kComplete);
    const Message request = decode_message(replicas.back().get_events().messages.back());
    EXPECT_NE(verify_request(std::get<SignedRequest>(request), {}).known_position.has_value(),
              has_state);
  }
}

TEST_F(RegistryClientTest, FollowsARedirectToAReplacementReplica) {
  const RegistryClient client = start_group({{Redirect{start_replica({{kComplete}})}}});

  EXPECT_EQ(client.submit_change(kRequest, kTestTimeout).outcome, ChangeOutcome::kComplete);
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
    EXPECT_EQ(start_group(replies).submit_change(kRequest, kTestTimeout).outcome, expected_outcome);
  }
}

TEST_F(RegistryClientTest, DenialIsARefusalIfNoReplicaHasReceivedTheRequest) {
  const RegistryClient client = start_group({{kRedirect}, {kLeaderDenial}}, /*knows_key=*/false);

  EXPECT_EQ(client.submit_change(kRequest, kTestTimeout).outcome, ChangeOutcome::kRefused);
  for (ScriptedNode& replica : replicas)
    EXPECT_THAT(replica.get_events().messages, testing::Each(testing::Truly(is_probe)));
}

TEST_F(RegistryClientTest, TimeoutLeavesTheOutcomeUnknownAndNamesTheReplicas) {
  const RegistryClient client = start_group({{kRedirect}});

  const ChangeResult result = client.submit_change(kRequest, 100ms);

  EXPECT_EQ(result.outcome, ChangeOutcome::kUnknown);
  EXPECT_THAT(result.detail, HasSubstr(to_string(closed_port.get_endpoint())));
  EXPECT_THROW(std::ignore = client.read_ledger({}, 100ms), RegistryUnavailableError);
}

TEST_F(RegistryClientTest, ReadsTheLedgerUnlessTheLeaderDeniesAccess) {
  const RegistryClient client =
      start_group({{LedgerReply{.ledger = {.confirmed_revision = 5}}}, {kLeaderDenial}});

  EXPECT_EQ(client.read_ledger({}, kTestTimeout).ledger.confirmed_revision, 5);
  EXPECT_INPUT_ERROR(client.read_ledger({}, kTestTimeout), "access denied");
}

}  // namespace
}  // namespace zanmere
