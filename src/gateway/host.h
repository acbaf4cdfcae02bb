#pragma once

#include "gateway/firewall.h"

namespace zanmere::gateway {

/// The kernel's configuration of the calling thread's network namespace. The methods require the
/// lock of `store`, and throw `std::runtime_error` if the kernel refuses a change.
class Host {
 public:
  explicit Host(SettingsStore& store) : store_(store) {}

  /// Stops all forwarding that does not pass the router. `apply_settings` does this too, late.
  void block_forwarding();

  /// Changes whatever differs from the stored settings. No step lets a packet bypass the router
  /// that could not before.
  HostStatus apply_settings();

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
};

}  // namespace zanmere::gateway
