#include "rules/address_table.h"

#include "net/embedded_address.h"

namespace zanmere {

enum class AddressTable::SetRole : std::uint8_t {
  kCustomer,
  kCustomerNode,
  kExcluded,
  kInterior,
  kLink,
  kNode,
  kEmbedding,
  kStageless,
  /// Enforced and without an owner, whatever the state says.
  kReserved,
  /// The participant, unless it is `kNoOwner`, is the edge, which owns what is not `kDelegated`.
  kProtected,
  kDelegated,
  kUnenforced,
  kUntagged,
  // The sets of a participant.
  kOwned,
  kPending,
  kSendable,
  kReceivable,
  kPreviouslyOwned,
  /// The participant is a direct peer or the own one.
  kOffered,
};

namespace {

/// A dual-stack UDP socket on Linux accepts such a source, and replies to the IPv4 address in it.
const RangeSet& get_ipv4_mapped_addresses() {
  static const RangeSet addresses(parse_prefix("::ffff:0:0/96"));
  return addresses;
}

const Participant* find_own_participant(const AllianceState& state, const PublicKey& signing_key) {
  const std::optional<RouterLocation> own = state.find_router(signing_key);
  return own ? own->participant : nullptr;
}

Protection find_highest_protection(const AllianceState& state, const Participant& member) {
  const RangeSet addresses = (collect_destinations(member) & state.protected_ranges) -
                             get_stageless_addresses(state.protected_ranges) -
                             get_ipv4_mapped_addresses();
  const RangeSet tagged = addresses - state.stages.untagged;
  if (!(tagged - state.stages.unenforced).empty()) return Protection::kEnforced;
  if (!tagged.empty()) return Protection::kTrial;
  return addresses.empty() ? Protection::kNone : Protection::kAnnounced;
}

/// Returns the addresses that `member` has registered or may send from, and that nobody protects.
/// Its subscribers may use them, so an exclusion must not end their native traffic.
RangeSet find_excluded_addresses(const AllianceState& state, const Participant& member) {
  return (RangeSet(member.prefixes) | RangeSet(member.incoming_prefixes) |
          RangeSet(member.native_prefixes) | member.shared) -
         state.protected_ranges;
}

RangeSet collect_host_entries(std::vector<Prefix> prefixes) {
  std::erase_if(prefixes, [](const Prefix& prefix) {
    return prefix.length < get_bit_count(prefix.address.family);
  });
  return RangeSet(prefixes);
}

SoleUser find_sole_user(const AddressClass& addresses) {
  if (addresses.protection != Protection::kEnforced || addresses.is_customer ||
      addresses.is_interior || addresses.is_on_link || addresses.is_node || addresses.embeds_ipv4 ||
      addresses.is_in_transfer) {
    return {};
  }
  const AddressClass::Users own{addresses.is_own_destination ? kOwnParticipant : kNoOwner,
                                addresses.is_own_source ? kOwnParticipant : kNoOwner};
  SoleUser result;
  for (const auto& [users, direction] :
       {std::pair(own, -1), std::pair(addresses.get_users(Side::kLower), -1),
        std::pair(addresses.get_users(Side::kUpper), 1)}) {
    if (users.sender == kNoOwner && users.receiver == kNoOwner) continue;
    if (users.sender != users.receiver || result.direction != 0) return {};
    result = {users.sender, static_cast<std::int8_t>(direction)};
  }
  return result;
}

}  // namespace

AddressTable::AddressTable(const PublicKey& signing_key, bool is_border, StatesBySide states,
                           RuleOptions options, const AddressTable* previous,
                           std::shared_ptr<const DirectPeers> direct_peers)
    : is_border_(is_border),
      states_(std::move(states)),
      options_(std::move(options)),
      direct_peers_(std::move(direct_peers)) {
  const bool are_customers_unchanged =
      previous != nullptr && previous->options_.customer_prefixes == options_.customer_prefixes;
  customer_ranges_ =
      are_customers_unchanged ? previous->customer_ranges_ : RangeSet(options_.customer_prefixes);
  customer_hosts_ = are_customers_unchanged ? previous->customer_hosts_
                                            : collect_host_entries(options_.customer_prefixes);
  if (!is_border_) {
    const AllianceState* state = has_states() ? &states_.at(Side::kUpper)->state : nullptr;
    const Participant* own = has_states() ? find_own_participant(*state, signing_key) : nullptr;
    node_filter_ = NodeTrafficFilter(state, own, options_, customer_ranges_);
    if (own != nullptr) {
      interior_ranges_ =
          RangeSet(options_.interior_prefixes) - own->owned - own->pending - own->sendable;
      excluded_ranges_ = find_excluded_addresses(*state, *own);
      // The classes cannot tell, because they include labels that no address has any more.
      own_protection_ = find_highest_protection(*state, *own);
    }
  }
  const SetMeanings meanings = collect_sets(signing_key);
  std::ranges::sort(sets_, {}, &KeyedSet::key);
  if (previous != nullptr) memberships_ = previous->memberships_;
  memberships_.update_sets(previous != nullptr ? previous->sets_ : std::span<const KeyedSet>(),
                           sets_);
  for (const auto& keys : memberships_.get_combinations()) {
    add_class(keys, meanings);
    if (has_direct_peers()) add_offerer(keys, meanings);
  }
  classes_[MembershipTable::kOverflowLabel].protection = Protection::kEnforced;
  std::ranges::transform(classes_, std::back_inserter(sole_users_), find_sole_user);
}

AddressTable::SetMeanings AddressTable::collect_sets(const PublicKey& signing_key) {
  using enum SetRole;
  SetMeanings meanings;
  // `participant_key` stays the same across revisions, unlike the index `participant`.
  const auto add_set = [&](SetRole role, const RangeSet& addresses,
                           OwnerIndex participant = kNoOwner, SetKey participant_key = 0,
                           AddressClass::OwnerSwitch owner_switch = {}) {
    if (addresses.empty()) return;
    sets_.push_back({participant_key << 8 | static_cast<SetKey>(role), &addresses});
    meanings[sets_.back().key] = {role, participant, owner_switch};
  };
  // `index` is `kNoOwner` for a border's own participant, which stands for its other side.
  const auto add_owner_switches = [&](Side side, const Participant& participant, OwnerIndex index) {
    if (participant.receivable.empty()) return;
    has_transfers_ = true;
    SetKey transition_index = 0;
    for (const Transition& transition : states_.at(side)->state.transitions) {
      if (!transition.is_owner_switch()) continue;
      const SetKey key = transition_index++ << 1 | static_cast<SetKey>(side);
      if (transition.participant != participant.id) continue;
      add_set(kPreviouslyOwned, transition.ranges, index, key,
              {compute_time_slot(transition.switch_time.value_or(WallTime::max())),
               index == kNoOwner ? get_other_side(side) : side});
    }
  };
  add_set(kNode, node_filter_.get_inner_addresses());
  if (!has_states()) return meanings;

  OwnerIndex edge = kNoOwner;
  for (const Side side : {Side::kUpper, Side::kLower}) {
    if (!states_.contains(side)) continue;
    const AllianceState& state = states_.at(side)->state;
    const Participant* own = find_own_participant(state, signing_key);
    if (own == nullptr) continue;
    for (const Participant& participant : state.participants) {
      if (&participant == own && is_border_) {
        add_owner_switches(side, participant, kNoOwner);
        continue;
      }
      const OwnerIndex index = &participant == own ? kOwnParticipant : owners_.size();
      if (&participant != own) {
        owners_.push_back({side, &participant});
        add_owner_switches(side, participant, index);
      }
      if (side == Side::kUpper && state.delegation && participant.kind == ParticipantKind::kEdge)
        edge = index;
      if (participant.admission_revision != 0) continue;
      const SetKey key = static_cast<SetKey>(participant.id) << 1 | static_cast<SetKey>(side);
      add_set(kOwned, participant.owned, index, key);
      add_set(kSendable, participant.sendable, index, key);
      add_set(kReceivable, participant.receivable, index, key);
      if (&participant == own) add_set(kPending, participant.pending, index, key);
    }
  }
  const AllianceState& upper = states_.at(Side::kUpper)->state;
  add_set(kCustomer, customer_ranges_);
  add_set(kCustomerNode, customer_hosts_);
  add_set(kExcluded, excluded_ranges_);
  add_set(kInterior, interior_ranges_);
  add_set(kLink, options_.link_addresses);
  add_set(kEmbedding, get_embedding_addresses());
  add_set(kStageless, get_stageless_addresses(upper.protected_ranges));
  add_set(kReserved, get_ipv4_mapped_addresses());
  add_set(kProtected, upper.protected_ranges, edge);
  if (edge != kNoOwner) add_set(kDelegated, upper.delegation->ranges);
  add_set(kUnenforced, upper.stages.unenforced);
  add_set(kUntagged, upper.stages.untagged);
  if (!has_direct_peers()) return meanings;
  add_set(kOffered, direct_peers_->own_addresses, kOwnParticipant);
  for (const DirectPeer& peer : direct_peers_->peers) {
    add_set(kOffered, peer.participant.owned, owners_.size(),
            static_cast<SetKey>(peer.participant.id));
    owners_.push_back({Side::kUpper, &peer.participant, &peer});
  }
  return meanings;
}

void AddressTable::add_class(const std::vector<SetKey>& keys, const SetMeanings& meanings) {
  using enum SetRole;
  std::vector<SetMeaning> sets(keys.size());
  std::ranges::transform(keys, sets.begin(), [&](SetKey key) { return meanings.at(key); });
  const auto has_role = [&](SetRole role) {
    return std::ranges::count(sets, role, &SetMeaning::role) > 0;
  };
  if (has_role(kReserved)) return classes_.push_back({.protection = Protection::kEnforced});

  // The embedded IPv4 address gives the stage, even if a relay's operator registers the prefix.
  const bool is_protected = has_role(kProtected) && !has_role(kStageless);
  AddressClass& result = classes_.emplace_back(
      AddressClass{.protection = !is_protected           ? Protection::kNone
                                 : has_role(kUntagged)   ? Protection::kAnnounced
                                 : has_role(kUnenforced) ? Protection::kTrial
                                                         : Protection::kEnforced,
                   .is_customer = has_role(kCustomer) || has_role(kExcluded),
                   .is_excluded = has_role(kExcluded),
                   .is_interior = has_role(kInterior),
                   .is_on_link = has_role(kLink),
                   .is_node = has_role(kNode),
                   .embeds_ipv4 = has_role(kEmbedding),
                   .is_in_transfer = has_role(kReceivable)});
  bool has_lower_owner = false;
  bool has_upper_owner = false;
  for (const auto& [role, participant, owner_switch] : sets) {
    if (role == kPreviouslyOwned) {
      result.owner_switches.push_back(owner_switch);
      if (participant != kNoOwner)
        result.previous_owners.push_back({owner_switch.switch_slot, participant});
      continue;
    }
    if (participant == kNoOwner || role == kOffered || (role == kProtected && has_role(kDelegated)))
      continue;
    if (participant == kOwnParticipant) {
      result.is_own_source |= role != kPending;
      result.is_own_destination |= role == kOwned || role == kReceivable;
      continue;
    }
    auto& users = result.users_by_side[static_cast<std::size_t>(owners_[participant].side)];
    const bool is_owner = role == kOwned || role == kProtected;
    (owners_[participant].side == Side::kUpper ? has_upper_owner : has_lower_owner) |= is_owner;
    if (is_owner || (role == kReceivable && users.receiver == kNoOwner))
      users.receiver = participant;
    if (users.sender == kNoOwner) users.sender = participant;
    if (users.sender != participant) result.further_senders.push_back(participant);
  }
  std::ranges::sort(result.owner_switches);
  result.owner_side = has_upper_owner ? Side::kUpper : Side::kLower;
  if (has_upper_owner == has_lower_owner && !result.owner_switches.empty())
    result.owner_side = result.owner_switches.back().previous_side;
  const OwnerIndex receiver = result.get_users(Side::kUpper).receiver;
  if (!result.is_customer || result.is_own_destination || receiver == kNoOwner) return;
  const Participant& owner = *owners_[receiver].participant;
  // The state does not name the routers of another alliance's members. Until the activation, any
  // address of a customer may be a node's, because release 0.3.0 required no host entry.
  const bool needs_host_entry = states_.at(Side::kUpper)->state.active_version >= kProtocolVersion4;
  result.is_member_customer =
      has_role(kCustomerNode) ||
      (owner.kind == ParticipantKind::kMember ? has_router_inside(owner) : !needs_host_entry);
  result.is_customer_node = needs_host_entry ? has_role(kCustomerNode) : result.is_member_customer;
}

void AddressTable::add_offerer(const std::vector<SetKey>& keys, const SetMeanings& meanings) {
  Offerer& offerer = offerers_.emplace_back();
  offerer.is_enforced = classes_.back().protection == Protection::kEnforced;
  for (const SetKey key : keys) {
    const SetMeaning& meaning = meanings.at(key);
    if (meaning.role == SetRole::kOffered) offerer.owner = meaning.participant;
  }
  if (offerer.owner >= kNoOwner) return;
  const ParticipantId voucher = owners_[offerer.owner].direct_peer->voucher;
  for (std::size_t index = 0; index < owners_.size(); ++index) {
    if (owners_[index].participant->id == voucher) offerer.voucher = index;
  }
}

bool AddressTable::has_router_inside(const Participant& participant) const {
  return std::ranges::any_of(participant.routers, [&](const Router& router) {
    const Address& address = router.descriptor.outside.address;
    return customer_ranges_.contains(address) || node_filter_.has_role(address, kHostedNode);
  });
}

PacketLabels AddressTable::find_labels(ByteView packet) const noexcept {
  PacketLabels labels{};
  find_labels({&packet, 1}, {&labels, 1});
  return labels;
}

}  // namespace zanmere
