#include "control/transfer/offer_queue.h"

#include <gtest/gtest.h>

#include "control/messages.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class OfferQueueTest : public testing::Test, public Transport {
 public:
  ConnectionId connect(const ServerAddress& /*server*/) override { return {}; }
  void send(ConnectionId connection, Bytes message) override {
    const bool is_request = std::holds_alternative<StateRequest>(decode_message(message));
    (is_request ? requested_peers : acknowledged_peers).push_back(static_cast<int>(connection));
  }
  void admit(ConnectionId /*connection*/, const KeyLimits& /*limits*/) override {}
  void close(ConnectionId /*connection*/) override {}
  [[nodiscard]] std::size_t get_pending_input_size(ConnectionId /*connection*/) const override {
    return received_size;
  }

 protected:
  using enum StateSource::Kind;
  static constexpr Version kOfferedVersion{1, 2};

  void offer_state(std::uint8_t peer, StateSource::Kind kind) {
    queue.insert_offer({ConnectionId{peer}, {peer}, kind},
                       {.certificate = {.version = kOfferedVersion}}, now);
    queue.poll(current, {}, now);
  }

  void receive_input(Duration duration, std::size_t size_per_poll) {
    for (const BootTime end = now + duration; now < end;) {
      received_size += size_per_poll;
      queue.poll(current, {}, now += 100ms);
    }
  }

  OfferQueue queue{*this};
  StateCertificate current;
  BootTime now;
  std::size_t received_size = 0;
  std::vector<int> requested_peers;
  std::vector<int> acknowledged_peers;
};

TEST_F(OfferQueueTest, RequestsOneCopyAndAcknowledgesTheOtherOffers) {
  offer_state(1, kReplica);
  offer_state(2, kReplica);
  offer_state(3, kClient);
  receive_input(6s, 1'000);
  EXPECT_TRUE(acknowledged_peers.empty());
  queue.remove_source(ConnectionId{1});
  current.version = kOfferedVersion;
  receive_input(10s, 0);
  EXPECT_EQ(requested_peers, std::vector{1});
  EXPECT_EQ(acknowledged_peers, (std::vector{2, 3}));
}

TEST_F(OfferQueueTest, ReplacesAStalledOrSlowSource) {
  offer_state(1, kReplica);
  offer_state(2, kClient);
  offer_state(3, kWitnessServer);
  receive_input(1s, 0);
  EXPECT_EQ(requested_peers, (std::vector{1, 3}));
  receive_input(7s, 1);
  EXPECT_EQ(requested_peers, (std::vector{1, 3, 2}));
}

TEST_F(OfferQueueTest, SlowLinkCarriesAtMostTwoCopies) {
  for (const std::uint8_t peer : {1, 2, 3}) offer_state(peer, kReplica);
  receive_input(60s, 1'000);
  EXPECT_EQ(requested_peers, (std::vector{1, 2}));
}

TEST_F(OfferQueueTest, ClientDelaysNoUpdateFromAServer) {
  offer_state(1, kClient);
  offer_state(2, kReplica);
  EXPECT_EQ(requested_peers, (std::vector{1, 2}));
}

}  // namespace
}  // namespace zanmere
