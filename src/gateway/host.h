#pragma once

#include "gateway/firewall_probe.h"
#include "gateway/ingress_mark.h"
#include "gateway/local_route_monitor.h"

namespace zanmere::gateway {

/// The kernel's configuration of the calling thread's network namespace. The methods require the
/// lock of `store`, and throw `std::runtime_error` if the kernel refuses a change.
class Host {
 public:
  explicit Host(SettingsStore& store) : store_(store) {}

  /// Stops all forwarding that does not pass the router. `apply_settings` does this too, late.
  void block_forwarding();

  /// Changes whatever differs from the stored settings. No step lets a packet bypass the router
  /// that could not before. `ignores_route_copies` is for `survey_routes`.
  HostStatus apply_settings(bool ignores_route_copies = false);

  /// Throws `InputError` if a change from `previous` to `settings` would conflict with the host's
  /// own rules or policies, and thereby disturb traffic that the host forwards now.
  void check_conflicts(const Settings& previous, const Settings& settings);

  /// Removes everything that `apply_settings` has added, and the store.
  void undo_settings();

  /// Returns what has been changed since the last call.
  [[nodiscard]] Changes take_changes() { return std::exchange(changes_, {}); }

 private:
  /// Waits briefly for a running router to open the devices. Updates `links`.
  void wait_for_router(Links& links);

  SettingsStore& store_;
  Changes changes_;
  NetlinkSocket route_socket_{NETLINK_ROUTE, &changes_};
  NetlinkSocket xfrm_socket_{NETLINK_XFRM, &changes_};
  Firewall firewall_{changes_};
  FirewallProbe firewall_probe_;
  IngressMark ingress_mark_;
  LocalRouteMonitor local_route_monitor_;
};

}  // namespace zanmere::gateway
