#include "gateway/announced_nodes.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "net/range_set.h"
#include "platform/node_endpoints.h"

namespace zanmere::gateway {
namespace {

/// Differs between the test processes of one network namespace.
Address make_process_address() {
  return {Family::kIpv6, parse_address("2001:db8::").value + static_cast<Uint128>(getpid())};
}

/// Omits those of other processes on the host.
NodeEndpoints list_endpoints(const RangeSet& ranges, const std::set<uid_t>& user_ids) {
  NodeEndpoints result = list_node_endpoints(user_ids);
  for (auto* endpoints : {&result.tcp, &result.udp})
    std::erase_if(*endpoints, [&](const auto& other) { return !ranges.contains(other.address); });
  return result;
}

TEST(NodeEndpoints, AnnouncementInARangeLastsWhileItIsOpen) {
  const Endpoint endpoint{make_process_address(), 7100};
  const RangeSet ranges(make_prefix(endpoint.address, 128));
  {
    const FileDescriptor announcement = announce_udp_endpoint(endpoint);
    // Another process can close a socket during the first listing.
    for (int count = 0; count < 10; ++count) std::ignore = list_endpoints(ranges, {getuid()});
    EXPECT_EQ(list_endpoints(ranges, {getuid()}).udp, std::set{endpoint});
  }
  EXPECT_TRUE(list_endpoints(ranges, {getuid()}).udp.empty());
}

TEST(NodeEndpoints, ClosingOtherSocketsHidesNoAnnouncement) {
  constexpr std::size_t kEndpointCount = 200;
  const Address address = make_process_address();
  const RangeSet ranges(make_prefix(address, 128));
  std::vector<FileDescriptor> announcements;
  for (std::uint16_t port = 1; port <= kEndpointCount; ++port)
    announcements.push_back(announce_tcp_endpoint({address, port}));
  const auto count_endpoints = [&] { return list_endpoints(ranges, {getuid()}).tcp.size(); };
  // Other processes can close sockets during the first listings.
  for (int count = 0; count < 10; ++count) count_endpoints();

  const std::jthread thread([](const std::stop_token& stop_token) {
    std::vector<FileDescriptor> sockets(500);
    for (std::size_t index = 0; !stop_token.stop_requested(); ++index) {
      FileDescriptor& entry = sockets[index % sockets.size()];
      entry = FileDescriptor(socket(AF_UNIX, SOCK_DGRAM, 0));
      // The kernel chooses an abstract name.
      const sockaddr name{.sa_family = AF_UNIX};
      std::ignore = bind(entry.get(), &name, sizeof name.sa_family);
    }
  });

  for (int count = 0; count < 500; ++count) ASSERT_EQ(count_endpoints(), kEndpointCount);
}

TEST(NodeEndpoints, OccupiedNameDoesNotPreventAnAnnouncement) {
  const Endpoint endpoint{make_process_address(), 7100};
  const RangeSet ranges(make_prefix(endpoint.address, 128));
  std::optional first_announcement = announce_udp_endpoint(endpoint);
  const FileDescriptor announcement = announce_udp_endpoint(endpoint);
  first_announcement.reset();
  for (int count = 0; count < 10; ++count) std::ignore = list_endpoints(ranges, {});

  EXPECT_EQ(list_endpoints(ranges, {getuid()}).udp, std::set{endpoint});
}

}  // namespace
}  // namespace zanmere::gateway
