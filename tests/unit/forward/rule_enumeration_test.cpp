// Properties of the rules for every combination of address classes, stages, settings and leases.

#include <random>

#include "unit/forward/packet_builders.h"
#include "unit/forward/rules_fixture.h"

namespace zanmere {
namespace {

/// Alice's host, replica and routing peer; Bob's host and router; an address without an owner; a
/// remote member's host and routing peer; a member that joins later; a non-member.
constexpr const char* kAddresses[] = {"10.1.1.1",   "10.1.1.9", "10.1.1.2", "10.1.2.1",
                                      "10.1.2.9",   "10.1.3.1", "10.2.0.1", "10.2.0.2",
                                      "100.64.0.1", "192.0.2.1"};
/// Three stages each for Alice, Bob and the remote member, and whether the later member has joined.
constexpr int kStateCount = 3 * 3 * 3 * 2;

struct RuleEnumerationTest : RulesFixture {
  RuleEnumerationTest() {
    region.active_version = kProtocolVersion4;
    alice.prefixes = PrefixList(alice.owned.to_prefixes());
    region.replicas[0].endpoint = parse_endpoint("10.1.1.9:7000");
    options.routing_peers = {parse_address("10.1.1.2"), parse_address("10.2.0.2")};
    for (const std::string source : kAddresses) {
      for (const std::string destination : kAddresses) {
        for (const Bytes& packet :
             {make_packet(source, destination),
              make_segment(source + ":64512", destination + ":7000", TH_SYN),
              make_segment(source + ":64512", destination + ":443", TH_SYN),
              make_segment(source + ":7000", destination + ":64512"),
              make_segment(source + ":40000", destination + ":179"),
              make_tagged_datagram(source + ":7400", destination + ":7400"),
              make_icmp_error(source, destination, make_packet(destination, source))}) {
          packets.push_back(packet);
          packets.push_back(add_source_route(packet));
        }
      }
    }
  }

  void select_state(int index) {
    region.stages = {};
    for (const RangeSet* addresses : {&alice.owned, &bob.owned, &remote.owned}) {
      if (index % 3 > 0) region.stages.unenforced = region.stages.unenforced | *addresses;
      if (index % 3 > 1) region.stages.untagged = region.stages.untagged | *addresses;
      index /= 3;
    }
    region.protected_ranges = index == 0 ? make_region().protected_ranges : all_members;
  }

  /// Returns whether the packet's destination is an endpoint that its owner has agreed to.
  [[nodiscard]] bool has_agreed_endpoint(const PacketFields& fields) const {
    const auto& [address, port] = fields.destination;
    if (address == region.replicas[0].endpoint.address)
      return fields.protocol == IPPROTO_TCP && (port == 7000 || port == 64512);
    if (address == bob.routers[0].descriptor.outside.address && bob.owned.contains(address))
      return port == (fields.protocol == IPPROTO_TCP ? 64512 : 7400);
    return port == kBgpPort && std::ranges::count(options.routing_peers, address) > 0 &&
           std::ranges::count(options.routing_peers, fields.source.address) > 0;
  }

  /// `enforced` are the addresses that may be enforced in the registry's state.
  void assert_no_spoofed_delivery(const RangeSet& enforced) {
    for (const RangeSet& subnets : {RangeSet(), make_ranges({"10.1.2.0/28", "10.1.1.0/30"})}) {
      options.link_subnets = options.link_addresses = options.unused_link_addresses = subnets;
      ASSERT_NO_FATAL_FAILURE(assert_no_spoofed_packet_from_outside(enforced));
    }
  }

  void assert_no_spoofed_packet_from_outside(const RangeSet& enforced) {
    const Rules rules = make_rules();
    for (const Bytes& packet : packets) {
      const Verdict verdict = rules.classify_bare_packet(packet, table->find_labels(packet));
      const PacketFields fields = parse_packet_fields(packet);
      if (verdict.action != Action::kDeliver || !enforced.contains(fields.source.address) ||
          !enforced.contains(fields.destination.address))
        continue;
      // The router of a network on trial passes packets for other networks, whose routers decide.
      if (!(alice.owned | RangeSet(options.customer_prefixes)).contains(fields.destination.address))
        continue;
      ASSERT_TRUE(!has_source_route(packet) &&
                  (verdict.must_replace_source || has_agreed_endpoint(fields)))
          << to_string(fields.source) << " > " << to_string(fields.destination);
    }
  }

  std::vector<std::string> list_verdicts() {
    const Rules rules = make_rules();
    std::vector<std::string> verdicts;
    for (const Bytes& packet : packets) {
      const PacketLabels labels = table->find_labels(packet);
      verdicts.push_back(describe_verdict(rules.classify_inside_packet(packet, labels)));
      verdicts.push_back(describe_verdict(rules.classify_bare_packet(packet, labels)));
      for (const OwnerIndex sender : {OwnerIndex{0}, OwnerIndex{1}, kOwnParticipant})
        verdicts.push_back(describe_verdict(rules.classify_tagged_packet(sender, packet, labels)));
    }
    return verdicts;
  }

  const RangeSet all_members = region.protected_ranges | make_ranges({"100.64.0.0/24"});
  const std::vector<std::vector<Prefix>> customer_lists{{},
                                                        {parse_prefix("10.1.2.0/24")},
                                                        {parse_prefix("10.1.0.0/16")},
                                                        {parse_prefix("10.2.0.0/16")}};
  std::vector<Bytes> packets;
};

TEST_F(RuleEnumerationTest, BarePacketBetweenEnforcedAddressesReachesOnlyAnAgreedEndpoint) {
  for (const char* outside :
       {"10.1.1.1:7400", "10.1.2.9:7400", "10.1.3.1:7400", "192.0.2.1:7400"}) {
    bob.routers[0].descriptor.outside = parse_endpoint(outside);
    for (int index = 0; index < kStateCount * std::ssize(customer_lists); ++index) {
      SCOPED_TRACE(fmt::format("outside={} index={}", outside, index));
      select_state(index % kStateCount);
      options.customer_prefixes = customer_lists[index / kStateCount];
      authorization = {BootTime::max(), now.get_wall_offset()};
      ASSERT_NO_FATAL_FAILURE(
          assert_no_spoofed_delivery(region.protected_ranges - region.stages.unenforced));

      end_lease();
      for (const int flags : {0, 1, 2, 3}) {
        SCOPED_TRACE(fmt::format("flags={}", flags));
        authorization.is_removed = (flags & 1) != 0;
        options.deliver_bare_without_lease = (flags & 2) != 0;
        ASSERT_NO_FATAL_FAILURE(assert_no_spoofed_delivery(
            options.deliver_bare_without_lease ? region.protected_ranges : all_members));
      }
    }
  }
}

TEST_F(RuleEnumerationTest, UpdatedTableGivesTheVerdictsOfANewOne) {
  std::minstd_rand random(kStateCount);
  const RangeSet optional_sets[] = {{}, make_ranges({"10.1.2.0/25"}), make_ranges({"10.1.3.0/24"})};
  for (int step = 0; step < 200; ++step) {
    select_state(static_cast<int>(random() % kStateCount));
    options.customer_prefixes = customer_lists[random() % customer_lists.size()];
    options.pass_until_enrolled = random() % 2 == 0;
    alice.sendable = optional_sets[random() % 2];
    alice.receivable = alice.sendable & optional_sets[random() % 2];
    alice.pending = optional_sets[2 * (random() % 2)];
    authorization.lease_deadline = random() % 4 == 0 ? now.boot : BootTime::max();

    const std::vector<std::string> verdicts = list_verdicts();
    std::unique_ptr<AddressTable> updated_table = std::exchange(table, nullptr);
    ASSERT_TRUE(verdicts == list_verdicts()) << "step=" << step;
    table = std::move(updated_table);
  }
}

}  // namespace
}  // namespace zanmere
