#include "ledger/addresses/pending_transfers.h"

#include "base/search.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/prefix_editor.h"

namespace zanmere {

constexpr std::size_t kMaxPendingTransferCount = 1'024;

void track_transfers(Ledger& ledger, const std::vector<Change>& changes) {
  const AllianceState& state = ledger.state;
  if (!tracks_holders(state)) return;
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    if (update.action != PrefixAction::kTransfer) continue;
    const Participant* receiver = state.find_participant(update.participant);
    if (receiver == nullptr || receiver->kind != ParticipantKind::kMember) continue;
    const PrefixList named = sort_prefixes(update.prefixes);
    const PrefixList prefixes =
        named.subtract_elements(named.subtract_elements(receiver->incoming_prefixes));
    if (!prefixes.empty())
      append_bounded(ledger.pending_transfers, {state.version.revision, receiver->id, prefixes},
                     kMaxPendingTransferCount);
  }
}

void update_pending_transfers(Ledger& ledger, const AllianceState& next) {
  for (PendingTransfer& transfer : ledger.pending_transfers) {
    const Participant* receiver = next.find_participant(transfer.receiver);
    if (receiver != nullptr)
      transfer.prefixes = transfer.prefixes.subtract_elements(receiver->prefixes);
    transfer.is_cancelled =
        receiver == nullptr ||
        !transfer.prefixes.subtract_elements(receiver->incoming_prefixes).empty();
  }
  std::erase_if(ledger.pending_transfers,
                [](const PendingTransfer& transfer) { return transfer.prefixes.empty(); });
}

}  // namespace zanmere
