// A server's side of the transfer in chunks.

#include <gtest/gtest.h>

#include <random>

#include "base/search.h"
#include "control/transfer/state_publisher.h"
#include "support/input_error.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// The number of a client is that of its connection. Client 0 is a border, and the rest are
/// members.
class ChunkServiceTest : public testing::Test, public Transport {
 public:
  ConnectionId connect(const ServerAddress& /*server*/) override { return {}; }
  void send(ConnectionId connection, Bytes message) override {
    const Message decoded = decode_message(message);
    if (const auto* received = std::get_if<StateOffer>(&decoded)) offer = *received;
    if (const auto* reply = std::get_if<ChunkReply>(&decoded)) {
      (reply->content.empty() ? refused_clients : served_clients)
          .push_back(static_cast<int>(connection));
      pending_sizes[connection] += reply->content.size();
    }
  }
  void admit(ConnectionId /*connection*/, const KeyLimits& /*limits*/) override {}
  void close(ConnectionId /*connection*/) override {}
  [[nodiscard]] std::size_t get_pending_output_size(ConnectionId connection) const override {
    return get_or_default(pending_sizes, connection);
  }

 protected:
  static constexpr std::size_t kChunkLimit = kMaxChunkBytesInFlight / kChunkSize;

  ChunkServiceTest() {
    alliance.submit_change(AddRouter{"child", make_router("client0", true)});
    std::mt19937_64 random(1);
    UpdatePrefixes update{"child"};
    while (update.prefixes.size() < 80'000) {
      const Uint128 address = Uint128{random() >> 4 | 1ULL << 61} << 64 | random();
      update.prefixes.push_back(make_prefix({Family::kIpv6, address}, 128));
    }
    alliance.submit_change(update);
    for (int client = 1; client <= 4; ++client) {
      const std::string name = fmt::format("client{}", client);
      alliance.submit_change(add_member(name, fmt::format("192.0.{}.0/24", client).c_str()));
    }
    publish_revision();
    feeds[0].record_watch(
        {.release = {.supported_version = kChunkedTransferVersion}, .accepts_offers = true});
    publisher.send_update(ConnectionId{0}, feeds[0]);
  }

  void publish_revision() {
    alliance.submit_change(RotateSeed{});
    alliance.settle_revision();
    publisher.set_state(sign_state(alliance.ledger.state, {}), kBorderHistoryLength);
  }

  void request_chunks(int client, std::uint32_t first_index, std::size_t count) {
    ChunkRequest request{.update_id = compute_update_id(*offer.manifest, offer.certificate.digest),
                         .target_digest = offer.certificate.digest};
    while (request.indices.size() < count) request.indices.push_back(first_index++);
    publisher.handle_chunk_request(ConnectionId(client), get_key(fmt::format("client{}", client)),
                                   feeds[client], request, now);
  }

  TestAlliance alliance{"root", {add_child("child", "10.0.0.0/8")}};
  StatePublisher publisher{*this};
  std::map<int, StateFeed> feeds;
  StateOffer offer;
  BootTime now;
  std::vector<int> served_clients;
  std::vector<int> refused_clients;
  std::map<ConnectionId, std::size_t> pending_sizes;
};

TEST_F(ChunkServiceTest, LimitsTheBytesInFlightAndServesBordersFirst) {
  for (const int client : {1, 2, 3, 4, 0}) request_chunks(client, 0, kMaxChunkWindow);
  EXPECT_LT(publisher.poll(now), now + 100ms);
  publisher.poll(now += 100ms);
  ASSERT_EQ(served_clients.size(), kChunkLimit);
  EXPECT_EQ(std::vector(served_clients.begin(), served_clients.begin() + kMaxChunkWindow),
            std::vector(kMaxChunkWindow, 0));
  EXPECT_EQ(std::ranges::count(served_clients, 4), (kChunkLimit - kMaxChunkWindow) / 4);

  pending_sizes.erase(ConnectionId{0});
  publisher.poll(now);
  EXPECT_EQ(served_clients.size(), kChunkLimit + kMaxChunkWindow);
}

TEST_F(ChunkServiceTest, ClientsThatAcknowledgeNothingDelayAnotherByUnderASecond) {
  for (const int client : {0, 1}) request_chunks(client, 0, kMaxChunkWindow);
  publisher.poll(now);
  request_chunks(2, 0, 1);
  publisher.poll(now += 900ms);
  EXPECT_EQ(served_clients.back(), 2);
}

TEST_F(ChunkServiceTest, ConnectionGetsNoMoreChunksThanTheUpdateHas) {
  const std::size_t chunk_count = offer.manifest->get_chunk_count();
  for (std::size_t count = 0; count <= chunk_count; ++count) {
    request_chunks(1, 0, 1);
    publisher.poll(now += 1s);
  }
  EXPECT_EQ(served_clients.size(), chunk_count);
  EXPECT_EQ(refused_clients, std::vector{1});
  EXPECT_INPUT_ERROR(request_chunks(2, chunk_count, 1), "not among");
  EXPECT_INPUT_ERROR(request_chunks(3, 0, kMaxChunkWindow + 1), "at once");
}

TEST_F(ChunkServiceTest, UpdateOutlastsTheHistoryWhileClientsRequestIt) {
  request_chunks(1, 0, 1);
  for (std::size_t count = 0; count < kBorderHistoryLength; ++count) publish_revision();
  publisher.poll(now += 20s);
  request_chunks(2, 1, 1);
  publisher.poll(now += 60s);
  request_chunks(3, 2, 1);
  EXPECT_EQ(served_clients, (std::vector{1, 2}));
  EXPECT_EQ(refused_clients, std::vector{3});
}

}  // namespace
}  // namespace zanmere
