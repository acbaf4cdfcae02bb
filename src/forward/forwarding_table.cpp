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

bool are_layers_equal(const RangeLayer& left, const RangeLayer& right) {
  return left.label == right.label && *left.addresses == *right.addresses;
}

}  // namespace

ForwardingTable::ForwardingTable(const TableInputs& inputs, const ForwardingTable* previous)
    : is_border_(inputs.is_border),
      states_(inputs.states),
      customer_ranges_(inputs.customer_ranges) {
  if (!has_states()) {
    unready_reason_ = "no alliance state";
    return;
  }
  add_alliance(Side::kUpper, inputs, previous);
  if (is_border_) add_alliance(Side::kLower, inputs, previous);

  const std::vector<RangeLayer> layers = list_layers(inputs.signing_key);
  const bool are_labels_unchanged =
      previous != nullptr && previous->has_states() &&
      std::ranges::equal(layers, previous->list_layers(inputs.signing_key), are_layers_equal);
  labels_ = are_labels_unchanged ? previous->labels_ : std::make_shared<RangeTable>(layers);
}

void ForwardingTable::add_alliance(Side side, const TableInputs& inputs,
                                   const ForwardingTable* previous) {
  const AllianceState& state = states_.at(side)->state;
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
  for (const Participant& participant : state.participants) {
    if (&participant == own->participant) continue;
    const RangeLabel label = kFirstOwnerLabel + owners_.size();
    Owner& owner = owners_.emplace_back(Owner{side, &participant});
    for (const Router& router : participant.routers) {
      add_peer(side, label, *own->router, {&participant, &router}, inputs, previous);
      if (peers_.back().link.sending_seed_index) owner.peer_indexes.push_back(peers_.size() - 1);
    }
  }
  // Sibling borders share both alliances, and one session is enough.
  if (side == Side::kLower) return;
  for (const Router& router : own->participant->routers) {
    if (&router == own->router) continue;
    add_peer(side, kSiblingLabel, *own->router, {own->participant, &router}, inputs, previous);
  }
}

void ForwardingTable::add_peer(Side side, RangeLabel label, const Router& own,
                               const RouterLocation& location, const TableInputs& inputs,
                               const ForwardingTable* previous) {
  const Router& router = *location.router;
  const Peer* old = previous != nullptr ? previous->find_peer(side, router.id) : nullptr;
  Peer peer{.link = make_link(states_.at(side)->state.id, own, inputs.exchange_keys, location,
                              old != nullptr ? &old->link : nullptr),
            .side = side,
            .label = label,
            .state = old != nullptr ? old->state : make_peer_state(inputs),
            .location = location};
  if (router.is_drained || !router.is_settled()) peer.max_health = Health::kUnready;
  peer_indexes_.emplace(make_peer_key(side, router.id), peers_.size());
  peers_.push_back(std::move(peer));
}

std::vector<RangeLayer> ForwardingTable::list_layers(const PublicKey& signing_key) const {
  const AllianceState& upper = states_.at(Side::kUpper)->state;
  std::vector<RangeLayer> layers{{&customer_ranges_, kCustomerLabel},
                                 {&upper.protected_ranges, kUnownedLabel}};
  const std::optional<RouterLocation> own = upper.find_router(signing_key);
  if (own && upper.delegation) {
    // The first owner is the upper alliance's edge.
    layers.back().label = kFirstOwnerLabel;
    layers.push_back({&upper.delegation->ranges, kUnownedLabel});
  }
  if (own && !is_border_) layers.push_back({&own->participant->owned, kOwnLabel});
  // The upper state comes last and wins, because it delegates to the lower one.
  for (std::size_t index = owners_.size(); index-- > 0;) {
    layers.push_back(
        {&owners_[index].participant->owned, static_cast<RangeLabel>(kFirstOwnerLabel + index)});
  }
  // A dual-stack UDP socket on Linux accepts such a source, and replies to the IPv4 address in it.
  static const RangeSet ipv4_mapped_addresses(parse_prefix("::ffff:0:0/96"));
  layers.push_back({&ipv4_mapped_addresses, kUnownedLabel});
  return layers;
}

const Peer* ForwardingTable::find_peer(Side side, RouterId id) const noexcept {
  const auto entry = peer_indexes_.find(make_peer_key(side, id));
  return entry == peer_indexes_.end() ? nullptr : &peers_[entry->second];
}

}  // namespace zanmere
