#include "peering/offer_checker.h"

#include "lease/position_query.h"
#include "net/embedded_address.h"
#include "signaling/ownership.h"

namespace zanmere {

RangeSet get_offerable_addresses(const Participant& member) {
  return member.owned - member.receivable - get_embedding_addresses();
}

bool OfferChecker::accept_transit(const SignalContext& context, const Peer& sender,
                                  Signal& signal) {
  const StatesBySide& states = context.snapshot.table->get_states();
  // An earlier release does not delay the settlement, and the border could return to it.
  if (std::ranges::any_of(states, [](const auto& entry) {
        return entry.second->state.active_version < kPeeringVersion;
      }))
    return false;
  if (signal.kind == SignalKind::kOfferRequest) return true;
  // A registry that hears nothing of this border waits only for the end of its lease.
  if (context.now.boot + kMaxOfferLifetime > context.snapshot.authorization.lease_deadline)
    return false;
  const OfferPart part = parse_offer_answer(signal.body).part;
  const RangeSet addresses = join_addresses({&part, 1});
  const Participant& participant = *sender.location.participant;
  if (!is_sole_owner(states.at(sender.side)->state, participant, addresses) ||
      addresses.overlaps(get_embedding_addresses()))
    return false;
  // The edge's addresses are withdrawn in an alliance above, where an earlier border has waited.
  if (participant.kind != ParticipantKind::kEdge)
    get_deadlines_(sender.side).record_offer(participant.id, context.now.boot);
  return true;
}

}  // namespace zanmere
