#include "platform/node_endpoints.h"

#include <boost/asio/local/datagram_protocol.hpp>

#include "platform/log.h"
#include "platform/random.h"

namespace zanmere {
namespace {

bool bind_abstract_name(const FileDescriptor& socket, const std::string& name) {
  const boost::asio::local::datagram_protocol::endpoint address('\0' + name);
  return bind(socket.get(), address.data(), address.size()) == 0;
}

FileDescriptor announce_endpoint(std::string_view protocol, const Endpoint& endpoint) {
  const std::string name =
      fmt::format("{}{}/{}", kAnnouncementPrefix, protocol, to_string(endpoint));
  FileDescriptor result(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // Any user can take the plain name first. A watcher of release 0.4.0 knows only that name.
  if (result.get() < 0 || shutdown(result.get(), SHUT_RDWR) < 0 ||
      (!bind_abstract_name(result, name) &&
       !bind_abstract_name(result,
                           fmt::format("{}/{:x}", name, generate_random<std::uint64_t>())))) {
    const std::string cause = std::generic_category().message(errno);
    log_warning(fmt::format("cannot announce {} to a gateway on this host: {}", to_string(endpoint),
                            cause));
  }
  return result;
}

}  // namespace

FileDescriptor announce_tcp_endpoint(const Endpoint& endpoint) {
  return announce_endpoint("tcp", endpoint);
}

FileDescriptor announce_udp_endpoint(const Endpoint& endpoint) {
  return announce_endpoint("udp", endpoint);
}

}  // namespace zanmere
