#include <gmock/gmock.h>

#include "platform/http_client.h"
#include "platform/http_server.h"
#include "support/loopback.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLargeBodySize = 16 << 20;

HttpResponse handle_request(std::string_view path) {
  if (path == "/invalid") throw InputError("invalid path");
  return {.body = path == "/large" ? std::string(kLargeBodySize, 'x') : std::string(path)};
}

HttpResponse fetch_response(const StreamAddress& server, const std::string& target) {
  return fetch_responses({{server, target}}, kTestTimeout).at(0).value();
}

class HttpTest : public testing::Test {
 protected:
  LoopbackSocket port;
  Endpoint endpoint = port.get_endpoint();
  EventLoop loop;
  HttpServer server{loop, endpoint, handle_request};
  LoopThread thread{loop};
};

TEST_F(HttpTest, ReturnsOneResultPerRequestInOrder) {
  const LoopbackSocket closed_port;

  const auto responses = fetch_responses({{endpoint, "/first?query"},
                                          {closed_port.get_endpoint(), "/"},
                                          {Path("/nonexistent/socket"), "/"},
                                          {endpoint, "/invalid"},
                                          {endpoint, "/large"}},
                                         kTestTimeout);

  ASSERT_EQ(responses.size(), 5);
  EXPECT_EQ(responses[0].value().body, "/first");
  EXPECT_FALSE(responses[1]);
  EXPECT_FALSE(responses[2]);
  EXPECT_EQ(responses[3].value().status, HttpStatus::kBadRequest);
  EXPECT_EQ(responses[4].value().body.size(), kLargeBodySize);
}

TEST_F(HttpTest, ClientsThatStopSendingOrReadingBlockNobody) {
  const LoopbackSocket slow_sender;
  const LoopbackSocket slow_reader;
  slow_sender.connect_and_send(endpoint, "GET / HT");
  slow_reader.connect_and_send(endpoint, "GET /large HTTP/1.1\r\n\r\n");

  EXPECT_EQ(fetch_response(endpoint, "/path").body, "/path");
  EXPECT_FALSE(slow_sender.is_closed_by_peer());
}

TEST_F(HttpTest, NewClientEvictsTheOldestAtTheLimit) {
  const std::vector<LoopbackSocket> clients(kMaxHttpConnectionCount);
  for (const LoopbackSocket& client : clients) client.connect_and_send(endpoint);

  EXPECT_EQ(fetch_response(endpoint, "/path").body, "/path");
  EXPECT_TRUE(clients[0].is_closed_by_peer());
  EXPECT_FALSE(clients[1].is_closed_by_peer());
}

TEST_F(HttpTest, RefusesAnOversizedHeader) {
  EXPECT_FALSE(fetch_responses({{endpoint, std::string(9000, '/')}}, kTestTimeout).at(0));
}

TEST_F(HttpTest, NamesAnEndpointThatIsInUse) {
  EventLoop other_loop;

  EXPECT_THAT([&] { HttpServer(other_loop, endpoint, handle_request); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr(to_string(endpoint))));
}

TEST(HttpClientTest, TimesOutOnAPausedServer) {
  const LoopbackSocket port;
  EventLoop paused_loop;
  const HttpServer server(paused_loop, port.get_endpoint(), handle_request);

  EXPECT_FALSE(fetch_responses({{port.get_endpoint(), "/"}}, 50ms).at(0));
}

TEST(HttpUnixSocketTest, ReplacesAStaleFileAtAPathBeyondTheAddressLimit) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / std::string(200, 'd') / "test.sock";
  create_private_directory(path.parent_path());
  write_file(path, "stale");
  EventLoop loop;
  const HttpServer server(loop, path, handle_request);
  const LoopThread thread(loop);

  EXPECT_EQ(fetch_response(path, "/path").body, "/path");
  EXPECT_EQ(status(path).permissions(), std::filesystem::perms(0600));
}

}  // namespace
}  // namespace zanmere
