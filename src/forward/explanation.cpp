#include "forward/explanation.h"

#include <set>

#include "base/error.h"
#include "base/search.h"
#include "forward/rules.h"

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
      const Participant& owner = *table.get_owner(label).participant;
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

std::vector<NextHop> list_next_hops(const ForwardingTable& table, RangeLabel destination) {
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
                                 const ForwardingTable& table, RangeLabel destination) {
  if (verdict.action == Action::kDeliver) {
    return {arrival, "deliver", {}, "the destination is this member's or its customer's"};
  }
  if (verdict.action == Action::kUpstream) {
    return {arrival, "upstream", {}, "a packet from a customer or to a non-member leaves bare"};
  }
  if (verdict.action == Action::kTag) {
    std::vector<NextHop> next_hops = list_next_hops(table, destination);
    if (next_hops.empty())
      return explain_verdict(arrival, DropReason::kNoRoute, table, destination);
    return {arrival,
            "tag",
            {},
            "a protected destination gets a tag for its owner",
            std::move(next_hops)};
  }
  return {arrival, "drop", std::string(kDropLabels[static_cast<std::size_t>(verdict.drop_reason)]),
          describe_drop(verdict.drop_reason)};
}

Verdict classify_validly_tagged_packet(const Rules& rules, const ForwardingTable& table,
                                       RangeLabel source, RangeLabel destination) {
  if (const auto reason = rules.get_tag_drop_reason()) return *reason;
  const Peer* sender = find_by(table.get_peers(), &Peer::label, source);
  if (sender == nullptr) return DropReason::kSourceNotOwned;
  return rules.classify_tagged_packet(*sender, source, destination);
}

}  // namespace

Explanation explain_packet(const ForwardingSnapshot& snapshot, Instant now, const Address& source,
                           const Address& destination) {
  if (source.family != destination.family) {
    throw InputError("source {} and destination {} are of different IP versions", to_string(source),
                     to_string(destination));
  }
  const ForwardingTable& table = *snapshot.table;
  const Rules rules(snapshot, now);
  const RangeLabel source_label = table.get_labels().find_label(source);
  const RangeLabel destination_label = table.get_labels().find_label(destination);
  Explanation result{describe_owner(table, source_label), describe_owner(table, destination_label)};
  const auto add_arrival = [&](const std::string& arrival, Verdict verdict) {
    result.arrivals.push_back(explain_verdict(arrival, verdict, table, destination_label));
  };
  if (!table.is_border())
    add_arrival("inside", rules.classify_inside_packet(source_label, destination_label));
  add_arrival("outside_bare", rules.classify_bare_packet(source_label, destination_label));
  add_arrival("outside_tagged",
              classify_validly_tagged_packet(rules, table, source_label, destination_label));
  return result;
}

}  // namespace zanmere
