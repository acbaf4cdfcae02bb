#include "forward/forwarding_table.h"

#include "base/search.h"

namespace zanmere {
namespace {

std::uint64_t make_peer_key(Side side, RouterId id) {
  return static_cast<std::uint64_t>(side) << 32 | static_cast<std::uint32_t>(id);
}

std::shared_ptr<PeerState> make_peer_state(const TableInputs& inputs) {
  auto state = std::make_shared<PeerState>();
  while (state->threads.size() < inputs.thread_count) {
    state->threads.emplace_back(inputs.generate_stream_id());
  }
  return state;
}

}  // namespace

ForwardingTable::ForwardingTable(const TableInputs& inputs, const ForwardingTable* previous)
    : addresses_(inputs.signing_key, inputs.is_border, inputs.states, inputs.rule_options,
                 previous != nullptr ? &previous->addresses_ : nullptr),
      next_hops_(addresses_.get_owners().size()) {
  if (!has_states()) {
    unready_reason_ = "no alliance state";
    return;
  }
  add_alliance(Side::kUpper, inputs, previous);
  if (is_border()) add_alliance(Side::kLower, inputs, previous);
}

void ForwardingTable::add_alliance(Side side, const TableInputs& inputs,
                                   const ForwardingTable* previous) {
  const AllianceState& state = get_states().at(side)->state;
  const std::optional<RouterLocation> own = state.find_router(inputs.signing_key);
  if (!own) {
    unready_reason_ = "not registered";
    return;
  }
  if (!own->router->is_settled()) unready_reason_ = "peers may not have its key yet";
  if (find_by(inputs.exchange_keys, &ExchangeKey::public_key,
              own->router->get_sending_seed().exchange_key) == nullptr) {
    unready_reason_ = "the private exchange key is missing";
  }
  const std::vector<Owner>& owners = addresses_.get_owners();
  for (std::size_t owner = 0; owner < owners.size(); ++owner) {
    if (owners[owner].side != side) continue;
    for (const Router& router : owners[owner].participant->routers) {
      add_peer(side, owner, *own->router, {owners[owner].participant, &router}, inputs, previous);
      if (peers_.back().link.sending_seed_index) next_hops_[owner].push_back(peers_.size() - 1);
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
                              old != nullptr ? &old->link : nullptr),
            .side = side,
            .owner = owner,
            .state = old != nullptr ? old->state : make_peer_state(inputs),
            .location = location};
  if (router.is_drained || !router.is_settled()) peer.max_health = Health::kUnready;
  peer_indexes_.emplace(make_peer_key(side, router.id), peers_.size());
  peers_.push_back(std::move(peer));
}

const Peer* ForwardingTable::find_peer(Side side, RouterId id) const noexcept {
  const auto entry = peer_indexes_.find(make_peer_key(side, id));
  return entry == peer_indexes_.end() ? nullptr : &peers_[entry->second];
}

}  // namespace zanmere
