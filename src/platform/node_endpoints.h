#pragma once

#include "net/address.h"
#include "platform/file_descriptor.h"

// Tells a gateway's watcher where the replicas and routers of its network namespace listen,
// whatever their alliance. An announcement is the name of an abstract Unix socket, so it needs no
// privilege and ends with its process. The watcher checks the socket's owner.

namespace zanmere {

/// The name continues with "tcp/" or "udp/", the endpoint, and optionally "/" and any text.
constexpr std::string_view kAnnouncementPrefix = "zanmere-node/";

/// The announcement lasts while the result is open. A node can run without it, so a failure is only
/// logged.
[[nodiscard]] FileDescriptor announce_tcp_endpoint(const Endpoint& endpoint);
[[nodiscard]] FileDescriptor announce_udp_endpoint(const Endpoint& endpoint);

}  // namespace zanmere
