#include "ledger/preview.h"

#include "alliance/state_limits.h"
#include "ledger/ownership.h"

namespace zanmere {

void preview_changes(const Ledger& ledger, const std::vector<Change>& changes,
                     const ChangeContext& context) {
  AllianceState next = edit_state(ledger, changes, context);
  update_ownership(ledger.state, next);
  validate_growth(ledger.state, next);
}

}  // namespace zanmere
