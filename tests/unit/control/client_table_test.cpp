#include "control/client_table.h"

#include <gtest/gtest.h>

#include <variant>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class NullTransport : public Transport {
 public:
  std::size_t output_size = 0;
  std::size_t input_size = 0;

 private:
  ConnectionId connect(const ServerAddress& /*server*/) override { return {}; }
  void send(ConnectionId /*connection*/, Bytes /*message*/) override {}
  void admit(ConnectionId /*connection*/, const KeyLimits& /*limits*/) override {}
  void close(ConnectionId /*connection*/) override {}
  [[nodiscard]] std::size_t get_pending_output_size(ConnectionId /*connection*/) const override {
    return output_size;
  }
  [[nodiscard]] std::size_t get_pending_input_size(ConnectionId /*connection*/) const override {
    return input_size;
  }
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

  NullTransport transport;

 private:
  ClientTable<std::monostate> clients_{transport};
  BootTime now_{1h};
};

TEST_F(ClientTableTest, ClosesClientThatIsIdleForOneLease) { expect_close_after_one_lease(); }

// The client's messages are still unread when the server polls for the first time after its stall.
TEST_F(ClientTableTest, StallOfTheServerIsNoIdleTimeOfItsClients) {
  EXPECT_TRUE(serve_after(kLeaseDuration + 1s));
  expect_close_after_one_lease();
}

TEST_F(ClientTableTest, KeepsAConnectionOnlyWhileItsMessageMakesProgress) {
  for (; transport.input_size < 100; ++transport.input_size) ASSERT_TRUE(serve_after(1s));
  for (transport.output_size = 200; transport.output_size > 100; --transport.output_size)
    ASSERT_TRUE(serve_after(1s));

  for (auto elapsed = 0s; elapsed <= 2 * kLeaseDuration; ++elapsed) serve_after(1s);
  EXPECT_FALSE(serve_after(1s));
}

}  // namespace
}  // namespace zanmere
