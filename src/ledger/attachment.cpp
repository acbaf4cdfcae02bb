#include "ledger/attachment.h"

#include <fmt/core.h>

#include "ledger/claims.h"
#include "ledger/ownership.h"
#include "ledger/transitions.h"

namespace zanmere {

std::optional<std::string> describe_attachment_conflict(const AllianceState& state,
                                                        const AllianceState& parent,
                                                        const Participant& child) {
  const Delegation delegation = derive_delegation(parent, child);
  const RangeSet owned = merge_field(state.participants, &Participant::owned);
  const RangeSet kept = owned & delegation.ranges;
  struct Conflict {
    RangeSet ranges;
    std::string_view remedy;
    std::string_view effect;
  };
  const std::array conflicts{
      // An assignable and protected address outside `ranges` is in another network's longer prefix.
      Conflict{owned - (delegation.assignable & parent.protected_ranges), "delegate and protect",
               "cut off"},
      Conflict{(kept - state.stages.unenforced) & parent.stages.unenforced, "enforce",
               "end the enforcement of"},
      Conflict{(kept & collect_unenforceable_ranges(state)) - parent.stages.unenforced, "relax",
               "enforce"}};
  for (const auto& [ranges, remedy, effect] : conflicts) {
    if (ranges.empty()) continue;
    return fmt::format(
        "an administrator of alliance {} to {} {} for {}, because the attachment would {} those "
        "addresses; `alliance detach` cancels it",
        parent.name, remedy, describe_ranges(ranges), child.name, effect);
  }
  return std::nullopt;
}

}  // namespace zanmere
