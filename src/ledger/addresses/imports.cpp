#include "ledger/addresses/imports.h"

#include "base/search.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/transitions.h"
#include "ledger/core/editor.h"

namespace zanmere {

RangeSet find_lost_ranges(AllianceState state, ParticipantId holder, const PrefixList& withdrawn,
                          const PrefixList& added) {
  Participant& participant = *find_by(state.participants, &Participant::id, holder);
  const RangeSet held = get_held_ranges(participant) & RangeSet(withdrawn);
  participant.prefixes = participant.prefixes.subtract_elements(withdrawn).add_elements(added);
  return held - find_claim(state, holder, held);
}

void record_exclusion_origin(Participant& participant, const RangeSet& ranges, bool is_import) {
  RangeSet& imported = participant.imported_exclusions;
  imported = is_import ? imported | (ranges - RangeSet(participant.exclusions)) : imported - ranges;
}

void trim_import_records(const AllianceState& previous, AllianceState& next) {
  if (!records_imports(next)) return;
  for (Participant& participant : next.participants) {
    if (participant.imported_exclusions.empty() && participant.draining_prefixes.empty() &&
        participant.native_prefixes.empty())
      continue;
    const Participant* before = previous.find_participant(participant.id);
    if (before != nullptr && before->prefixes == participant.prefixes &&
        before->exclusions == participant.exclusions)
      continue;
    participant.imported_exclusions =
        participant.imported_exclusions & RangeSet(participant.exclusions);
    participant.draining_prefixes =
        select_common(participant.draining_prefixes, participant.prefixes);
    participant.native_prefixes =
        participant.native_prefixes.subtract_elements(participant.prefixes);
  }
}

std::optional<AllianceState> conclude_draining(const AllianceState& state) {
  std::optional<AllianceState> next;
  for (const Participant& member : state.participants) {
    const PrefixList& draining = member.draining_prefixes;
    if (draining.empty()) continue;
    const RangeSet lost = find_lost_ranges(state, member.id, draining);
    const PrefixList included = (lost - RangeSet(member.exclusions)).select_overlapping(draining);
    const RangeSet waiting =
        (lost & state.protected_ranges) | (lost & collect_unsettled_ranges(state));
    const PrefixList drained = draining.subtract_elements(included).subtract_elements(
        waiting.select_overlapping(draining));
    if (included.empty() && drained.empty()) continue;
    if (!next) next = begin_revision(state);
    Participant& edited = *find_by(next->participants, &Participant::id, member.id);
    edited.draining_prefixes = draining.subtract_elements(included).subtract_elements(drained);
    edited.native_prefixes = edited.native_prefixes.add_elements(drained);
    withdraw_prefixes(*next, edited, drained);
  }
  return next;
}

}  // namespace zanmere
