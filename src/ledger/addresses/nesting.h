#pragma once

#include "alliance/state.h"

// A command that names a prefix means the addresses of one holder: the participant whose longer
// prefixes fill it, or else the one with the longest prefix that contains it.

namespace zanmere {

struct Nesting {
  /// The addresses that the holder of each prefix holds in it.
  RangeSet named;
  /// The addresses in a prefix with a holder that another participant holds, or that are withdrawn.
  RangeSet nested;
  /// The addresses that participants hold in a prefix without a holder, such as a whole block.
  RangeSet aggregated;
};

/// Considers only the addresses in `scope`.
[[nodiscard]] Nesting resolve_nesting(const AllianceState& state, const PrefixList& prefixes,
                                      RangeSet scope);

/// Returns those `prefixes` that may be another alliance's, because they have its addresses and are
/// neither registered here nor a whole delegated block. They are no aggregate of the participants
/// nested in them.
[[nodiscard]] PrefixList select_foreign_prefixes(const AllianceState& state,
                                                 const PrefixList& prefixes);

/// Returns the part of `nested` that `prefixes` only cover. A prefix names the nested addresses if
/// it has no other address of `ranges`.
[[nodiscard]] RangeSet select_unnamed_ranges(const RangeSet& nested, const PrefixList& prefixes,
                                             const RangeSet& ranges);

}  // namespace zanmere
