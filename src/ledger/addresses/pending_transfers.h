#pragma once

#include "ledger/core/ledger.h"

// Tells a transfer that has moved its prefixes from one that a later change has cancelled.

namespace zanmere {

/// Records the last steps of transfers among `changes`, which have made the current revision.
void track_transfers(Ledger& ledger, const std::vector<Change>& changes);

void update_pending_transfers(Ledger& ledger, const AllianceState& next);

}  // namespace zanmere
