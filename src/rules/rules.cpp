#include "rules/rules.h"

#include "net/embedded_address.h"
#include "net/icmp_error.h"

namespace zanmere {
namespace {

using enum Protection;

Verdict add_would_drop(Verdict verdict, DropReason reason) {
  if (verdict.action == Action::kDrop) return verdict;
  verdict.would_drop = true;
  verdict.drop_reason = reason;
  return verdict;
}

/// Returns whether a customer may trust `source` as one of its `interior_prefixes`.
bool is_inner_source(const AddressClass& source) {
  return source.is_own_destination || source.is_customer;
}

bool has_user_on_both_sides(const AddressClass& addresses, OwnerIndex AddressClass::Users::*role) {
  return addresses.get_users(Side::kLower).*role != kNoOwner &&
         addresses.get_users(Side::kUpper).*role != kNoOwner;
}

bool have_same_senders(const AddressClass& left, const AddressClass& right) {
  const auto list_senders = [](const AddressClass& addresses) {
    return std::tie(addresses.is_own_source, addresses.is_interior, addresses.further_senders,
                    addresses.get_users(Side::kLower).sender,
                    addresses.get_users(Side::kUpper).sender);
  };
  return list_senders(left) == list_senders(right);
}

}  // namespace

std::optional<DropReason> find_tag_drop_reason(const Authorization& authorization,
                                               Instant now) noexcept {
  if (authorization.is_removed || !authorization.has_lease(now)) return DropReason::kNoLease;
  if (!authorization.is_clock_valid(now)) return DropReason::kClockInvalid;
  return std::nullopt;
}

Rules::Rules(const AddressTable& table, const Authorization& authorization, Instant now,
             bool is_withdrawn) noexcept
    : table_(table),
      missed_ranges_(authorization.missed_ranges.get()),
      now_(authorization.correct_clock(now).wall),
      tag_drop_reason_(find_tag_drop_reason(authorization, now)),
      has_states_(table.has_states()),
      has_lease_(tag_drop_reason_ != DropReason::kNoLease),
      may_deliver_non_members_(has_lease_ || table.get_options().deliver_bare_without_lease),
      is_withdrawn_(is_withdrawn) {
  if (!table.is_border()) {
    const Protection own = table.get_own_protection();
    // A revoked router gets no further state, and no longer prevents the enforcement.
    const bool is_enrolling =
        table.get_options().pass_until_enrolled && own != kEnforced && !authorization.is_revoked;
    passes_natively_ =
        authorization.has_left || (is_enrolling && (tag_drop_reason_ || !has_states_));
    is_on_trial_ = is_enrolling || own == kAnnounced || own == kTrial;
  }
  if (!tag_drop_reason_ && !passes_natively_) ordinary_direction_sum_ = 0;
}

Verdict Rules::classify_inside_packet(ByteView packet, PacketLabels labels) const noexcept {
  const AddressClass& source = resolve_source(packet, labels);
  const AddressClass& destination = table_.get_class(labels.destination);
  if (is_withdrawn_ && is_neighbor_session(packet, source)) [[unlikely]]
    return DropReason::kWithdrawn;
  if (passes_natively_) return Action::kUpstream;
  const bool is_for_inside = destination.is_own_destination && !must_cross_link(packet);
  // From `upstream`, the host would route a packet to an own address back to the inside.
  if (source.is_node && !is_for_inside && is_node_traffic(packet, labels, Direction::kOutbound))
      [[unlikely]] {
    return Action::kUpstream;
  }
  if (!source.is_own_source) [[unlikely]]
    return classify_foreign_source(packet, labels);

  const Protection protection = std::min(source.protection, destination.protection);
  const Action native_action = is_for_inside ? Action::kDeliver : Action::kUpstream;
  if (protection < kTrial) return native_action;
  const OwnerIndex receiver = select_receiver(destination, Side::kUpper, Stamp{});
  if (!tag_drop_reason_) [[likely]] {
    if (destination.is_own_destination) return native_action;
    if (receiver != kNoOwner) return {Action::kTag, receiver};
  }
  if (protection == kTrial) return native_action;
  if (destination.is_own_destination && destination.is_node &&
      is_node_traffic(packet, labels, Direction::kInbound)) {
    return Action::kDeliver;
  }
  return tag_drop_reason_.value_or(DropReason::kNoRoute);
}

Verdict Rules::classify_foreign_source(ByteView packet, PacketLabels labels) const noexcept {
  if (!has_states_) return DropReason::kNoLease;
  const AddressClass& source = resolve_source(packet, labels);
  const AddressClass& destination = table_.get_class(labels.destination);
  const bool is_behind_router = source.is_customer || may_be_from_edge_router(packet, source);
  if (source.is_interior && !is_behind_router) return classify_interior_packet(packet, labels);
  const bool is_permitted = is_behind_router || table_.get_class(labels.source).is_customer ||
                            source.protection == kAnnounced;
  if (!is_permitted && source.protection != kTrial && !is_on_trial_)
    return DropReason::kSourceNotOwned;
  // The packet stays bare, so its destination's router decides, which may be this one. Without a
  // lease, any source may be enforced by now.
  const bool may_be_protected = source.protection != kNone || !may_deliver_non_members_;
  Verdict verdict = destination.is_own_destination && may_be_protected
                        ? classify_bare_packet(packet, labels)
                        : Action::kUpstream;
  if (verdict.action == Action::kDeliver && must_cross_link(packet))
    verdict.action = Action::kUpstream;
  return is_permitted ? verdict : add_would_drop(verdict, DropReason::kSourceNotOwned);
}

bool Rules::must_cross_link(ByteView packet) const noexcept {
  const RangeSet& subnets = table_.get_options().link_subnets;
  if (subnets.empty()) return false;
  const PacketFields fields = parse_packet_fields(packet);
  return subnets.contains(fields.destination.address) ||
         table_.get_node_filter().is_routing_session(fields);
}

bool Rules::may_be_from_edge_router(ByteView packet, const AddressClass& source) const noexcept {
  if (!source.is_on_link || source.protection != kEnforced) return source.is_on_link;
  const PacketFields fields = parse_packet_fields(packet);
  const RuleOptions& options = table_.get_options();
  // Path MTU discovery must not depend on a listed address. No host replies to an ICMP error, and a
  // member's router replaces its source.
  return !options.unused_link_addresses.contains(fields.source.address) ||
         table_.get_node_filter().has_role(fields.source.address, kHostedNode) ||
         is_error_about_own_packet(fields);
}

Verdict Rules::classify_interior_packet(ByteView packet, PacketLabels labels) const noexcept {
  // The provider's gateways have kept out packets with such a source.
  const AddressClass& source = resolve_source(packet, labels);
  if (source.is_interior && !source.is_customer) labels.source = kNoLabel;
  return classify_bare_packet(packet, labels);
}

Verdict Rules::classify_host_input(ByteView packet, PacketLabels labels,
                                   bool is_interior) const noexcept {
  const AddressClass& destination = table_.get_class(labels.destination);
  if (table_.is_border() || is_host_session(packet, Direction::kInbound)) return Action::kDeliver;
  // Another network's router has validated the packets to its address. An enforced address without
  // an owner gets no genuine packet from an enforced source, and may be about to become an own one.
  const bool is_validated_elsewhere =
      !destination.is_own_destination &&
      (destination.get_users(Side::kUpper).receiver != kNoOwner ||
       std::min(resolve_source(packet, labels).protection, destination.protection) < kEnforced);
  // Without a lease, any address of the host may be an enforced own one by now.
  if ((is_validated_elsewhere || destination.protection == kNone) && may_deliver_non_members_)
    return Action::kDeliver;
  return is_interior ? classify_interior_packet(packet, labels)
                     : classify_bare_packet(packet, labels);
}

Verdict Rules::classify_host_output(ByteView packet, PacketLabels labels) const noexcept {
  const AddressClass& source = table_.get_class(labels.source);
  if (!source.is_own_source || source.protection == kNone ||
      is_host_session(packet, Direction::kOutbound))
    return Action::kUpstream;
  // This packet would return from the upstream without a tag.
  if (table_.get_class(labels.destination).is_own_destination && !must_cross_link(packet))
    return Action::kDeliver;
  const Verdict verdict = classify_inside_packet(packet, labels);
  return verdict.action == Action::kTag ? verdict : Action::kUpstream;
}

Verdict Rules::classify_bare_packet(ByteView packet, PacketLabels labels) const noexcept {
  const AddressClass& destination = table_.get_class(labels.destination);
  if (is_withdrawn_ && is_neighbor_session(packet, destination)) [[unlikely]]
    return DropReason::kWithdrawn;
  if (passes_natively_) return Action::kDeliver;
  if (destination.is_node && is_node_traffic(packet, labels, Direction::kInbound)) [[unlikely]]
    return Action::kDeliver;
  const AddressClass& source = resolve_source(packet, labels);
  Verdict verdict = classify_bare_addresses(source, destination);
  if (missed_ranges_ != nullptr && verdict.action == Action::kDeliver &&
      destination.protection == kEnforced && has_missed_source(packet, labels)) [[unlikely]]
    verdict = DropReason::kMissingTag;
  // The destination is not enforced, but it could pass the packet on to an address that is.
  if (verdict.action == Action::kDeliver && source.protection == kEnforced &&
      table_.get_own_protection() == kEnforced && has_source_route(packet)) [[unlikely]]
    return DropReason::kMissingTag;
  if (verdict.action == Action::kDeliver && !verdict.would_drop) return verdict;
  // A flood of other packets is dropped without being parsed.
  if (table_.is_border() || (!is_icmp_packet(packet) && !destination.is_customer && !is_on_trial_))
    return verdict;
  return find_exception(packet, labels, verdict);
}

Verdict Rules::classify_bare_addresses(const AddressClass& source,
                                       const AddressClass& destination) const noexcept {
  if (!has_states_) return DropReason::kNoLease;
  const Protection protection = std::min(source.protection, destination.protection);
  if (table_.is_border() || protection == kEnforced) return DropReason::kMissingTag;
  // An announced address may have no owner yet.
  const bool is_inside = destination.is_own_destination || destination.is_customer ||
                         destination.is_on_link || destination.protection == kAnnounced;
  if (!is_inside && !is_on_trial_) {
    return source.protection == kEnforced ? DropReason::kMissingTag : DropReason::kNoRoute;
  }
  // Without a lease, both addresses may be enforced by now. A customer's router would know that,
  // but it relies on this router for inner sources, which may have changed too.
  if (destination.is_member_customer && has_lease_) return Action::kDeliver;
  if (!(protection == kNone ? may_deliver_non_members_ : has_lease_)) return DropReason::kNoLease;
  if (!is_inside) return add_would_drop(Action::kDeliver, DropReason::kNoRoute);
  return protection == kTrial ? add_would_drop(Action::kDeliver, DropReason::kMissingTag)
                              : Action::kDeliver;
}

[[gnu::cold]] bool Rules::has_missed_source(ByteView packet, PacketLabels labels) const noexcept {
  const Address source = parse_packet_fields(packet).source.address;
  const auto is_missed = [&](const Address& address) { return missed_ranges_->contains(address); };
  return is_missed(source) || (table_.get_class(labels.source).embeds_ipv4 &&
                               std::ranges::any_of(extract_ipv4_addresses(source), is_missed));
}

Verdict Rules::find_exception(ByteView packet, PacketLabels labels,
                              Verdict verdict) const noexcept {
  if (has_source_route(packet)) return verdict;
  const AddressClass& source = resolve_source(packet, labels);
  const AddressClass& destination = table_.get_class(labels.destination);
  const PacketFields fields = parse_packet_fields(packet);
  const bool is_for_other_member =
      !destination.is_own_destination && destination.get_users(Side::kUpper).receiver != kNoOwner;
  // Without a lease, any source may have become an inner one.
  if (has_lease_ && is_for_other_member && !is_inner_source(source) &&
      is_exempt(get_transport_fields(fields, now_), Direction::kInbound, kCustomerHost)) {
    if (destination.is_customer_node) return Action::kDeliver;
    if (is_on_trial_ && !destination.is_customer)
      return add_would_drop(Action::kDeliver, verdict.drop_reason);
  }

  // A transit router cannot tag its ICMP errors. With the dummy source, such an error is one that
  // any non-member could have sent.
  const bool accepts_non_members =
      destination.is_node || destination.is_member_customer ||
      ((destination.is_own_destination || destination.is_customer || destination.is_on_link) &&
       may_deliver_non_members_);
  if (!accepts_non_members || !is_error_about_own_packet(fields)) return verdict;
  Verdict exception = Action::kDeliver;
  exception.must_replace_source = verdict.action == Action::kDrop;
  const Address dummy = get_dummy_address(fields.source.address.family);
  return table_.find_class(dummy).protection == kEnforced ? verdict : exception;
}

Verdict Rules::classify_tagged_packet(OwnerIndex sender, ByteView packet, PacketLabels labels,
                                      Stamp stamp) const noexcept {
  if (tag_drop_reason_) return *tag_drop_reason_;
  const AddressClass& source = resolve_source(packet, labels);
  const AddressClass& destination = table_.get_class(labels.destination);
  Side side = Side::kUpper;
  if (sender == kOwnParticipant) [[unlikely]] {
    side = infer_arrival_side(source, destination, stamp);
    if (source.get_users(side).sender != kNoOwner) sender = source.get_users(side).sender;
  } else {
    side = table_.get_owners()[sender].side;
  }

  const OwnerIndex receiver = select_receiver(destination, get_other_side(side), stamp);
  const Verdict verdict = destination.is_own_destination ? Verdict(Action::kDeliver)
                          : receiver != kNoOwner         ? Verdict(Action::kTag, receiver)
                                                         : Verdict(DropReason::kNoRoute);
  if (source.get_users(side).sender == sender ||
      std::ranges::count(source.further_senders, sender) > 0) [[likely]] {
    return verdict;
  }
  // The packet would pass without a tag, and its sender may know of its right before this router.
  if (source.protection == kAnnounced) return verdict;
  if (source.protection == kTrial) return add_would_drop(verdict, DropReason::kSourceNotOwned);
  return DropReason::kSourceNotOwned;
}

Verdict Rules::classify_retained_packet(OwnerIndex previous_owner, bool was_tagged, ByteView packet,
                                        Stamp stamp) const noexcept {
  const PacketLabels labels = table_.find_labels(packet);
  const AddressClass& source = resolve_source(packet, labels);
  const AddressClass& destination = table_.get_class(labels.destination);
  Verdict verdict = was_tagged ? classify_tagged_packet(kOwnParticipant, packet, labels, stamp)
                               : classify_inside_packet(packet, labels);
  if (!was_tagged && verdict.action != Action::kDrop && source.is_own_source) {
    // New packets may need no tag now, but only its stamp keeps this one from being delivered
    // twice.
    const OwnerIndex receiver = select_receiver(destination, Side::kUpper, stamp);
    if (receiver != kNoOwner) verdict = {Action::kTag, receiver};
  }
  if (verdict.action != Action::kTag || !destination.is_in_transfer || previous_owner >= kNoOwner)
    return verdict;

  // A copy follows its original to the same party of a transfer. The stamp alone could select the
  // other party, if the switch time has arrived late or the source is valid on both sides.
  const Side side = table_.get_owners()[previous_owner].side;
  const bool is_party = destination.get_users(side).receiver == previous_owner ||
                        std::ranges::count(destination.previous_owners, previous_owner,
                                           &AddressClass::PreviousOwner::owner) > 0;
  const bool was_returned = was_tagged && source.get_users(get_other_side(side)).sender == kNoOwner;
  if (is_party && !was_returned) verdict.next_owner = previous_owner;
  return verdict;
}

bool Rules::may_relay_packet(Side next_side, ByteView packet, Stamp stamp) const noexcept {
  if (!table_.has_transfers()) return true;
  const PacketLabels labels = table_.find_labels(packet);
  const AddressClass& destination = table_.get_class(labels.destination);
  return !has_user_on_both_sides(destination, &AddressClass::Users::receiver) ||
         infer_arrival_side(resolve_source(packet, labels), destination, stamp) != next_side;
}

TimeSlot Rules::get_stamp_slot(Stamp stamp) const noexcept {
  const TimeSlot current_slot = compute_time_slot(now_);
  return stamp.bits == 0 ? current_slot : stamp.get_slot(current_slot);
}

OwnerIndex Rules::select_receiver(const AddressClass& destination, Side side,
                                  Stamp stamp) const noexcept {
  if (destination.is_in_transfer) [[unlikely]] {
    for (const auto& [switch_slot, owner] : destination.previous_owners) {
      if (get_stamp_slot(stamp) < switch_slot && table_.get_owners()[owner].side == side)
        return owner;
    }
  }
  return destination.get_users(side).receiver;
}

Side Rules::infer_arrival_side(const AddressClass& source, const AddressClass& destination,
                               Stamp stamp) const noexcept {
  if (source.get_users(Side::kLower).sender == kNoOwner) return Side::kUpper;
  if (source.get_users(Side::kUpper).sender == kNoOwner ||
      destination.get_users(Side::kLower).receiver == kNoOwner)
    return Side::kLower;
  // The source is valid on both sides, so the packet is taken to travel towards its owner. That is
  // the previous one until both alliances have switched, whichever state a sibling installs first.
  for (const auto& [switch_slot, previous_side] : destination.owner_switches) {
    if (get_stamp_slot(stamp) < switch_slot) return get_other_side(previous_side);
  }
  return get_other_side(destination.owner_side);
}

[[gnu::cold]] const AddressClass& Rules::resolve_embedded_source(
    ByteView packet, const AddressClass& source) const noexcept {
  const AddressClass* strictest = &source;
  for (const Address& address :
       extract_ipv4_addresses(parse_packet_fields(packet).source.address)) {
    const AddressClass& embedded = table_.find_class(address);
    // The senders of an enforced IPv4 address also send for its 6to4 site.
    if (strictest == &source && embedded.protection == kEnforced) strictest = &embedded;
    // No sender has the right to both addresses. That label is enforced, and has no owner.
    if (std::min(embedded.protection, strictest->protection) == kEnforced &&
        !have_same_senders(embedded, *strictest))
      return table_.get_class(MembershipTable::kOverflowLabel);
    if (embedded.protection > strictest->protection) strictest = &embedded;
  }
  return *strictest;
}

bool Rules::is_neighbor_session(ByteView packet, const AddressClass& inner) const noexcept {
  if (!inner.is_node && !inner.is_on_link) return false;
  const PacketFields fields = parse_packet_fields(packet);
  return inner.is_on_link ? is_routing_protocol(get_transport_fields(fields))
                          : table_.get_node_filter().is_routing_session(fields);
}

bool Rules::is_node_traffic(ByteView packet, PacketLabels labels,
                            Direction direction) const noexcept {
  const Protection protection = std::min(resolve_source(packet, labels).protection,
                                         table_.get_class(labels.destination).protection);
  const PacketFields fields = parse_packet_fields(packet);
  const Address& address =
      (direction == Direction::kInbound ? fields.destination : fields.source).address;
  const AddressClass& inner = table_.find_class(address);
  const NodeTrafficFilter& filter = table_.get_node_filter();
  // A node with another network's enforced address is not behind this router, unless the
  // configuration says so. Without a lease, the address may have moved here, and the next lease can
  // depend on that node's traffic with other nodes.
  const Address& outer_address =
      (direction == Direction::kInbound ? fields.source : fields.destination).address;
  const bool may_restore_lease = !has_lease_ && filter.has_role(outer_address, kKnownNode);
  const bool is_elsewhere = !may_restore_lease && !is_on_trial_ && inner.protection == kEnforced &&
                            !inner.is_own_source && !inner.is_own_destination &&
                            !inner.is_customer && !inner.is_on_link &&
                            !filter.has_role(address, kHostedNode | kRoutingPeer);
  const Roles outer_roles = protection < kTrial ? kNativePeer : kAnyEnd;
  return !is_elsewhere && filter.matches_packet(fields, direction, kAnyEnd, outer_roles, now_) &&
         !has_source_route(packet);
}

bool Rules::is_host_session(ByteView packet, Direction direction) const noexcept {
  if (has_source_route(packet)) return false;
  const PacketFields fields = parse_packet_fields(packet);
  if (has_lease_ || direction == Direction::kOutbound)
    return is_exempt(get_transport_fields(fields), direction, kOwnHost);
  // The host's commands must get the registry's replies at any of its addresses.
  return table_.get_node_filter().matches_packet(fields, direction, kOwnHost | kNodeHost, kAnyEnd,
                                                 now_);
}

}  // namespace zanmere
