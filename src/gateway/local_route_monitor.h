#pragma once

#include "base/time.h"
#include "gateway/links.h"

namespace zanmere::gateway {

/// Follows the `local` routes outside the table `local`. It lists them only after a change, because
/// the kernel walks every route for that, including a full BGP table.
class LocalRouteMonitor {
 public:
  LocalRouteMonitor();

  /// Returns the addresses that those routes deliver locally, whatever a packet's source, mark and
  /// input link. Omits a route that another one is seen to override in part.
  [[nodiscard]] RangeSet list_addresses(NetlinkSocket& socket, const Settings& settings);

 private:
  NetlinkSocket event_socket_;
  /// Absent while a list is due.
  std::optional<LocalRoutes> routes_;
  BootTime refresh_time_ = BootTime::max();
};

}  // namespace zanmere::gateway
