// An overloaded registry must not cause more work than a healthy one.

#include <gtest/gtest.h>

#include "control/subscription.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class OverloadTest : public testing::Test, public Transport {
 public:
  ConnectionId connect(const ServerAddress& /*server*/) override {
    return ConnectionId{++connection_count};
  }
  void send(ConnectionId connection, Bytes message) override {
    messages.emplace_back(connection, decode_message(message));
  }
  void admit(ConnectionId /*connection*/, const KeyLimits& /*limits*/) override {}
  void close(ConnectionId /*connection*/) override { ++closed_count; }

 protected:
  /// Answers lease requests for `duration`. The first connection leads, and answers late.
  void serve_subscription(Duration duration, Duration leader_delay) {
    for (const BootTime end = now + duration; now < end; now += 100ms) {
      subscription.poll(now);
      for (const auto& [connection, message] : std::exchange(messages, {})) {
        const auto* request = std::get_if<LeaseRequest>(&message);
        if (request == nullptr) continue;
        const bool is_leader = connection == ConnectionId{1};
        LeaseReply reply{request->nonce};
        (is_leader ? reply.version : reply.applied_version) = alliance.ledger.state.version;
        replies.insert({is_leader ? now + leader_delay : now, {connection, reply}});
      }
      while (!replies.empty() && replies.begin()->first <= now) {
        const auto [connection, reply] = replies.extract(replies.begin()).mapped();
        subscription.handle_message(connection, encode_message(reply), now);
      }
    }
  }

  TestAlliance alliance{"root", {}};
  Subscription subscription{get_key("a"), alliance.ledger.state.get_descriptor(), *this,
                            [](const auto& /*state*/) {}, 1};
  BootTime now;
  std::uint64_t connection_count = 0;
  std::uint64_t closed_count = 0;
  std::vector<std::pair<ConnectionId, Message>> messages;
  std::multimap<BootTime, std::pair<ConnectionId, LeaseReply>> replies;
};

TEST_F(OverloadTest, SlowLeaderCausesNoRepeatedHandshakes) {
  subscription.adopt_state(sign_state(alliance.ledger.state, {}));
  serve_subscription(60s, 20s);
  serve_subscription(60s, 2s);
  EXPECT_EQ(connection_count, kReplicaCount);
  serve_subscription(20s, 0s);
  EXPECT_EQ(closed_count, 0);
}

TEST_F(OverloadTest, NewConnectionOfALaggingPeerGetsADelta) {
  StatePublisher publisher(*this);
  StateFeed feed;
  for (int index = 0; index < 10; ++index) {
    publisher.set_state(sign_state(alliance.ledger.state, {}), kReplicaHistoryLength);
    const StateCertificate certificate = publisher.get_certificate();
    if (index == 0) feed.record_position(certificate.version, certificate.digest);
    alliance.submit_change(RotateSeed{});
  }
  publisher.send_update(ConnectionId{1}, feed);
  EXPECT_EQ(std::get<StateUpdate>(messages.at(0).second).base_digest, feed.digest);
}

}  // namespace
}  // namespace zanmere
