#pragma once

#include "gateway/status_socket.h"
#include "platform/event_loop.h"
#include "router/data_plane.h"

namespace zanmere {

[[nodiscard]] bool uses_gateway_devices(const DataPlaneConfig& config);

/// Keeps a router that uses the devices of `zanmere-gateway` unready unless the host's watcher has
/// just confirmed the kernel's configuration, and gives the data plane the kernel's table.
class HostMonitor {
 public:
  /// `loop` and `data_plane` must outlive the monitor. The router must not have acknowledged a
  /// state yet, because the kernel uses the table of its previous process until this returns.
  /// Throws `InputError` if the host has the set-up of release 0.4.0.
  HostMonitor(EventLoop& loop, const Endpoint& outside, DataPlane& data_plane);

  /// Returns whether the host still waits for the BGP sessions that a withdrawal has ended.
  [[nodiscard]] bool is_awaiting_sessions() const { return is_awaiting_sessions_; }
  /// A revoked router withdraws even if its last state names no sibling.
  void set_revoked(bool is_revoked) { is_revoked_ = is_revoked; }

 private:
  void poll_watcher();
  void receive_status();
  [[nodiscard]] gateway::RouterReport make_report();

  EventLoop& loop_;
  Endpoint outside_;
  DataPlane& data_plane_;
  gateway::StatusClient client_;
  /// Both are absent until the watcher has answered, so that a restart keeps the last report.
  std::optional<std::set<Address>> upstream_addresses_;
  std::optional<gateway::RouterReport> report_;
  std::string fault_ = "waiting for the watcher of the gateway";
  std::uint32_t table_id_ = 0;
  std::int64_t unanswered_count_ = 0;
  bool is_awaiting_sessions_ = false;
  bool is_revoked_ = false;
};

}  // namespace zanmere
