#include "control/client_table.h"

#include <gtest/gtest.h>

#include <variant>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class NullTransport : public Transport {
  ConnectionId connect(const ServerAddress& /*server*/) override { return {}; }
  void send(ConnectionId /*connection*/, Bytes /*message*/) override {}
  void admit(ConnectionId /*connection*/, const KeyLimits& /*limits*/) override {}
  void close(ConnectionId /*connection*/) override {}
};

class ClientTableTest : public testing::Test {
 protected:
  static constexpr ConnectionId kConnection{1};

  ClientTableTest() {
    clients_.insert(kConnection, {}, now_);
    serve_after(0s);
  }

  /// Returns whether the client is still connected.
  bool serve_after(Duration delay) {
    now_ += delay;
    clients_.serve_clients(now_, [](ConnectionId, auto&) { return true; });
    return clients_.find(kConnection) != nullptr;
  }

  void expect_close_after_one_lease() {
    for (auto elapsed = 1s; elapsed <= kLeaseDuration; ++elapsed) ASSERT_TRUE(serve_after(1s));
    EXPECT_FALSE(serve_after(1s));
  }

 private:
  NullTransport transport_;
  ClientTable<std::monostate> clients_{transport_};
  BootTime now_{1h};
};

TEST_F(ClientTableTest, ClosesClientThatIsIdleForOneLease) { expect_close_after_one_lease(); }

// The client's messages are still unread when the server polls for the first time after its stall.
TEST_F(ClientTableTest, StallOfTheServerIsNoIdleTimeOfItsClients) {
  EXPECT_TRUE(serve_after(kLeaseDuration + 1s));
  expect_close_after_one_lease();
}

}  // namespace
}  // namespace zanmere
