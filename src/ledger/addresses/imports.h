#pragma once

#include "alliance/change.h"

// What the registry records for `prefix import`, which must end no subscriber's traffic. It
// withdraws a member's prefix in two steps. The prefix first drains: an exclusion lowers it to
// native traffic, stage by stage. Only then does it move from `Participant::prefixes` to
// `Participant::native_prefixes`, which the member's routers keep passing.

namespace zanmere {

[[nodiscard]] inline bool records_imports(const AllianceState& state) {
  return state.active_version >= kImportRecordVersion;
}

/// Returns the prefixes that are elements of both lists.
[[nodiscard]] inline PrefixList select_common(const PrefixList& left, const PrefixList& right) {
  return left.subtract_elements(left.subtract_elements(right));
}

/// Returns the addresses that the participant `holder` holds, and would not claim any more if it
/// had `added` instead of `withdrawn`.
[[nodiscard]] RangeSet find_lost_ranges(AllianceState state, ParticipantId holder,
                                        const PrefixList& withdrawn, const PrefixList& added = {});

/// Must precede the exclusion of `ranges` for `participant`. One that an administrator has asked
/// for is never an import's, whichever comes first.
void record_exclusion_origin(Participant& participant, const RangeSet& ranges, bool is_import);

/// Removes from the records of `next` what other changes of the revision have made obsolete.
void trim_import_records(const AllianceState& previous, AllianceState& next);

/// Returns the revision after `state` in which the prefixes that have drained are withdrawn, if
/// there are any. A prefix whose exclusion has ended meanwhile stops draining, and stays
/// registered.
[[nodiscard]] std::optional<AllianceState> conclude_draining(const AllianceState& state);

}  // namespace zanmere
