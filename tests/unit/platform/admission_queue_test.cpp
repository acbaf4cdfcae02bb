#include "platform/admission_queue.h"

#include <gmock/gmock.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class AdmissionQueueTest : public testing::Test {
 protected:
  ConnectionId add_connection(const char* source) {
    const ConnectionId id{++connection_count};
    queue.add_connection(id, parse_address(source));
    return id;
  }

  ConnectionId start_handshake(const char* source) {
    const ConnectionId id = add_connection(source);
    queue.push_step(id, [this, id] { served_connections.push_back(id); });
    return id;
  }

  AdmissionQueue queue;
  std::uint64_t connection_count = 0;
  std::vector<ConnectionId> served_connections;
  BootTime now{100s};
};

TEST_F(AdmissionQueueTest, SourcesTakeTurns) {
  for (int count = 0; count < 100; ++count) start_handshake("192.0.2.1");
  const ConnectionId other = start_handshake("192.0.2.2");

  while (const auto step = queue.pop_step(now)) step();

  ASSERT_EQ(served_connections.size(), 101);
  EXPECT_EQ(served_connections[1], other);
}

TEST_F(AdmissionQueueTest, FloodFromManySourcesEvictsNoSourceOfAKnownKey) {
  queue.record_admission(add_connection("192.0.2.1"), {1});
  const ConnectionId known = add_connection("192.0.2.1");
  const ConnectionId unknown = start_handshake("198.51.100.1");
  start_handshake("198.51.100.2");
  EXPECT_EQ(queue.select_excess_connection(now), unknown);

  queue.record_admission(add_connection("192.0.2.2"), {1});
  EXPECT_EQ(queue.select_excess_connection(now), known);
}

TEST_F(AdmissionQueueTest, HandshakeInProgressOutlastsNewerConnections) {
  const ConnectionId first = start_handshake("192.0.2.1");
  const ConnectionId second = add_connection("192.0.2.1");
  EXPECT_EQ(queue.select_excess_connection(now), second);

  queue.pop_step(now)();
  EXPECT_EQ(queue.select_excess_connection(now + 500ms), second);
  EXPECT_EQ(queue.select_excess_connection(now + 2s), first);
}

}  // namespace
}  // namespace zanmere
