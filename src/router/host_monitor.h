#pragma once

#include <memory>

#include "platform/event_loop.h"
#include "router/data_plane.h"

namespace zanmere {

/// Keeps a router that uses the devices of `zanmere-gateway` unready unless the host's watcher has
/// just confirmed the kernel's configuration, and tells the watcher which packets must bypass the
/// router. It does nothing for any other router.
class HostMonitor {
 public:
  /// `loop` and `data_plane` must outlive the monitor.
  HostMonitor(EventLoop& loop, const DataPlaneConfig& config, DataPlane& data_plane);
  ~HostMonitor();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zanmere
