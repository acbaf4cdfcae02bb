#include "gateway/announced_nodes.h"

#include <linux/sock_diag.h>
#include <linux/unix_diag.h>

#include <optional>

#include "base/error.h"
#include "gateway/netlink.h"
#include "platform/node_endpoints.h"

namespace zanmere::gateway {
namespace {

struct Announcement {
  uid_t user_id;
  /// Selects exactly the announcement's socket.
  unix_diag_req query;
};

/// By the socket's abstract name, without its leading zero.
using Announcements = std::map<std::string, Announcement>;

bool is_open(NetlinkSocket& socket, const Announcement& announcement) try {
  socket.read_entry({SOCK_DIAG_BY_FAMILY, announcement.query}, "a Unix socket");
  return true;
} catch (const std::system_error&) {
  return false;
}

Announcements list_announcements() {
  NetlinkSocket socket(NETLINK_SOCK_DIAG);
  const unix_diag_req query{.sdiag_family = AF_UNIX,
                            .udiag_states = UINT32_MAX,
                            .udiag_show = UDIAG_SHOW_NAME | UDIAG_SHOW_UID};
  Announcements result;
  for (const auto& entry : socket.list_entries({SOCK_DIAG_BY_FAMILY, query}, "the Unix sockets")) {
    const auto [header, attributes] = entry.parse_payload<unix_diag_msg>();
    const std::string_view name = attributes.get_payload(UNIX_DIAG_NAME);
    // Sockets of different types can have one name, and so could hide an announcement.
    if (header.udiag_type != SOCK_DGRAM || !name.starts_with('\0') ||
        !name.substr(1).starts_with(kAnnouncementPrefix) || !attributes.contains(UNIX_DIAG_UID))
      continue;
    result[std::string(name.substr(1))] = {
        attributes.get_value(UNIX_DIAG_UID),
        {.sdiag_family = AF_UNIX,
         .udiag_ino = header.udiag_ino,
         .udiag_cookie = {header.udiag_cookie[0], header.udiag_cookie[1]}}};
  }
  // The listing can skip a socket while others are closed, so one that has vanished is queried.
  thread_local Announcements previous;
  for (const auto& [name, announcement] : previous) {
    if (!result.contains(name) && is_open(socket, announcement)) result[name] = announcement;
  }
  previous = result;
  return result;
}

std::optional<Endpoint> parse_announcement(std::string_view name, std::string_view protocol) try {
  name.remove_prefix(kAnnouncementPrefix.size());
  if (!name.starts_with(protocol)) return std::nullopt;
  name.remove_prefix(protocol.size());
  return parse_endpoint(name.substr(0, name.find('/')));
} catch (const InputError&) {
  return std::nullopt;
}

}  // namespace

NodeEndpoints list_node_endpoints(const std::set<uid_t>& user_ids) {
  NodeEndpoints result;
  for (const auto& [name, announcement] : list_announcements()) {
    if (!user_ids.contains(announcement.user_id)) continue;
    if (const auto endpoint = parse_announcement(name, "tcp/")) result.tcp.insert(*endpoint);
    if (const auto endpoint = parse_announcement(name, "udp/")) result.udp.insert(*endpoint);
  }
  return result;
}

}  // namespace zanmere::gateway
