// The kernel's programs and `Rules` judge the same random packets, in random states.

#include <random>

#include "gateway/data_path.h"
#include "unit/gateway/kernel_fixture.h"

namespace zanmere::gateway {
namespace {

using enum LinkRole;

/// Alice's host, replica and routing peer; Bob's host and router; an address without an owner; a
/// remote member's host and routing peer; a customer and its node; two non-members.
constexpr const char* kIpv4Addresses[] = {"10.1.1.1", "10.1.1.9",    "10.1.1.2",     "10.1.2.1",
                                          "10.1.2.9", "10.1.3.1",    "10.2.0.1",     "10.2.0.2",
                                          "10.2.9.9", "203.0.113.1", "198.51.100.1", "192.0.2.1"};
/// The last four embed an IPv4 address of Alice, of Bob or of a non-member, or are IPv4-mapped.
constexpr const char* kIpv6Addresses[] = {
    "2001:db8:1::1",  "2001:db8:1::9",    "2001:db8:2::1",     "2001:db8:3::1", "3fff::1",
    "2002:a01:101::", "64:ff9b::a01:201", "64:ff9b::c000:201", "::ffff:a01:201"};

struct DifferentialTest : KernelFixture {
  DifferentialTest() {
    region.active_version = kNewestVersion;
    alice.prefixes = PrefixList(alice.owned.to_prefixes());
    region.replicas[0].endpoint = parse_endpoint("10.1.1.9:7000");
    bob.routers[0].descriptor.outside = parse_endpoint("10.1.2.9:7400");
  }

  bool draw_bool(int inverse_probability = 2) { return generator() % inverse_probability == 0; }
  template <typename Value, std::size_t Count>
  Value draw_element(const Value (&values)[Count]) {
    return values[generator() % Count];
  }

  void draw_state() {
    region.stages = {};
    for (const RangeSet* addresses : {&alice.owned, &bob.owned, &remote.owned}) {
      const unsigned stage = generator() % 4;
      if (stage > 1) region.stages.unenforced = region.stages.unenforced | *addresses;
      if (stage > 2) region.stages.untagged = region.stages.untagged | *addresses;
    }
    const auto draw_prefixes = [&](std::initializer_list<std::string_view> texts) {
      std::vector<Prefix> prefixes;
      for (const std::string_view text : texts) {
        if (draw_bool(3)) prefixes.push_back(parse_prefix(text));
      }
      return prefixes;
    };
    alice.sendable = RangeSet(draw_prefixes({"10.1.2.0/30"}));
    alice.receivable = draw_bool(8) ? make_ranges({"2001:db8:2::/64"}) : RangeSet();
    options = {.customer_prefixes =
                   draw_prefixes({"203.0.113.0/24", "10.1.2.0/24", "10.2.9.9/32", "2002::/16"}),
               .interior_prefixes = draw_prefixes({"10.2.0.0/24", "2001:db8:2::/48"}),
               .deliver_bare_without_lease = draw_bool(4),
               .pass_until_enrolled = draw_bool(4),
               .hosted_nodes = {parse_endpoint("[2001:db8:1::9]:7400")},
               .routing_peers = {parse_address("10.1.1.2"), parse_address("10.2.0.2")}};
    authorization = {.lease_deadline = draw_bool() ? now.boot + 1h : BootTime::min(),
                     .reference_wall_offset = now.get_wall_offset() + (draw_bool(8) ? 1h : 0h),
                     .has_left = draw_bool(16)};
    if (draw_bool(8))
      authorization.missed_ranges = std::make_shared<RangeSet>(make_ranges({"192.0.2.0/24"}));
  }

  /// Sets `is_plain` unless more than the two addresses could matter.
  Bytes draw_packet() {
    const bool is_ipv4 = !draw_bool(3);
    const auto draw_address = [&] {
      return is_ipv4 ? draw_element(kIpv4Addresses) : draw_element(kIpv6Addresses);
    };
    const char* source = draw_address();
    const char* destination = draw_address();
    const std::size_t offset = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
    std::uint8_t kind = generator() % 8;
    Bytes packet = kind == 1
                       ? make_icmp_error(source, destination, make_packet(destination, source))
                       : make_packet(source, destination, 0, 128);
    std::uint8_t& protocol = packet[is_ipv4 ? 9 : 6];
    if (kind > 1) {
      protocol =
          draw_element<std::uint8_t>({IPPROTO_TCP, IPPROTO_TCP, IPPROTO_UDP, IPPROTO_UDP, 89});
      for (const std::size_t field : {0, 2}) {
        boost::endian::store_big_u16(
            &packet[offset + field],
            draw_element({67, 179, 443, 3784, 7000, 7400, 40'000, 64'512}));
      }
      const TagHeader header{.type = DatagramType::kData,
                             .timestamp_ns = now.wall.time_since_epoch().count()};
      if (protocol == IPPROTO_TCP) packet[offset + 13] = draw_element({TH_SYN, TH_ACK});
      if (protocol == IPPROTO_UDP && draw_bool())
        std::memcpy(&packet[offset + kUdpHeaderSize], &header, sizeof header);
    }
    packet[is_ipv4 ? 8 : 7] = 64;
    if (is_ipv4 && draw_bool(8)) packet[6] = IP_MF >> 8;
    is_plain = kind == 0;
    if (!draw_bool(6)) return packet;
    is_plain = false;
    if (is_ipv4) return add_source_route(packet);
    // A routing header with one segment left, in a first fragment or not.
    const std::uint8_t next_header = std::exchange(protocol, IPPROTO_ROUTING);
    packet.insert(packet.begin() + offset, {next_header, 0, 4, 1, 0, 0, 0, 0});
    if (draw_bool()) {
      packet[6] = IPPROTO_FRAGMENT;
      packet.insert(packet.begin() + offset, {IPPROTO_ROUTING, 0, 0, 1, 0, 0, 0, 0});
    }
    boost::endian::store_big_u16(&packet[4], packet.size() - offset);
    return packet;
  }

  /// The kernel must agree with `verdict`, or leave the packet to the router. It must not leave a
  /// plain one that it could pass or drop.
  void check_outcome(const char* path, const Bytes& packet, const std::string& outcome,
                     Verdict verdict) {
    const std::string text = describe_verdict(verdict);
    const std::string expected = text == "deliver" || text == "upstream" ? "pass"
                                 : verdict.action == Action::kDrop       ? text
                                                                         : "redirect";
    const PacketLabels labels = table->find_labels(packet);
    const bool may_redirect = !is_plain || table->get_class(labels.source).embeds_ipv4 ||
                              table->get_class(labels.destination).is_in_transfer ||
                              authorization.missed_ranges || is_abandoned;
    ++outcome_counts[outcome];
    if (outcome == expected || (outcome == "redirect" && may_redirect)) return;
    // At its arrival, a packet from the inside is judged as under a lease.
    if (path == std::string_view("inside") && !authorization.has_lease(now) && outcome != "pass" &&
        table->get_class(labels.destination).is_own_destination && expected != "pass")
      return;
    const PacketFields fields = parse_packet_fields(packet);
    FAIL() << path << ": " << to_string(fields.source) << " -> " << to_string(fields.destination)
           << ", protocol=" << int{fields.protocol} << ", source_route=" << has_source_route(packet)
           << ", has_lease=" << authorization.has_lease(now) << ": kernel=" << outcome
           << ", rules=" << text;
  }

  /// The destination is a loopback address of the host. The kernel may refuse more than `rules`
  /// unless the packet is plain, because it knows the host's sockets and links.
  void check_host_input(const Bytes& packet, const Rules& rules) {
    const bpf::AddressKey key = to_address_key(parse_packet_fields(packet).destination.address);
    programs->set_entries("host_addresses", {{encode_entry(key), encode_entry(bpf::kLocal)}});
    for (const LinkRole role : {kUpstream, kInterior, kUnlisted}) {
      const Verdict verdict =
          rules.classify_host_input(packet, table->find_labels(packet), role == kInterior);
      const std::string outcome = run_ingress(packet, role);
      if (outcome == "pass" || (is_plain && role == kUpstream))
        check_outcome(role == kInterior ? "interior input" : "host input", packet, outcome,
                      verdict);
    }
    programs->set_entries("host_addresses", {});
  }

  /// `routed` has every address as a customer's that is not the member's own.
  void check_packet(const Bytes& packet, const Rules& rules, const AddressTable& routed) {
    const PacketLabels labels = table->find_labels(packet);
    const Verdict bare = rules.classify_bare_packet(packet, labels);
    const Verdict inside = rules.classify_inside_packet(packet, labels);
    // A packet that the host sends back upstream has no customer as its destination.
    const std::string outcome = forward_packet(packet, kUpstream, kUpstream);
    check_outcome("bare", packet, outcome, bare);
    check_outcome("interior", packet, forward_packet(packet, kInterior, kUpstream),
                  rules.classify_interior_packet(packet, labels));
    check_outcome("inside", packet, forward_packet(packet, kInside, kUpstream), inside);
    if (run_program("zanmere_egress", packet, kUpstream) == "pass" && is_plain && !is_abandoned) {
      EXPECT_NE(rules.classify_host_output(packet, labels).action, Action::kTag);
    }
    check_host_input(packet, rules);

    // The host's routes can only admit what an entry of `customer_prefixes` would.
    const Rules routed_rules(routed, authorization, now);
    const PacketLabels routed_labels = routed.find_labels(packet);
    const auto check_routed = [&](const char* path, const std::string& routed_outcome,
                                  RangeLabel label, Verdict verdict, Verdict routed_verdict) {
      const bool counts_as_customer = authorization.has_lease(now) && !is_abandoned &&
                                      table->get_class(label).protection == Protection::kNone;
      const bool is_admitted = counts_as_customer && routed_verdict.action != Action::kDrop &&
                               routed_verdict.action != Action::kTag && !routed_verdict.would_drop;
      if (is_admitted && (is_plain || routed_outcome == "pass")) verdict = routed_verdict;
      if (!is_admitted || is_plain || routed_outcome == "pass")
        check_outcome(path, packet, routed_outcome, verdict);
    };
    check_routed("to a route", forward_packet(packet, kUpstream, kInside), labels.destination, bare,
                 routed_rules.classify_bare_packet(packet, routed_labels));
    check_routed("inside", forward_packet(packet, kInside, kUpstream, true), labels.source, inside,
                 routed_rules.classify_inside_packet(packet, routed_labels));
  }

  std::mt19937 generator{
      static_cast<std::uint32_t>(testing::UnitTest::GetInstance()->random_seed())};
  bool is_plain = false;
  bool is_abandoned = false;
  std::map<std::string, int> outcome_counts;
};

TEST_F(DifferentialTest, ProgramsAgreeWithRulesInEveryLeaseState) {
  SCOPED_TRACE(testing::Message() << "random_seed="
                                  << testing::UnitTest::GetInstance()->random_seed());
  for (int state_index = 0; state_index < 150; ++state_index) {
    draw_state();
    now.boot = read_boot_clock();
    std::ignore = publish_rules();
    is_abandoned = !authorization.has_lease(now) && draw_bool(3);
    if (is_abandoned) shared->process_deadline_ns = 0;
    authorization.is_revoked = is_abandoned;
    const Rules rules(*table, authorization, now, /*is_withdrawn=*/false);
    RuleOptions routed_options = options;
    std::ranges::copy((get_all_addresses() - region.protected_ranges).to_prefixes(),
                      std::back_inserter(routed_options.customer_prefixes));
    const AddressTable routed(PublicKey{kAlice}, false, table->get_states(), routed_options,
                              nullptr);
    set_used_budget(1, 0);
    for (int index = 0; index < 200; ++index) {
      check_packet(draw_packet(), rules, routed);
      ASSERT_FALSE(HasFailure()) << "state_index=" << state_index;
    }
  }
  for (const char* outcome : {"pass", "redirect", "missing_tag", "no_lease", "source_not_owned"})
    EXPECT_GT(outcome_counts[outcome], 1000) << outcome;
}

}  // namespace
}  // namespace zanmere::gateway
