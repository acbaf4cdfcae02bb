#include "platform/node_endpoints.h"

#include <boost/asio/local/stream_protocol.hpp>
#include <fstream>
#include <optional>

#include "base/error.h"
#include "platform/log.h"

namespace zanmere {
namespace {

constexpr std::string_view kTcpPrefix = "zanmere-node/tcp/";
constexpr std::string_view kUdpPrefix = "zanmere-node/udp/";

FileDescriptor announce_endpoint(std::string_view prefix, const Endpoint& endpoint) {
  const boost::asio::local::stream_protocol::endpoint name('\0' + std::string(prefix) +
                                                           to_string(endpoint));
  FileDescriptor result(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (result.get() < 0 || bind(result.get(), name.data(), name.size()) < 0) {
    const std::string cause = std::generic_category().message(errno);
    log_warning(fmt::format("cannot announce {} to a gateway on this host: {}", to_string(endpoint),
                            cause));
  }
  return result;
}

/// `line` is from /proc/net/unix, where "@" precedes an abstract name.
std::optional<Endpoint> parse_announcement(std::string_view line, std::string_view prefix) try {
  const std::size_t offset = line.find(" @");
  if (offset == std::string_view::npos) return std::nullopt;
  const std::string_view name = line.substr(offset + 2);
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

NodeEndpoints list_node_endpoints(const std::set<Address>& addresses) {
  NodeEndpoints result;
  if (addresses.empty()) return result;
  std::ifstream sockets("/proc/self/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    for (const auto& [prefix, endpoints] :
         {std::pair(kTcpPrefix, &result.tcp), std::pair(kUdpPrefix, &result.udp)}) {
      const std::optional<Endpoint> endpoint = parse_announcement(line, prefix);
      if (!endpoint) continue;
      for (const Address& address : addresses) {
        if (endpoint->address == address || endpoint->address.value == 0)
          endpoints->insert({address, endpoint->port});
      }
    }
  }
  return result;
}

}  // namespace zanmere
