#pragma once

#include "alliance/change.h"

// The changes of prefixes, made to the revision `next` that follows `previous`. Each function
// throws `InputError` if its change is invalid.

namespace zanmere {

/// Also removes duplicates.
[[nodiscard]] PrefixList sort_prefixes(std::vector<Prefix> prefixes);

/// Returns the addresses that `prefix share` of `prefixes` covers from `kProtocolVersion4` on.
[[nodiscard]] RangeSet find_sharable_ranges(const AllianceState& state, const PrefixList& prefixes);

/// Registers `prefixes` for `participant`, which belongs to `next`. See also `apply_additions`.
void add_prefixes(const AllianceState& previous, const AllianceState& next,
                  Participant& participant, const std::vector<Prefix>& prefixes);

/// `participant` is the one that `change` names, and belongs to `next`.
void update_prefixes(const AllianceState& previous, AllianceState& next, Participant& participant,
                     const UpdatePrefixes& change);

/// Ends the exclusions outside the prefixes that remain after all changes of one request.
void remove_uncovered_exclusions(const AllianceState& previous, AllianceState& next);

void release_prefix(AllianceState& next, const Prefix& prefix);

/// `participant` is the one that `change` names, or null.
void set_stage(AllianceState& next, const Participant* participant, const SetStage& change);

/// Must follow `update_prefixes` for all `changes`, and throws if the exclusions of imports exceed
/// the limit. The check visits all exclusions, so a request for many participants makes it once.
void check_imported_exclusions(const AllianceState& next, const std::vector<Change>& changes);

}  // namespace zanmere
