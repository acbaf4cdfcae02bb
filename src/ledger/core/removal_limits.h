#pragma once

#include "ledger/core/ledger.h"

namespace zanmere {

/// A ledger keeps each removed participant until the removal is confirmed, and must always fit into
/// a control message. Throws `InputError` if `changes` add a participant or prefix while the
/// present and the removed participants together exceed the limits of one state.
void validate_removal_backlog(const Ledger& ledger, const std::vector<Change>& changes);

/// Discards the derived address ranges of each unconfirmed removal, including those that an earlier
/// release has stored. With them, a ledger can exceed `kMaxMessageSize`.
void compact_removals(Ledger& ledger);

}  // namespace zanmere
