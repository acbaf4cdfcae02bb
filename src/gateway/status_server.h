#pragma once

#include <mutex>
#include <thread>

#include "gateway/netlink.h"
#include "gateway/status_socket.h"
#include "platform/notifier.h"

namespace zanmere::gateway {

/// Answers requests and follows the router's heartbeat on a thread of its own. A check of the host
/// waits several times for the kernel's RTNL lock, which all network namespaces share. This thread
/// never does, so it blocks the routing sessions of a failed router in time. Thread-safe.
class StatusServer {
 public:
  /// The newest message of each kind.
  struct RouterState {
    RoutingRequest request = RoutingRequest::kAnnounce;
    std::optional<RouterReport> report;
    bool has_heartbeat = false;

    bool operator==(const RouterState&) const = default;
  };

  /// Replaces the socket of an earlier watcher. `request` applies until a heartbeat arrives or
  /// times out.
  explicit StatusServer(RoutingRequest request);

  /// The descriptor is readable while `take_router_state` has a change to return.
  [[nodiscard]] int get_descriptor() const noexcept { return notifier_.get_descriptor(); }
  [[nodiscard]] RouterState take_router_state();

  /// Sets the reply to requests, and the links whose sessions are blocked while the router has
  /// failed.
  void publish_status(const HostStatus& status, const std::set<std::string>& blockable_links);

 private:
  void serve_requests(const std::stop_token& stop_token);
  /// Requires `mutex_`.
  void handle_message(const StatusSocket::Datagram& datagram);

  StatusSocket socket_{get_status_socket_path()};
  NetlinkSocket netfilter_socket_{NETLINK_NETFILTER};
  Notifier notifier_;
  std::mutex mutex_;
  RouterState router_;
  BootTime heartbeat_deadline_;
  HostStatus status_;
  /// Requests get no reply from this time on, so that a router notices a check that hangs.
  BootTime status_deadline_;
  std::set<std::string> blockable_links_;
  std::jthread thread_;
};

}  // namespace zanmere::gateway
