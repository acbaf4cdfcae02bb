#pragma once

#include <memory>

#include "platform/event_loop.h"
#include "router/data_plane.h"

namespace zanmere {

[[nodiscard]] bool uses_gateway_devices(const DataPlaneConfig& config);

/// Keeps a router that uses the devices of `zanmere-gateway` unready unless the host's watcher has
/// just confirmed the kernel's configuration, and tells the watcher which packets must bypass the
/// router. It does nothing for any other router.
class HostMonitor {
 public:
  /// `loop` and `data_plane` must outlive the monitor.
  HostMonitor(EventLoop& loop, const DataPlaneConfig& config, DataPlane& data_plane);
  ~HostMonitor();

  /// Returns whether the host still waits for the BGP sessions that a withdrawal has ended.
  [[nodiscard]] bool is_awaiting_sessions() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zanmere
