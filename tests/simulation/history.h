#pragma once

#include "ledger/core/ledger.h"
#include "registry/consensus/archive.h"
#include "simulation/scheduler.h"

namespace zanmere::simulation {

/// Everything that any replica of one alliance has ever applied.
class History {
 public:
  /// Throws `Violation` if another node has had a different state with the same version.
  void record_state(const AllianceState& state);
  void record_ledger(const Ledger& ledger, const Archive& archive, Duration time);
  /// `audit_records` precede the audit log of the recovered `ledger`.
  void record_recovery(const Ledger& ledger, const std::vector<ArchiveRecord>& audit_records);

  [[nodiscard]] const AllianceState& get_newest_state() const { return states_.rbegin()->second; }
  [[nodiscard]] std::optional<Duration> get_confirmation_time(Revision revision) const;
  [[nodiscard]] const Ledger& get_newest_ledger() const { return newest_ledger_; }
  /// Returns the audit chain of that ledger.
  [[nodiscard]] const std::vector<ArchiveRecord>& get_audit_records() const {
    return audit_records_;
  }

  /// The longest that a replica has had, which a recovery takes from a backup or a state file.
  Successions successions;
  /// The addresses whose trial this alliance has ever suspended.
  RangeSet suspended_ranges;
  /// Records nothing, because a faulty leader makes the replicas diverge.
  bool is_frozen = false;

 private:
  std::map<Version, AllianceState> states_;
  /// Revisions continue through a recovery, which confirms the earlier ones again from 0.
  std::map<Revision, Duration> confirmation_times_;
  Ledger newest_ledger_;
  std::vector<ArchiveRecord> audit_records_;
};

}  // namespace zanmere::simulation
