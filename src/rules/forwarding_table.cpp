#include "rules/forwarding_table.h"

#include "base/search.h"

namespace zanmere {
namespace {

std::atomic<std::uint64_t> table_count = 0;

std::uint64_t make_rendezvous_key(const Router& router, const TableInputs& inputs) {
  return boost::endian::load_big_u64(router.descriptor.signing_key.data()) ^
         boost::endian::load_little_u64(inputs.signing_key.data());
}

}  // namespace

ForwardingTable::ForwardingTable(const TableInputs& inputs, const ForwardingTable* previous)
    : addresses_(inputs.signing_key, inputs.is_border, inputs.states, inputs.rule_options,
                 previous != nullptr ? &previous->addresses_ : nullptr, inputs.direct_peers),
      serial_number_(++table_count) {
  if (!has_states()) {
    unready_reason_ = "no alliance state";
    return;
  }
  peers_.reserve(previous != nullptr ? previous->peers_.size() : 0);
  peer_indexes_.reserve(peers_.capacity());
  add_alliance(Side::kUpper, inputs, previous);
  if (is_border()) add_alliance(Side::kLower, inputs, previous);
}

bool ForwardingTable::is_reachable() const noexcept {
  const auto is_answering = [](const Peer& peer) {
    return !peer.is_sibling() && !peer.is_direct() &&
           peer.state->reachability >= Reachability::kUnready;
  };
  // The leader selects auxiliary witnesses among the member routers that run.
  const auto should_answer = [&](const Peer& peer) {
    const auto& selection = get_states().at(peer.side)->state.witness_selection;
    return !peer.is_sibling() && !peer.is_direct() &&
           (peer.location.participant->kind != ParticipantKind::kMember || !selection ||
            std::ranges::count(selection->auxiliary_routers, peer.link.peer_id) > 0);
  };
  return std::ranges::any_of(peers_, is_answering) || std::ranges::none_of(peers_, should_answer);
}

void ForwardingTable::add_alliance(Side side, const TableInputs& inputs,
                                   const ForwardingTable* previous) {
  const AllianceState& state = get_states().at(side)->state;
  const std::optional<RouterLocation> own = state.find_router(inputs.signing_key);
  if (!own) {
    unready_reason_ = "not registered";
    return;
  }
  is_drained_ |= own->router->is_drained;
  if (!own->router->is_settled()) unready_reason_ = "peers may not have its key yet";
  if (find_by(inputs.exchange_keys, &ExchangeKey::public_key,
              own->router->get_sending_seed().exchange_key) == nullptr) {
    unready_reason_ = "the private exchange key is missing";
  }
  const std::vector<Owner>& owners = addresses_.get_owners();
  for (std::size_t owner = 0; owner < owners.size(); ++owner) {
    if (owners[owner].side != side) continue;
    if (owners[owner].direct_peer != nullptr) {
      add_direct_peer(owner, *owners[owner].direct_peer, inputs, previous);
      continue;
    }
    for (const Router& router : owners[owner].participant->routers) {
      add_peer(side, owner, *own->router, {owners[owner].participant, &router}, inputs, previous);
    }
  }
  // Sibling borders share both alliances, and one session is enough.
  if (side == Side::kLower) return;
  for (const Router& router : own->participant->routers) {
    if (&router == own->router) continue;
    add_peer(side, kOwnParticipant, *own->router, {own->participant, &router}, inputs, previous);
  }
}

void ForwardingTable::add_peer(Side side, OwnerIndex owner, const Router& own,
                               const RouterLocation& location, const TableInputs& inputs,
                               const ForwardingTable* previous) {
  const Router& router = *location.router;
  const Peer* old = previous != nullptr ? previous->find_peer(side, router.id) : nullptr;
  Peer peer{.link = make_link(get_states().at(side)->state.id, own, inputs.exchange_keys, location,
                              inputs.first_epoch, old != nullptr ? &old->link : nullptr),
            .side = side,
            .owner = owner,
            .is_in_service = !router.is_drained && router.is_settled(),
            .may_be_running = !router.is_switched_off,
            .uses_nonces = get_states().at(side)->state.active_version >= kReceiverNonceVersion,
            .rendezvous_key = make_rendezvous_key(router, inputs),
            .state = old != nullptr ? old->state : std::make_shared<PeerState>(),
            .location = location};
  peer_indexes_.emplace(make_peer_key(side, router.id), peers_.size());
  peers_.push_back(std::move(peer));
}

void ForwardingTable::add_direct_peer(OwnerIndex owner, const DirectPeer& direct_peer,
                                      const TableInputs& inputs, const ForwardingTable* previous) {
  for (std::size_t index = 0; index < direct_peer.sessions.size(); ++index) {
    const DirectSession& session = direct_peer.sessions[index];
    const Router& router = direct_peer.participant.routers[index];
    const RouterLocation location{&direct_peer.participant, &router};
    const Peer* old = previous != nullptr ? previous->find_peer(Side::kUpper, router.id) : nullptr;
    peer_indexes_.emplace(make_peer_key(Side::kUpper, router.id), peers_.size());
    peers_.push_back(
        {.link = make_link(AllianceId{}, session.own_router, {&session.own_key, 1}, location,
                           inputs.first_epoch, old != nullptr ? &old->link : nullptr),
         .owner = owner,
         .uses_nonces = true,
         .rendezvous_key = make_rendezvous_key(router, inputs),
         .state = old != nullptr ? old->state : std::make_shared<PeerState>(),
         .location = location,
         .direct_session = &session});
  }
}

}  // namespace zanmere
