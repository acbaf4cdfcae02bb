#pragma once

#include <optional>

#include "base/time.h"

namespace zanmere {

/// Decides when a registry applies its parent's newest grant. Each grant becomes a revision at
/// every router below, so a stream of grants is applied in batches. A grant that arrives after the
/// previous one has settled never waits, and so neither do the commands of a single client.
class GrantPacer {
 public:
  /// No grant waits for longer than this after the previous one was applied. A join has 20 s,
  /// of which the settlement can take one lease.
  static constexpr Duration kMaxInterval = std::chrono::seconds(3);

  void record_arrival(BootTime now);
  /// Makes the waiting grant due at once.
  void expedite_grant() { is_urgent_ = true; }
  void record_proposal(BootTime now);
  /// The last proposed grant is settled in this alliance and below.
  void record_settlement(BootTime now);

  [[nodiscard]] BootTime get_due_time() const;

 private:
  BootTime proposal_time_;
  /// Absent until the last proposed grant is settled.
  std::optional<Duration> settlement_delay_ = Duration();
  /// Of the newest grant. Absent unless one has arrived before that settlement.
  std::optional<BootTime> arrival_time_;
  bool is_urgent_ = false;
};

}  // namespace zanmere
