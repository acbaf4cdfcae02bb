// The rules for the packets from other networks to a router's own host.

#include "unit/forward/packet_builders.h"
#include "unit/forward/rules_fixture.h"

namespace zanmere {
namespace {

constexpr std::string_view kMemberSource = "10.2.0.1";
constexpr std::string_view kNonMemberSource = "203.0.113.1";
constexpr std::string_view kUnprotectedAddress = "192.0.2.1";

struct HostRulesTest : RulesFixture {
  HostRulesTest() { region.replicas[0].endpoint = parse_endpoint("10.2.0.9:7000"); }

  std::string classify_host_input(const Bytes& packet) {
    const Rules rules = make_rules();
    return describe_verdict(
        rules.classify_host_input(packet, table->find_labels(packet), /*is_interior=*/false));
  }
};

TEST_F(HostRulesTest, OnlyAnotherNetworksAddressTakesAnEnforcedSource) {
  EXPECT_EQ(classify_host_input(make_packet(kMemberSource, "10.1.1.1")), "missing_tag");
  EXPECT_EQ(classify_host_input(make_packet(kNonMemberSource, "10.1.1.1")), "deliver");
  for (const std::string_view address : {"10.1.2.1", "10.2.0.2", "192.0.2.1"})
    EXPECT_EQ(classify_host_input(make_packet(kMemberSource, address)), "deliver") << address;
}

TEST_F(HostRulesTest, EnforcedAddressIsValidatedBeforeItHasItsOwner) {
  alice.pending = make_ranges({"10.1.3.0/24"});
  for (const std::string_view address : {"10.1.3.1", "10.1.4.1"}) {
    EXPECT_EQ(classify_host_input(make_packet(kMemberSource, address)), "missing_tag") << address;
    EXPECT_EQ(classify_host_input(make_packet(kNonMemberSource, address)), "deliver") << address;
  }
}

TEST_F(HostRulesTest, EveryAddressIsClosedWithoutALease) {
  end_lease();
  for (const bool has_stored_state : {true, false}) {
    has_state = has_stored_state;
    for (const std::string_view address : {"10.1.2.1", "192.0.2.1"}) {
      EXPECT_NE(classify_host_input(make_packet(kMemberSource, address)), "deliver") << address;
      EXPECT_NE(classify_host_input(make_packet(kNonMemberSource, address)), "deliver") << address;
    }
  }
}

TEST_F(HostRulesTest, SessionsThatRestoreTheLeasePassWithoutOne) {
  end_lease();
  options.alliance = region.get_descriptor();
  for (const bool has_stored_state : {true, false}) {
    has_state = has_stored_state;
    for (const Bytes& packet : {make_segment("10.2.0.1:40000", "192.0.2.1:179", TH_SYN),
                                make_segment("10.2.0.1:7000", "192.0.2.1:64512"),
                                make_segment("10.2.0.9:7000", "192.0.2.1:40000")}) {
      EXPECT_EQ(classify_host_input(packet), "deliver");
      EXPECT_NE(classify_host_input(add_source_route(packet)), "deliver");
    }
    for (const Bytes& packet : {make_segment("10.2.0.1:179", "192.0.2.1:22", TH_SYN),
                                make_segment("10.2.0.9:7000", "192.0.2.1:40000", TH_SYN),
                                make_segment("10.2.0.1:7000", "192.0.2.1:40000")})
      EXPECT_NE(classify_host_input(packet), "deliver");
  }
}

TEST_F(HostRulesTest, SettingsKeepAnUnprotectedAddressOpenWithoutALease) {
  end_lease();
  const Bytes packet = make_packet(kMemberSource, kUnprotectedAddress);
  options = {.deliver_bare_without_lease = true};
  EXPECT_EQ(classify_host_input(packet), "deliver");
  options = {.pass_until_enrolled = true};
  has_state = false;
  EXPECT_EQ(classify_host_input(packet), "deliver");
}

TEST_F(HostRulesTest, BorderValidatesNoAddressOfItsHost) {
  is_border = true;
  end_lease();
  EXPECT_EQ(classify_host_input(make_packet(kMemberSource, "10.1.4.1")), "deliver");
}

}  // namespace
}  // namespace zanmere
