#include "control/client_table.h"

#include <gtest/gtest.h>

#include <variant>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr ConnectionId kConnection{1};

class ClientTableTest : public testing::Test, private Transport {
 protected:
  ClientTableTest() { clients.insert(kConnection, {}, now); }

  /// Calls `transfer` once per second, and returns whether the connection is still open.
  bool serve_for(Duration duration, const std::function<void()>& transfer) {
    for (const BootTime end_time = now + duration; now < end_time; now += 1s) {
      transfer();
      clients.serve_clients(now, [](auto&&...) { return true; });
    }
    return clients.find(kConnection) != nullptr;
  }

  ClientTable<std::monostate> clients{*this};
  BootTime now;
  std::size_t output_size = 0;
  std::size_t input_size = 0;

 private:
  ConnectionId connect(const ServerAddress&) override { return {}; }
  void send(ConnectionId, Bytes) override {}
  void admit(ConnectionId, const KeyLimits&) override {}
  void close(ConnectionId) override {}
  [[nodiscard]] std::size_t get_pending_output_size(ConnectionId) const override {
    return output_size;
  }
  [[nodiscard]] std::size_t get_pending_input_size(ConnectionId) const override {
    return input_size;
  }
};

TEST_F(ClientTableTest, ClosesAnIdleConnectionAfterOneLease) {
  EXPECT_TRUE(serve_for(kLeaseDuration, [] {}));
  EXPECT_FALSE(serve_for(2s, [] {}));
}

TEST_F(ClientTableTest, KeepsAConnectionOnlyWhileItsMessageMakesProgress) {
  EXPECT_TRUE(serve_for(100s, [&] { ++input_size; }));
  output_size = 1'000;
  EXPECT_TRUE(serve_for(100s, [&] { --output_size; }));
  EXPECT_FALSE(serve_for(2 * kLeaseDuration + 3s, [] {}));
}

}  // namespace
}  // namespace zanmere
