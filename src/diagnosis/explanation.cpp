#include "diagnosis/explanation.h"

#include <map>
#include <set>

#include "base/error.h"
#include "net/ip_packet.h"
#include "rules/forwarding_snapshot.h"

namespace zanmere {
namespace {

std::string get_owner_name(const AddressTable& table, OwnerIndex index) {
  const Participant& participant = *table.get_owners()[index].participant;
  return participant.kind == ParticipantKind::kEdge ? "another alliance" : participant.name;
}

std::string describe_owner(const AddressTable& table, const AddressClass& addresses) {
  if (addresses.is_own_destination) return "this member";
  for (const Side side : {Side::kUpper, Side::kLower}) {
    const OwnerIndex receiver = addresses.get_users(side).receiver;
    if (receiver == kNoOwner) continue;
    return get_owner_name(table, receiver) +
           (addresses.is_customer ? ", as a customer of this member" : "");
  }
  if (addresses.protection != Protection::kNone) return "nobody, and it is protected";
  if (addresses.is_excluded) return "nobody, and it passes this member natively";
  if (addresses.is_on_link) return "a non-member on this router's link";
  return addresses.is_customer ? "a customer of this member" : "a non-member";
}

std::string describe_address(const AddressTable& table, const AddressClass& addresses) {
  if (!table.has_states()) return "unknown: the router has no state yet";
  std::string text = describe_owner(table, addresses);
  std::set<OwnerIndex> senders(addresses.further_senders.begin(), addresses.further_senders.end());
  for (const AddressClass::Users& users : addresses.users_by_side) {
    senders.insert(users.sender);
    senders.erase(users.receiver);
  }
  senders.erase(kNoOwner);
  if (addresses.is_own_source && !addresses.is_own_destination) text += ", shared with this member";
  for (const OwnerIndex sender : senders) text += ", shared with " + get_owner_name(table, sender);
  if (addresses.protection == Protection::kAnnounced) text += " (announced)";
  if (addresses.protection == Protection::kTrial) text += " (on trial)";
  return text;
}

std::string describe_drop(DropReason reason) {
  switch (reason) {
    case DropReason::kNoLease:
      return "the router forwards only under a lease";
    case DropReason::kClockInvalid:
      return "the router's clock disagrees with its replicas and witnesses";
    case DropReason::kMissingTag:
      return "a packet from a protected source, or to a border, needs a tag";
    case DropReason::kSourceNotOwned:
      return "the sender does not own the source address";
    default:
      return "the destination has no reachable owner on the router's other side";
  }
}

std::vector<NextHop> list_next_hops(const ForwardingTable& table, OwnerIndex destination) {
  std::map<Reachability, std::vector<NextHop>> candidates;
  for (const Peer& peer : table.get_peers()) {
    if (peer.owner != destination || !peer.link.sending_seed_index) continue;
    Reachability rank = peer.state->reachability;
    if (rank == Reachability::kUnknown) rank = Reachability::kReady;
    if (!peer.is_in_service) rank = std::min(rank, Reachability::kUnready);
    candidates[rank].push_back({peer.location.router->descriptor.name, peer.link.endpoint});
  }
  if (candidates.empty()) return {};
  std::vector<NextHop> next_hops = candidates.rbegin()->second;
  std::ranges::sort(next_hops, {}, &NextHop::router);
  return next_hops;
}

ExplainedArrival explain_verdict(const std::string& arrival, Verdict verdict,
                                 const ForwardingTable& table) {
  if (verdict.action == Action::kDeliver) {
    return {arrival, "deliver", {}, "the destination is this member's or its customer's"};
  }
  if (verdict.action == Action::kUpstream) {
    return {
        arrival,
        "upstream",
        {},
        "a packet from a customer, to a non-member or with an unenforced address may leave bare"};
  }
  if (verdict.action == Action::kTag) {
    std::vector<NextHop> next_hops = list_next_hops(table, verdict.next_owner);
    if (next_hops.empty()) return explain_verdict(arrival, DropReason::kNoRoute, table);
    return {arrival,
            "tag",
            {},
            "a protected destination gets a tag for its owner",
            std::move(next_hops)};
  }
  return {arrival, "drop", std::string(kDropLabels[static_cast<std::size_t>(verdict.drop_reason)]),
          describe_drop(verdict.drop_reason)};
}

/// Replaces the next hops of `arrival` if a direct peer takes the packet in place of `receiver`.
void explain_direct_path(const ForwardingTable& table, OwnerIndex receiver, PacketLabels labels,
                         BootTime now, ExplainedArrival& arrival) {
  const Offerer* offerer = table.get_addresses().find_direct_receiver(labels);
  const auto is_usable = [&](const Peer& peer) {
    return peer.owner == offerer->owner && peer.has_offer(now) &&
           peer.state->reachability == Reachability::kReady;
  };
  if (offerer == nullptr || offerer->voucher != receiver ||
      std::ranges::none_of(table.get_peers(), is_usable))
    return;
  arrival.rule = "the packet goes to the direct peer " +
                 get_owner_name(table.get_addresses(), offerer->owner) +
                 ", and any resend through the hierarchy";
  arrival.next_hops = list_next_hops(table, offerer->owner);
}

}  // namespace

Explanation explain_packet(const ForwardingSnapshot& snapshot, Instant now, const Address& source,
                           const Address& destination) {
  if (source.family != destination.family) {
    throw InputError("source {} and destination {} are of different IP versions", to_string(source),
                     to_string(destination));
  }
  const ForwardingTable& table = *snapshot.table;
  const Rules rules = snapshot.make_rules(now);
  const Bytes packet = make_empty_packet(source, destination);
  const AddressTable& addresses = table.get_addresses();
  const PacketLabels labels = addresses.find_labels(packet);
  Explanation result{describe_address(addresses, rules.resolve_source(packet, labels)),
                     describe_address(addresses, addresses.get_class(labels.destination))};
  const auto add_arrival = [&](const std::string& arrival, Verdict verdict) {
    ExplainedArrival& explained =
        result.arrivals.emplace_back(explain_verdict(arrival, verdict, table));
    if (explained.drop_reason) return;
    if (rules.passes_natively()) explained.rule = "the network has left or is not enrolled yet";
    if (verdict.would_drop)
      explained.rule = "it passes only on trial: " + describe_drop(verdict.drop_reason);
  };
  if (!table.is_border()) {
    const Verdict verdict = rules.classify_inside_packet(packet, labels);
    add_arrival("inside", verdict);
    if (verdict.action == Action::kTag && addresses.has_direct_peers())
      explain_direct_path(table, verdict.next_owner, labels, now.boot, result.arrivals.back());
  }
  add_arrival("outside_bare", rules.classify_bare_packet(packet, labels));
  // A sibling relays whatever the source's owner may send.
  add_arrival("outside_tagged", rules.classify_tagged_packet(kOwnParticipant, packet, labels));
  return result;
}

}  // namespace zanmere
