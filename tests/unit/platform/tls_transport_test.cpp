#include "platform/tls_transport.h"

#include <gmock/gmock.h>

#include <latch>

#include "support/scripted_node.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

const Bytes kShortMessage{1, 2, 3};
constexpr ConnectionId kFirstConnection{1};

void leave_unadmitted(Transport&, ConnectionId) {}

Bytes make_message(std::size_t size) {
  Bytes message(size);
  for (std::size_t index = 0; index < size; ++index) message[index] = (index + size) % 251;
  return message;
}

TEST(TlsTransportTest, CarriesMessagesInOrderAndAuthenticatesTheClient) {
  ScriptedNode server({.handle_message = &Transport::send});
  ScriptedNode client;
  std::vector<Bytes> messages(100, kShortMessage);
  for (const std::size_t size : {0, 1, 16'379, 16'380, 16'381, 12 << 20, 7}) {
    messages.push_back(make_message(size));
  }

  client.connect(server.get_address(), messages);

  ASSERT_TRUE(client.wait_for_messages(messages.size()));
  EXPECT_TRUE(client.get_events().messages == messages);
  EXPECT_THAT(server.get_events().accepted_keys, ElementsAre(client.get_address().key));
  EXPECT_EQ(server.get_statistics().received.message_count, messages.size());
}

TEST(TlsTransportTest, ExchangesNothingWithAServerThatHasAnotherKey) {
  ScriptedNode server({.handle_accept = [](Transport& transport, ConnectionId connection) {
    transport.send(connection, kShortMessage);
  }});
  ScriptedNode client;

  const auto connection =
      client.connect({client.get_address().key, server.get_address().endpoint}, {kShortMessage});

  ASSERT_TRUE(client.wait_for_close(connection));
  EXPECT_THAT(client.get_events().messages, IsEmpty());
  EXPECT_THAT(server.get_events().messages, IsEmpty());
}

TEST(TlsTransportTest, ReportsARefusedConnection) {
  const LoopbackSocket closed_port;
  ScriptedNode client;

  EXPECT_TRUE(client.wait_for_close(client.connect({{}, closed_port.get_endpoint()})));
}

TEST(TlsTransportTest, TimesOutIfTheServerNeverAnswersTheHandshake) {
  const LoopbackSocket port;
  EventLoop paused_loop;
  const auto paused_server = make_tls_transport(paused_loop, make_signing_key({}));
  paused_server->listen(port.get_endpoint());
  ScriptedNode client({.limits = {.handshake_timeout = 50ms}});

  EXPECT_TRUE(client.wait_for_close(client.connect({{}, port.get_endpoint()})));
}

TEST(TlsTransportTest, CloseDeliversQueuedMessagesAndNoFurtherEvent) {
  ScriptedNode server({.handle_accept = [](Transport& transport, ConnectionId connection) {
    transport.send(connection, kShortMessage);
    transport.close(connection);
  }});
  ScriptedNode client;

  ASSERT_TRUE(client.wait_for_close(client.connect(server.get_address(), {make_message(8 << 20)})));
  ASSERT_TRUE(wait_until([&] { return server.get_statistics().refused_count == 1; }));

  EXPECT_THAT(client.get_events().messages, ElementsAre(kShortMessage));
  EXPECT_THAT(server.get_events().messages, IsEmpty());
  EXPECT_THAT(server.get_events().closed_connections, IsEmpty());
}

TEST(TlsTransportTest, MalformedMessageFailsItsConnection) {
  ScriptedNode server({.handle_message = [](auto&&...) { throw InputError("malformed"); }});
  ScriptedNode client;

  client.connect(server.get_address(), {kShortMessage, kShortMessage});

  ASSERT_TRUE(server.wait_for_close(kFirstConnection));
  EXPECT_THAT(server.get_events().messages, ElementsAre(kShortMessage));
}

TEST(TlsTransportTest, LimitsTheMessageSizeOfAnUnadmittedClient) {
  ScriptedNode server({.handle_accept = leave_unadmitted});
  ScriptedNode client;
  const Bytes largest = make_message(kMaxUnadmittedMessageSize);

  client.connect(server.get_address(), {largest, make_message(largest.size() + 1)});

  ASSERT_TRUE(server.wait_for_close(kFirstConnection));
  EXPECT_THAT(server.get_events().messages, ElementsAre(largest));
}

TEST(TlsTransportTest, LimitsTheMessageSizeOfAnAdmittedClient) {
  ScriptedNode server;
  ScriptedNode client;

  client.connect(server.get_address(), {Bytes(kMaxMessageSize + 1)});

  ASSERT_TRUE(server.wait_for_close(kFirstConnection));
  EXPECT_EQ(server.get_statistics().received.message_count, 0);
}

TEST(TlsTransportTest, EndsUnadmittedConnectionsAfterTheTimeout) {
  ScriptedNode server({.limits = {.admission_timeout = 100ms}, .handle_accept = leave_unadmitted});
  ScriptedNode unknown_client;
  const LoopbackSocket silent_client;

  silent_client.connect_and_send(server.get_address().endpoint);

  EXPECT_TRUE(unknown_client.wait_for_close(unknown_client.connect(server.get_address())));
  EXPECT_TRUE(wait_until([&] { return silent_client.is_closed_by_peer(); }));
}

TEST(TlsTransportTest, RefusesAClientThatDoesNotUseTls) {
  ScriptedNode server;
  const LoopbackSocket client;

  client.connect_and_send(server.get_address().endpoint, "GET / HTTP/1.1\r\n\r\n");

  EXPECT_TRUE(wait_until([&] { return client.is_closed_by_peer(); }));
  EXPECT_THAT(server.get_events().accepted_keys, IsEmpty());
}

TEST(TlsTransportTest, NumerousUnknownClientsEvictOnlyTheirOwnSource) {
  NodeScript script;
  script.limits.max_unadmitted_count = 4;
  ScriptedNode server(script);
  ScriptedNode known_client;
  known_client.connect(server.get_address(), {kShortMessage});
  ASSERT_TRUE(server.wait_for_messages(1));
  const LoopbackSocket slow_client("127.0.0.2");
  slow_client.connect_and_send(server.get_address().endpoint);

  const std::vector<LoopbackSocket> flood(20);
  for (const LoopbackSocket& client : flood) client.connect_and_send(server.get_address().endpoint);
  known_client.connect(server.get_address(), {kShortMessage});

  ASSERT_TRUE(server.wait_for_messages(2));
  EXPECT_LE(server.get_statistics().unadmitted_count, 4);
  EXPECT_TRUE(flood.front().is_closed_by_peer());
  EXPECT_FALSE(slow_client.is_closed_by_peer());
  EXPECT_THAT(known_client.get_events().closed_connections, IsEmpty());
}

TEST(TlsTransportTest, BacklogOfOneClientDoesNotDelayANewClient) {
  constexpr std::size_t kBacklogCount = 2'000;
  std::atomic<std::size_t> handled_count = 0;
  std::atomic<bool> has_new_message = false;
  ScriptedNode server({.handle_message = [&](Transport&, ConnectionId, const Bytes& message) {
    if (message != kShortMessage) has_new_message = true;
    if (has_new_message) return;
    ++handled_count;
    std::this_thread::sleep_for(10ms);
  }});
  ScriptedNode busy_client;
  ScriptedNode new_client;
  busy_client.connect(server.get_address(), std::vector(kBacklogCount, kShortMessage));
  ASSERT_TRUE(wait_until([&] { return handled_count > 0; }));

  new_client.connect(server.get_address(), {Bytes{9}});

  ASSERT_TRUE(wait_until([&] { return has_new_message.load(); }));
  EXPECT_LT(handled_count, kBacklogCount);
  EXPECT_TRUE(server.wait_for_messages(kBacklogCount + 1));
}

TEST(TlsTransportTest, CountsSourcesByIpv4AddressOrIpv6Subnet) {
  for (const auto& [source, expected] :
       {std::pair("192.0.2.1", "192.0.2.1"), std::pair("::ffff:192.0.2.1", "::ffff:192.0.2.1"),
        std::pair("2001:db8:0:1:8000::1", "2001:db8:0:1::")}) {
    EXPECT_EQ(get_source_network(parse_address(source)), parse_address(expected)) << source;
  }
}

TEST(TlsTransportTest, NumerousConnectionsOfOneKeyEvictOnlyItsOldest) {
  ScriptedNode server({.handle_accept = admit_with_limits({.max_connection_count = 2})});
  ScriptedNode other_client;
  ScriptedNode client;

  std::size_t message_count = 0;
  for (ScriptedNode* node : {&other_client, &client, &client, &client}) {
    node->connect(server.get_address(), {kShortMessage});
    ASSERT_TRUE(server.wait_for_messages(++message_count));
  }

  EXPECT_TRUE(client.wait_for_close(kFirstConnection));
  EXPECT_EQ(server.get_statistics().admitted_count, 3);
  EXPECT_THAT(other_client.get_events().closed_connections, IsEmpty());
}

TEST(TlsTransportTest, FailsAConnectionWhosePeerStopsReading) {
  std::latch resume(1);
  ScriptedNode server({.handle_accept = [&](auto&&...) { resume.wait(); }});
  NodeScript script;
  script.limits.max_buffered_size_per_key = 4 << 20;
  ScriptedNode client(script);

  const auto connection = client.connect(server.get_address(), std::vector(16, Bytes(1 << 20)));

  EXPECT_TRUE(client.wait_for_close(connection));
  EXPECT_EQ(client.get_statistics().sent.message_count, 3);
  resume.count_down();
}

}  // namespace
}  // namespace zanmere
