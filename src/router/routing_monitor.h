#pragma once

#include <atomic>
#include <thread>

#include "router/data_plane.h"

namespace zanmere {

/// Returns whether `config` is that of a member router on a TUN gateway or on DPDK links. Such a
/// router must start withdrawn. Sessions could otherwise come up, and attract traffic, before it
/// has a lease.
[[nodiscard]] bool can_withdraw(const DataPlaneConfig& config);

/// Applies the `WithdrawalPolicy` to a router if `can_withdraw` is true for it. It has a thread of
/// its own, because the control thread can be busy with a large state, or wait for a hung worker.
/// The methods are thread-safe.
class RoutingMonitor {
 public:
  /// `data_plane` must outlive the monitor.
  RoutingMonitor(const DataPlaneConfig& config, DataPlane& data_plane);

  void set_revoked(bool is_revoked) { is_revoked_ = is_revoked; }
  /// Returns `WithdrawalPolicy::may_exit`.
  [[nodiscard]] bool may_exit() const { return may_exit_; }

 private:
  std::atomic<bool> is_revoked_ = false;
  std::atomic<bool> may_exit_ = true;
  std::jthread thread_;
};

}  // namespace zanmere
