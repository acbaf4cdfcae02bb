#include "ledger/core/removal_limits.h"

#include "alliance/state_limits.h"

namespace zanmere {

void validate_removal_backlog(const Ledger& ledger, const std::vector<Change>& changes) {
  if (ledger.removals.empty() ||
      std::ranges::count(list_prefix_updates(changes), PrefixAction::kAdd,
                         &PrefixUpdateView::action) == 0)
    return;
  // The edge does not count.
  check_limit(ledger.state.participants.size() - 1 + ledger.removals.size(), kMaxParticipantCount,
              "participants, including those whose removal is not yet confirmed,");
  std::size_t prefix_count = 0;
  for (const Participant& participant : ledger.state.participants)
    prefix_count += participant.prefixes.size();
  for (const Removal& removal : ledger.removals)
    prefix_count += removal.participant.prefixes.size();
  check_limit(prefix_count, get_max_prefix_count(ledger.state.active_version),
              "prefixes, including those of participants whose removal is not yet confirmed,");
}

void compact_removals(Ledger& ledger) {
  for (Removal& removal : ledger.removals) {
    for (const auto set : {&Participant::owned, &Participant::pending, &Participant::withheld})
      removal.participant.*set = {};
  }
}

}  // namespace zanmere
