#include "platform/node_endpoints.h"

#include <boost/asio/local/datagram_protocol.hpp>
#include <fstream>
#include <optional>

#include "base/error.h"
#include "platform/log.h"

namespace zanmere {
namespace {

constexpr std::string_view kTcpPrefix = "zanmere-node/tcp/";
constexpr std::string_view kUdpPrefix = "zanmere-node/udp/";

using UnixAddress = boost::asio::local::datagram_protocol::endpoint;

FileDescriptor open_unix_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

FileDescriptor announce_endpoint(std::string_view prefix, const Endpoint& endpoint) {
  const UnixAddress name('\0' + std::string(prefix) + to_string(endpoint));
  FileDescriptor result = open_unix_socket();
  if (result.get() < 0 || shutdown(result.get(), SHUT_RDWR) < 0 ||
      bind(result.get(), name.data(), name.size()) < 0) {
    const std::string cause = std::generic_category().message(errno);
    log_warning(fmt::format("cannot announce {} to a gateway on this host: {}", to_string(endpoint),
                            cause));
  }
  return result;
}

/// Returns the abstract names that start with either prefix.
std::set<std::string> list_announced_names() {
  std::set<std::string> names;
  std::ifstream sockets("/proc/self/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    const std::size_t offset = line.find(" @");
    if (offset == std::string::npos) continue;
    const std::string_view name = std::string_view(line).substr(offset + 2);
    // A longer name is no announcement, and `UnixAddress` would throw for it.
    if (name.size() < sizeof(sockaddr_un::sun_path) - 2 &&
        (name.starts_with(kTcpPrefix) || name.starts_with(kUdpPrefix)))
      names.emplace(name);
  }
  // The listing can skip a socket while others are closed, so a name that has vanished is probed.
  thread_local std::set<std::string> previous_names;
  for (const std::string& name : previous_names) {
    if (names.contains(name)) continue;
    const UnixAddress address('\0' + name);
    if (connect(open_unix_socket().get(), address.data(), address.size()) == 0) names.insert(name);
  }
  previous_names = names;
  return names;
}

std::optional<Endpoint> parse_announcement(std::string_view name, std::string_view prefix) try {
  if (!name.starts_with(prefix)) return std::nullopt;
  return parse_endpoint(name.substr(prefix.size()));
} catch (const InputError&) {
  return std::nullopt;
}

}  // namespace

FileDescriptor announce_tcp_endpoint(const Endpoint& endpoint) {
  return announce_endpoint(kTcpPrefix, endpoint);
}

FileDescriptor announce_udp_endpoint(const Endpoint& endpoint) {
  return announce_endpoint(kUdpPrefix, endpoint);
}

NodeEndpoints list_node_endpoints(const std::set<Address>& addresses, const RangeSet& ranges) {
  NodeEndpoints result;
  if (addresses.empty() && ranges.empty()) return result;
  for (const std::string& name : list_announced_names()) {
    for (const auto& [prefix, endpoints] :
         {std::pair(kTcpPrefix, &result.tcp), std::pair(kUdpPrefix, &result.udp)}) {
      const std::optional<Endpoint> endpoint = parse_announcement(name, prefix);
      if (!endpoint) continue;
      if (ranges.contains(endpoint->address)) endpoints->insert(*endpoint);
      for (const Address& address : addresses) {
        if (endpoint->address == address || endpoint->address.value == 0)
          endpoints->insert({address, endpoint->port});
      }
    }
  }
  return result;
}

}  // namespace zanmere
