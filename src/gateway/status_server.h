#pragma once

#include <mutex>
#include <thread>

#include "gateway/host.h"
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

  /// Sets the reply to requests. With `may_block_sessions`, `programs` drop the host's routing
  /// sessions while the router has failed. They may be null.
  void publish_status(const HostStatus& status, std::shared_ptr<const Programs> programs,
                      bool may_block_sessions);
  /// Replaces the fault of that reply.
  void publish_fault(const std::string& fault);

 private:
  void serve_requests(const std::stop_token& stop_token);
  /// Requires `mutex_`.
  void handle_message(const StatusSocket::Datagram& datagram);

  StatusSocket socket_{get_status_socket_path()};
  Notifier notifier_;
  std::mutex mutex_;
  RouterState router_;
  BootTime heartbeat_deadline_;
  HostStatus status_;
  /// Requests get no reply from this time on, so that a router notices a check that hangs.
  BootTime status_deadline_;
  std::shared_ptr<const Programs> programs_;
  bool may_block_sessions_ = false;
  std::jthread thread_;
};

}  // namespace zanmere::gateway
