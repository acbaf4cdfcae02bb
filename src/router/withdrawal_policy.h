#pragma once

#include <optional>

#include "rules/forwarding_snapshot.h"

namespace zanmere {

/// Decides when a member router withdraws from routing. Unless it is revoked, it does so only while
/// a sibling is ready. A withdrawal that cuts the router off therefore ends by itself, and one
/// router always remains.
class WithdrawalPolicy {
 public:
  /// The faults that the snapshot does not show.
  struct Faults {
    bool has_hung_worker = false;
    bool is_revoked = false;
  };

  /// Returns whether the router is withdrawn from `now` on.
  bool update_state(const ForwardingSnapshot& snapshot, Faults faults, Instant now);

  /// Returns whether the last update found a fault, and not only a drain or a shutdown.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  /// Returns whether a router that is shutting down has nothing to gain by forwarding any longer.
  [[nodiscard]] bool may_exit(BootTime now) const { return now >= exit_time_; }

 private:
  std::optional<BootTime> first_update_time_;
  /// The last time at which no sibling was ready.
  BootTime unready_sibling_time_ = BootTime::min();
  /// Present while the router is withdrawn.
  std::optional<BootTime> withdrawal_time_;
  std::optional<BootTime> shutdown_time_;
  BootTime exit_time_;
  bool has_failed_ = false;
};

}  // namespace zanmere
