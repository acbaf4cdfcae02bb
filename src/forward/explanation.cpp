#include "forward/explanation.h"

#include <set>

#include "base/error.h"
#include "forward/forwarding_snapshot.h"

namespace zanmere {
namespace {

/// Enough flows to reach every router that rendezvous hashing currently uses.
constexpr std::uint32_t kTrialFlowCount = 1024;

std::string describe_owner(const ForwardingTable& table, RangeLabel label) {
  if (!table.has_states()) return "unknown: the router has no state yet";
  switch (label) {
    case kNoLabel:
      return "a non-member";
    case kCustomerLabel:
      return "a customer of this member";
    case kUnownedLabel:
      return "nobody, and it is protected";
    case kOwnLabel:
      return "this member";
    default:
      const Participant& owner =
          *table.get_addresses().get_owners()[label - kFirstOwnerLabel].participant;
      return owner.kind == ParticipantKind::kEdge ? "another alliance" : owner.name;
  }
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
  std::set<std::uint32_t> seen_indexes;
  std::vector<NextHop> next_hops;
  for (std::uint32_t flow_hash = 0; flow_hash < kTrialFlowCount; ++flow_hash) {
    const auto index = table.select_next_hop(destination, flow_hash);
    if (!index || !seen_indexes.insert(*index).second) continue;
    const Peer& peer = table.get_peers()[*index];
    next_hops.push_back({peer.location.router->descriptor.name, peer.link.endpoint});
  }
  std::ranges::sort(next_hops, {}, &NextHop::router);
  return next_hops;
}

ExplainedArrival explain_verdict(const std::string& arrival, Verdict verdict,
                                 const ForwardingTable& table) {
  if (verdict.action == Action::kDeliver) {
    return {arrival, "deliver", {}, "the destination is this member's or its customer's"};
  }
  if (verdict.action == Action::kUpstream) {
    return {arrival, "upstream", {}, "a packet from a customer or to a non-member leaves bare"};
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

/// Returns an IP packet without payload.
Bytes make_empty_packet(const Address& source, const Address& destination) {
  const bool is_ipv4 = source.family == Family::kIpv4;
  Bytes packet(is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  packet[0] = is_ipv4 ? 0x45 : 0x60;
  if (is_ipv4) packet[3] = kIpv4HeaderSize;
  store_address(source, &packet[is_ipv4 ? 12 : 8]);
  store_address(destination, &packet[is_ipv4 ? 16 : 24]);
  return packet;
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
  const PacketLabels labels = table.get_addresses().find_labels(packet);
  Explanation result{describe_owner(table, labels.source),
                     describe_owner(table, labels.destination)};
  const auto add_arrival = [&](const std::string& arrival, Verdict verdict) {
    result.arrivals.push_back(explain_verdict(arrival, verdict, table));
  };
  if (!table.is_border()) add_arrival("inside", rules.classify_inside_packet(packet, labels));
  add_arrival("outside_bare", rules.classify_bare_packet(packet, labels));
  // A sibling relays whatever the source's owner may send.
  add_arrival("outside_tagged", rules.classify_tagged_packet(kOwnParticipant, packet, labels));
  return result;
}

}  // namespace zanmere
