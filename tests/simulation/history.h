#pragma once

#include "alliance/ledger.h"
#include "simulation/scheduler.h"

namespace zanmere::simulation {

/// Everything that any replica of one alliance has ever applied.
class History {
 public:
  /// Throws `Violation` if another node has had a different state with the same version.
  void record_state(const AllianceState& state);
  void record_confirmation(Revision revision, Duration time) {
    confirmation_times_.emplace(revision, get_confirmation_time(revision).value_or(time));
  }

  [[nodiscard]] const AllianceState& get_newest_state() const { return states_.rbegin()->second; }
  [[nodiscard]] std::optional<Duration> get_confirmation_time(Revision revision) const;

 private:
  std::map<Version, AllianceState> states_;
  std::map<Revision, Duration> confirmation_times_;
};

}  // namespace zanmere::simulation
