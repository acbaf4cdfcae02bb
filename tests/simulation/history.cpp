#include "simulation/history.h"

namespace zanmere::simulation {

void History::record_state(const AllianceState& state) {
  if (is_frozen) return;
  require_that(states_.try_emplace(state.version, state).first->second == state,
               "P3: {} has two different states with revision {}", state.name,
               state.version.revision);
  // The root lowers the stage in the revision of the suspension, and another alliance later.
  const auto entry = states_.find(state.version);
  const StageMap& earlier = (entry == states_.begin() ? entry : std::prev(entry))->second.stages;
  const RangeSet on_trial =
      (earlier.unenforced - earlier.untagged) | (state.stages.unenforced - state.stages.untagged);
  for (const Transition& transition : state.transitions) {
    if (transition.end == TransitionEnd::kRouterStart &&
        transition.action == AddressAction::kStartTrial)
      suspended_ranges = suspended_ranges | (transition.ranges & on_trial);
  }
}

void History::record_ledger(const Ledger& ledger, const Archive& archive, Duration time) {
  if (is_frozen) return;
  const Revision confirmed = ledger.confirmed_revision;
  if (confirmed != 0 && !get_confirmation_time(confirmed)) confirmation_times_[confirmed] = time;
  if (ledger.state.version <= newest_ledger_.state.version) return;
  newest_ledger_ = ledger;
  std::ranges::move(archive.read_page(audit_records_.size(), SIZE_MAX).records,
                    std::back_inserter(audit_records_));
}

void History::record_recovery(const Ledger& ledger,
                              const std::vector<ArchiveRecord>& audit_records) {
  record_state(ledger.state);
  newest_ledger_ = ledger;
  audit_records_ = audit_records;
}

std::optional<Duration> History::get_confirmation_time(Revision revision) const {
  const auto entry = confirmation_times_.lower_bound(revision);
  return entry == confirmation_times_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace zanmere::simulation
