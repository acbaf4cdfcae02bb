#include "ledger/preview.h"

#include "alliance/state_limits.h"
#include "base/error.h"
#include "ledger/ownership.h"
#include "ledger/upgrade_guard.h"

namespace zanmere {
namespace {

/// Returns the prefixes that `changes` register on trial, by participant name.
std::map<std::string, std::vector<Prefix>> collect_trial_prefixes(
    const std::vector<Change>& changes) {
  std::map<std::string, std::vector<Prefix>> prefixes;
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    if (update.action == PrefixAction::kAdd && update.options.is_trial)
      std::ranges::copy(update.prefixes, std::back_inserter(prefixes[update.participant]));
  }
  return prefixes;
}

/// Only an explicit command lowers a stage, so an addition cannot put enforced addresses on trial.
void refuse_enforced_trials(const AllianceState& previous, const AllianceState& next,
                            const std::vector<Change>& changes) {
  for (const auto& [name, prefixes] : collect_trial_prefixes(changes)) {
    const RangeSet enforced = RangeSet(prefixes) - next.stages.unenforced;
    const auto select_held = [&](const Participant* holder) {
      return holder == nullptr ? RangeSet()
                               : (enforced & holder->owned) | (enforced & holder->pending);
    };
    const RangeSet gained =
        select_held(next.find_participant(name)) - select_held(previous.find_participant(name));
    if (gained.empty()) continue;
    throw InputError(
        "{} cannot have {} on trial, because those addresses are already enforced; lower them "
        "first with `prefix relax --announced`, or omit --trial",
        name, describe_ranges(gained));
  }
}

}  // namespace

bool needs_preview(const AllianceState& state, const std::vector<Change>& changes) {
  return (state.active_version < kCorrectedRulesVersion && !list_prefix_updates(changes).empty()) ||
         !collect_trial_prefixes(changes).empty();
}

void preview_changes(const Ledger& ledger, const std::vector<Change>& changes,
                     const ChangeContext& context) {
  AllianceState next = edit_state(ledger, changes, context);
  update_ownership(ledger.state, next);
  validate_growth(ledger.state, next);
  refuse_enforced_trials(ledger.state, next, changes);
  if (next.active_version < kCorrectedRulesVersion)
    refuse_uncorrected_effects(ledger.state, next, changes);
}

}  // namespace zanmere
