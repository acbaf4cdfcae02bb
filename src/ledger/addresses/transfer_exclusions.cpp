#include "ledger/addresses/transfer_exclusions.h"

#include "ledger/addresses/claims.h"
#include "ledger/addresses/holders.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

RangeSet find_external_exclusions(const AllianceState& state, const RangeSet& ranges) {
  const RangeSet unprotected = ranges - state.protected_ranges;
  return unprotected - find_held_ranges(state, unprotected);
}

void add_member_exclusions(Participant& receiver, const RangeSet& ranges) {
  if (receiver.kind != ParticipantKind::kMember || ranges.empty()) return;
  receiver.exclusions = receiver.exclusions.add_elements(
      PrefixList((ranges - RangeSet(receiver.exclusions)).to_prefixes()));
}

}  // namespace

void copy_external_exclusions(const AllianceState& state, Participant& receiver) {
  if (receiver.incoming_prefixes.empty()) return;
  const RangeSet offered =
      collect_transferable_ranges(state, predict_claim(state, receiver.incoming_prefixes));
  const RangeSet excluded = find_external_exclusions(state, offered);
  add_member_exclusions(receiver, excluded);
  if (!state.delegation || !has_holder_tracking_parent(state)) return;
  const RangeSet ended = (RangeSet(receiver.exclusions) & RangeSet(receiver.incoming_prefixes)) -
                         excluded - (state.delegation->withheld - state.orphaned);
  receiver.exclusions = subtract_ranges(
      receiver.exclusions, ended - RangeSet(ended.select_overlapping(receiver.prefixes)));
}

RangeSet find_unreported_exclusions(const AllianceState& state, const Participant& receiver,
                                    const RangeSet& ranges) {
  if (receiver.kind == ParticipantKind::kMember) return {};
  const RangeSet begun = (ranges & merge_field(state.participants, &Participant::withheld)) -
                         receiver.reported_exclusions;
  // The revision that ends their quarantine has yet to start the end of their protection.
  return (begun & collect_unsettled_ranges(state)) | (begun & state.protected_ranges) |
         find_owned_ranges(state, ranges & receiver.reported_exclusions);
}

void replace_exclusions(const AllianceState& state, Participant& receiver, const RangeSet& moved) {
  RangeSet excluded = find_external_exclusions(state, moved);
  for (const Participant& holder : state.participants) {
    if (!holder.withheld.empty())
      excluded = excluded | (moved & holder.withheld & get_excluded_ranges(holder));
  }
  receiver.exclusions = subtract_ranges(receiver.exclusions, moved - excluded);
  // The receiver's imports know nothing about the cause of the previous holder's exclusions.
  receiver.imported_exclusions = receiver.imported_exclusions - moved;
  add_member_exclusions(receiver, excluded);
}

}  // namespace zanmere
