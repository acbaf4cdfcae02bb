#include "ledger/core/upgrade_guard.h"

#include "alliance/state_limits.h"
#include "base/search.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/prefix_editor.h"

namespace zanmere {
namespace {

void refuse_effect(std::string_view effect, const RangeSet& ranges) {
  if (ranges.empty()) return;
  throw InputError("before protocol version {}, the request would {} {}; see `alliance activate`",
                   kProtocolVersion4, effect, describe_ranges(ranges));
}

/// Returns the withdrawn addresses that have a further sender or a prepared transfer.
RangeSet find_leftover_rights(const AllianceState& previous, const AllianceState& next) {
  RangeSet ranges;
  for (const Participant& sender : next.participants) {
    if (!sender.shared.empty() || !sender.incoming_prefixes.empty())
      ranges = ranges | ((sender.shared | predict_claim(next, sender.incoming_prefixes)) -
                         get_held_ranges(sender));
  }
  return ranges & (previous.orphaned | (ranges - previous.protected_ranges));
}

void validate_transfer(const AllianceState& previous, const AllianceState& next,
                       const Participant& receiver, const PrefixList& prefixes) {
  const RangeSet ranges = predict_claim(next, prefixes) & previous.protected_ranges;
  const RangeSet external = previous.delegation ? ranges - previous.delegation->ranges : RangeSet();
  refuse_effect("give away the withdrawn addresses", (ranges - external) & previous.orphaned);
  for (const Participant& participant : previous.participants) {
    refuse_effect("end the protection of", (participant.id == receiver.id ? ranges : external) &
                                               get_excluded_ranges(participant) &
                                               receiver.receivable);
  }
  // The revision that moves the prefixes has their addresses once more, and must not fail.
  AllianceState moved = next;
  Participant& owner = *find_by(moved.participants, &Participant::id, receiver.id);
  owner.outgoing = owner.outgoing | ranges;
  owner.prefixes = owner.prefixes.add_elements(prefixes);
  validate_growth(previous, moved);
}

}  // namespace

void refuse_uncorrected_effects(const AllianceState& previous, const AllianceState& next,
                                const std::vector<Change>& changes) {
  const RangeSet leftover_rights = find_leftover_rights(previous, next);
  const Participant absent;
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    const Participant* after = next.find_participant(update.participant);
    if (after == nullptr) continue;
    const Participant* found = previous.find_participant(after->id);
    const Participant& before = found != nullptr ? *found : absent;
    if (update.action == PrefixAction::kAdd) {
      const RangeSet ranges = leftover_rights & RangeSet(update.prefixes);
      refuse_effect("keep an earlier right to send or transfer for",
                    (find_claim(next, after->id, ranges) - next.orphaned) -
                        (find_claim(previous, after->id, ranges) - previous.orphaned));
    } else if (update.action == PrefixAction::kRemove) {
      const RangeSet ended = RangeSet(before.exclusions) - RangeSet(after->exclusions);
      refuse_effect("end the exclusion of",
                    ended & RangeSet(ended.select_overlapping(after->prefixes)));
    } else if (update.action == PrefixAction::kShare) {
      refuse_effect("also share",
                    (after->shared & RangeSet(update.prefixes)) - before.shared -
                        find_sharable_ranges(previous, sort_prefixes(update.prefixes)));
    } else if (update.action >= PrefixAction::kPrepareTransfer) {
      validate_transfer(previous, next, *after, sort_prefixes(update.prefixes));
    }
  }
}

}  // namespace zanmere
