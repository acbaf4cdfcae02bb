#pragma once

#include "gateway/firewall.h"

namespace zanmere::gateway {

/// The kernel's configuration of the calling thread's network namespace. The methods require the
/// lock of `store`, and throw `std::runtime_error` if the kernel refuses a change.
class Host {
 public:
  explicit Host(SettingsStore& store);

  /// Changes whatever differs from the stored settings. Stopping at any point lets no packet bypass
  /// the router. Without listed links it only blocks forwarding.
  HostStatus apply_settings(Changes& changes);

  /// Removes everything that `apply_settings` has added, and the store.
  void undo_settings();

 private:
  SettingsStore& store_;
  NetlinkSocket route_socket_;
  NetlinkSocket xfrm_socket_;
  Firewall firewall_;
};

}  // namespace zanmere::gateway
