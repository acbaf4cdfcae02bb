#include <gtest/gtest.h>

#include "control/router_agent.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

constexpr ConnectionId kLeaderConnection{1};

class RouterReportTest : public testing::Test, public Transport, public Enforcer {
 public:
  ConnectionId connect(const ServerAddress& /*server*/) override {
    return ConnectionId{++connection_count};
  }
  void send(ConnectionId connection, Bytes bytes) override {
    if (connection != kLeaderConnection) return;
    const Message message = decode_message(bytes);
    report_count += std::holds_alternative<RouterReport>(message);
    if (const auto* request = std::get_if<LeaseRequest>(&message)) nonce = request->nonce;
  }
  void admit(ConnectionId /*connection*/, const KeyLimits& /*limits*/) override {}
  void close(ConnectionId /*connection*/) override {}
  void install_state(Side /*side*/, const SignedStatePointer& /*state*/) override {}
  void set_authorization(const Authorization& /*authorization*/) override {}

 protected:
  void answer_as_leader() {
    const LeaseReply reply{nonce, now.wall, alliance.ledger.state.version};
    agent.handle_message(kLeaderConnection, encode_message(reply), now);
    now.boot += kLeaseRenewalInterval;
    now.wall += kLeaseRenewalInterval;
    agent.poll(now);
  }

  TestAlliance alliance{"root", {}};
  RouterAgent agent{make_named_key("a"),
                    {{Side::kUpper, alliance.ledger.state.get_descriptor()}},
                    *this,
                    *this,
                    1};
  Instant now{};
  std::uint64_t connection_count = 0;
  std::uint64_t nonce = 0;
  int report_count = 0;
};

TEST_F(RouterReportTest, IsRepeatedToALeaderThatIsElectedAgainBetweenTwoPolls) {
  agent.poll(now);
  answer_as_leader();
  answer_as_leader();
  EXPECT_EQ(report_count, 1);

  agent.handle_message(kLeaderConnection, encode_message(Redirect{}), now);
  answer_as_leader();
  EXPECT_EQ(report_count, 2);
}

}  // namespace
}  // namespace zanmere
