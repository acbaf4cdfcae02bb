#include "gateway/table/decision_matrix.h"

#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <netinet/tcp.h>

#include <boost/container/static_vector.hpp>

#include "net/probe_packet.h"
#include "rules/exemptions.h"
#include "tag/header.h"

namespace zanmere::gateway {
namespace {

using bpf::Decision;

static_assert(bpf::kDividedLabel == kMaxLabel + 1);
static_assert(kDropLabels.size() <= bpf::kMaxDropReasonCount);
static_assert(bpf::kTagTypeMask == kDatagramTypeMask &&
              DatagramType{bpf::kTagType} == DatagramType::kData);

constexpr Decision kInspect{bpf::Action::kInspect};
constexpr Decision kPass{bpf::Action::kPass};

/// Removes what only selects the next hop of a tagged packet.
AddressClass generalize_class(AddressClass addresses) {
  for (AddressClass::Users& users : addresses.users_by_side) {
    if (users.receiver != kNoOwner) users.receiver = 0;
    users.sender = kNoOwner;
  }
  addresses.further_senders.clear();
  addresses.previous_owners.clear();
  addresses.owner_switches.clear();
  return addresses;
}

/// A packet with at most one `bpf::Feature`. Its labels, and not its addresses, select the classes.
struct SamplePacket {
  std::uint8_t feature;
  Bytes bytes;
};

/// The first sample has no feature.
std::vector<SamplePacket> make_sample_packets() {
  // No node and no routing peer has these multicast addresses.
  const Address source = parse_address("233.252.0.1");
  const Address destination = parse_address("233.252.0.2");
  const auto make_sample = [&](std::uint8_t protocol, std::uint16_t port) {
    Bytes message(sizeof(tcphdr));
    boost::endian::store_big_u16(message.data(), port);
    boost::endian::store_big_u16(&message[2], port);
    return make_probe_packet(source, destination, protocol, message);
  };
  const Bytes plain = make_sample(IPPROTO_UDP, 1024);
  Bytes error = make_empty_packet(destination, source);
  error.insert(error.begin(), {ICMP_UNREACH, 0, 0, 0, 0, 0, 0, 0});
  Bytes routed = plain;
  routed.insert(routed.begin() + sizeof(iphdr), {IPOPT_NOP, IPOPT_LSRR, 7, 4, 0, 0, 0, 0});
  routed[0] += 2;
  boost::endian::store_big_u16(&routed[2], routed.size());
  return {{0, plain},
          {bpf::kIcmpError, make_probe_packet(source, destination, IPPROTO_ICMP, error)},
          {bpf::kOptions, routed},
          {bpf::kRoutingProtocol, make_sample(IPPROTO_TCP, kBgpPort)},
          {bpf::kNodeProtocol, make_sample(IPPROTO_TCP, UINT16_MAX)}};
}

Decision encode_verdict(const Verdict& verdict) {
  if (verdict.action == Action::kDrop)
    return {bpf::Action::kDrop, static_cast<std::uint8_t>(verdict.drop_reason)};
  // The router counts the one, and changes the other.
  if (verdict.would_drop || verdict.must_replace_source) return kInspect;
  return {verdict.action == Action::kTag ? bpf::Action::kTag : bpf::Action::kPass};
}

using Method = Verdict (*)(const Rules&, ByteView, PacketLabels);

template <auto Member, auto... Arguments>
Verdict call_rules(const Rules& rules, ByteView packet, PacketLabels labels) {
  return (rules.*Member)(packet, labels, Arguments...);
}

constexpr Method kClassifyBare = call_rules<&Rules::classify_bare_packet>;
constexpr Method kClassifyInterior = call_rules<&Rules::classify_interior_packet>;
constexpr Method kClassifyInside = call_rules<&Rules::classify_inside_packet>;
constexpr Method kClassifyHostInput = call_rules<&Rules::classify_host_input, false>;
constexpr Method kClassifyHostOutput = call_rules<&Rules::classify_host_output>;

/// The rules of one lease state.
class Evaluator {
 public:
  /// The last two classes of `table` must be the unprotected and the enforced one.
  Evaluator(const AddressTable& table, const Authorization& authorization, Instant now)
      : table_(table), enforced_label_(table.get_classes().size() - 1) {
    // The missed ranges have no labels, so any source may be in them or not.
    Authorization variant = authorization;
    variant.missed_ranges = nullptr;
    variants_.emplace_back(table, variant, now);
    if (!authorization.missed_ranges) return;
    variant.missed_ranges = {std::shared_ptr<void>(), &get_all_addresses()};
    variants_.emplace_back(table, variant, now);
  }

  [[nodiscard]] bool passes_natively() const { return variants_[0].passes_natively(); }
  [[nodiscard]] RangeLabel get_enforced_label() const { return enforced_label_; }

  /// `features` selects the samples. `inner` is the address whose role as a node can matter.
  [[nodiscard]] Decision decide(Method method, PacketLabels labels, RangeLabel inner,
                                std::uint8_t features = UINT8_MAX) const {
    static const std::vector<SamplePacket> samples = make_sample_packets();
    Decision decision = evaluate_sample(method, samples[0].bytes, labels);
    if (decision == kInspect) return decision;
    const Decision plain = decision;
    for (const auto& [feature, bytes] : samples) {
      if ((feature & features) != 0 && evaluate_sample(method, bytes, labels) != plain)
        decision.inspected_features |= feature;
    }
    // The endpoints of a node can admit a packet, and a withdrawal blocks those of a routing peer.
    if (table_.get_class(inner).is_node)
      decision.inspected_features |= plain == kPass ? features & bpf::kRoutingProtocol
                                                    : bpf::kRoutingProtocol | bpf::kNodeProtocol;
    // The time selects the receiver of a transfer, and there may be one where the class has none.
    if (table_.get_class(labels.destination).is_in_transfer && method == kClassifyInside &&
        plain.action != bpf::Action::kTag &&
        !table_.get_class(labels.destination).is_own_destination)
      return kInspect;
    return decision;
  }

 private:
  /// Returns `kInspect` unless everything that the kernel cannot tell apart has the same verdict.
  [[nodiscard]] Decision evaluate_sample(Method method, ByteView packet,
                                         PacketLabels labels) const {
    boost::container::static_vector<RangeLabel, 2> sources{labels.source};
    // An embedded IPv4 address can have any class. What passes with both extremes passes with all.
    const bool embeds_ipv4 = table_.get_class(labels.source).embeds_ipv4;
    if (embeds_ipv4) sources = {static_cast<RangeLabel>(enforced_label_ - 1), enforced_label_};
    const Decision first =
        encode_verdict(method(variants_[0], packet, {sources[0], labels.destination}));
    if (embeds_ipv4 && (first != kPass || method == kClassifyHostOutput)) return kInspect;
    for (const Rules& rules : variants_) {
      for (const RangeLabel source : sources) {
        if (encode_verdict(method(rules, packet, {source, labels.destination})) != first)
          return kInspect;
      }
    }
    return first;
  }

  const AddressTable& table_;
  RangeLabel enforced_label_;
  boost::container::static_vector<Rules, 2> variants_;
};

std::uint8_t compute_flags(const AddressTable& table, const Evaluator& leased, RangeLabel label) {
  const AddressClass& addresses = table.get_class(label);
  const bool is_open_host =
      leased.decide(kClassifyHostInput, {leased.get_enforced_label(), label}, label, 0).action ==
      bpf::Action::kPass;
  const bool is_plain = !addresses.embeds_ipv4;
  return (addresses.protection != Protection::kNone ? bpf::kProtected : 0) |
         (addresses.protection == Protection::kEnforced || !is_plain ? bpf::kEnforced : 0) |
         (addresses.is_own_source && is_plain ? bpf::kOwnSource : 0) |
         (addresses.is_own_destination ? bpf::kOwnDestination : 0) |
         (addresses.is_customer ? bpf::kCustomer : 0) |
         (addresses.is_interior && !addresses.is_customer ? bpf::kInteriorSource : 0) |
         (is_open_host ? 0 : bpf::kValidatedHost);
}

/// `customer_labels` are those of the same classes as a customer's, or else equal to `labels`.
bpf::PairDecisions decide_pair(const AddressTable& table, const Evaluator& rules,
                               const Evaluator& leased, PacketLabels labels,
                               PacketLabels customer_labels) {
  const auto [source, destination] = labels;
  // The programs recognize the host's own sessions by themselves.
  constexpr std::uint8_t kHostFeatures = bpf::kIcmpError | bpf::kOptions;
  bpf::PairDecisions result{};
  Decision* by_rule = result.by_rule;
  by_rule[bpf::kBare] = rules.decide(kClassifyBare, labels, destination);
  by_rule[bpf::kInterior] = rules.decide(kClassifyInterior, labels, destination);
  by_rule[bpf::kBareToCustomer] =
      rules.decide(kClassifyBare, {source, customer_labels.destination}, destination);
  const auto decide_inside = [&](const Evaluator& evaluator, RangeLabel source_label) {
    Decision decision = evaluator.decide(kClassifyInside, {source_label, destination}, source);
    // A packet for a node of the own network can count as a bare one.
    decision.inspected_features |=
        table.get_class(destination).is_own_destination || table.get_class(source).is_interior
            ? evaluator.decide(kClassifyInside, {source_label, destination}, destination)
                  .inspected_features
            : 0;
    return decision;
  };
  by_rule[bpf::kInside] = decide_inside(rules, source);
  by_rule[bpf::kInsideFromCustomer] = decide_inside(rules, customer_labels.source);
  // The link on which the packet leaves checks the rest, after NAT. The host's own addresses stay
  // reachable from the inside without a lease.
  const bool may_be_protected = table.get_class(source).protection != Protection::kNone ||
                                table.get_class(source).embeds_ipv4;
  const Decision arrival = decide_inside(leased, source);
  const bool is_final =
      table.get_class(destination).is_own_destination || arrival.action == bpf::Action::kDrop;
  by_rule[bpf::kInsideArrival] =
      may_be_protected && is_final && !rules.passes_natively() ? arrival : kPass;
  by_rule[bpf::kHostInput] = rules.decide(kClassifyHostInput, labels, destination, kHostFeatures);
  by_rule[bpf::kHostOutput] = rules.decide(kClassifyHostOutput, labels, source, kHostFeatures);
  return result;
}

/// Nothing updates an abandoned table, so it forwards only what needs no lease in either direction.
/// It also drops nothing, because the next router may have a newer state before it can write one.
void restrict_abandoned_pair(bpf::PairDecisions& pair, bool is_open_without_lease) {
  for (Decision& decision : pair.by_rule) {
    if (decision.action == bpf::Action::kDrop) decision = kInspect;
  }
  if (!is_open_without_lease)
    pair.by_rule[bpf::kInside] = pair.by_rule[bpf::kInsideFromCustomer] = kInspect;
}

}  // namespace

DecisionMatrix::DecisionMatrix(const AddressTable& addresses) {
  const std::span<const AddressClass> labelled_classes = addresses.get_classes();
  class_indexes_.resize(labelled_classes.size());
  if (labelled_classes.size() + 2 * bpf::kMaxClassCount >= bpf::kUnknownLabel) return;
  for (std::size_t label = 0; label < labelled_classes.size(); ++label) {
    AddressClass general = generalize_class(labelled_classes[label]);
    const std::size_t index = std::ranges::find(classes_, general) - classes_.begin();
    if (index + 1 == bpf::kMaxClassCount) continue;
    if (index == classes_.size()) classes_.push_back(std::move(general));
    class_indexes_[label] = index + 1;
  }
  std::vector<AddressClass> further_classes = classes_;
  for (AddressClass customer : classes_) {
    customer.is_customer |= !customer.is_own_source && !customer.is_own_destination;
    further_classes.push_back(std::move(customer));
  }
  further_classes.insert(further_classes.end(), {{}, {.protection = Protection::kEnforced}});
  first_label_ = labelled_classes.size();
  table_ = std::make_unique<AddressTable>(addresses, further_classes);
}

void DecisionMatrix::write_bank(const Authorization& authorization, Instant now,
                                bpf::Bank& bank) const {
  std::ranges::copy(class_indexes_, bank.classes_by_label);
  bank.classes_by_label[bpf::kUnknownLabel] = 0;
  bank.flags_by_class[0] = bpf::kUnknownClassFlags;
  const std::size_t class_count = classes_.size() + 1;
  std::vector<Evaluator> evaluators;
  for (int state = 0; state < bpf::kLeaseStateCount && table_; ++state) {
    Authorization variant = authorization;
    variant.lease_deadline = state == bpf::kLeased ? BootTime::max() : BootTime::min();
    // Nobody would tell an abandoned table of a revocation.
    variant.is_revoked |= state == bpf::kAbandoned;
    evaluators.emplace_back(*table_, variant, now);
  }
  const auto get_label = [&](std::size_t index) -> RangeLabel { return first_label_ + index - 1; };
  for (std::size_t index = 1; index < class_count; ++index)
    bank.flags_by_class[index] = compute_flags(*table_, evaluators[bpf::kLeased], get_label(index));

  const bool is_open_without_lease = table_ && (table_->get_options().deliver_bare_without_lease ||
                                                evaluators[bpf::kAbandoned].passes_natively());
  for (int state = 0; state < bpf::kLeaseStateCount; ++state) {
    // Only a lease proves that an unprotected address is nobody's.
    const std::size_t offset = state == bpf::kLeased ? classes_.size() : 0;
    for (std::size_t source = 0; source < class_count; ++source) {
      for (std::size_t destination = 0; destination < class_count; ++destination) {
        bpf::PairDecisions pair{};
        if (source != 0 && destination != 0) {
          pair = decide_pair(*table_, evaluators[state], evaluators[bpf::kLeased],
                             {get_label(source), get_label(destination)},
                             {get_label(source + offset), get_label(destination + offset)});
        }
        if (state == bpf::kAbandoned) restrict_abandoned_pair(pair, is_open_without_lease);
        pair.source_flags = bank.flags_by_class[source];
        pair.destination_flags = bank.flags_by_class[destination];
        bank.decisions[state][source][destination] = pair;
      }
    }
  }
}

}  // namespace zanmere::gateway
