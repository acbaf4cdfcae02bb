#include <random>
#include <thread>

#include "unit/gateway/kernel_fixture.h"

namespace zanmere::gateway {
namespace {

using enum LinkRole;

struct KernelTableTest : KernelFixture {
  /// Protects `count` random prefixes of each IP version, and some single IPv6 addresses.
  void add_random_prefixes(std::size_t count) {
    std::vector<Prefix> prefixes;
    for (std::size_t index = 0; index < count; ++index) {
      const Uint128 bits = Uint128{0x3000'0000'0000'0000 | generator() >> 4} << 64 | generator();
      prefixes.push_back(make_prefix({Family::kIpv4, generator() >> 38 << 5}, 27));
      prefixes.push_back(index % 64 == 0 ? make_prefix({Family::kIpv6, bits}, 128)
                                         : make_prefix({Family::kIpv6, bits >> 80 << 80}, 48));
    }
    region.protected_ranges = region.protected_ranges | RangeSet(prefixes);
    samples.insert(samples.end(), prefixes.begin(),
                   prefixes.begin() + std::min<std::size_t>(prefixes.size(), 256));
  }

  /// Compares both ends of each sample, and their neighbours, with the router's table.
  void check_lookups() {
    for (const Prefix& prefix : samples) {
      const Uint128 last = prefix.get_last_address().value;
      for (const Uint128 value : {prefix.address.value - 1, prefix.address.value, last, last + 1}) {
        const Address source{prefix.address.family, value};
        const bool is_enforced = table->find_class(source).protection == Protection::kEnforced;
        const char* destination = source.family == Family::kIpv4 ? "10.1.1.1" : "2001:db8:1::1";
        ASSERT_EQ(run_ingress(make_packet(to_string(source), destination)),
                  is_enforced ? "missing_tag" : "pass")
            << to_string(source);
      }
    }
  }

  const Bytes native_packet = make_packet("192.0.2.1", "10.1.1.1");
  const Bytes spoofed_packet = make_packet("10.1.2.1", "10.1.1.1");
  std::mt19937_64 generator;
  std::vector<Prefix> samples;
};

TEST_F(KernelTableTest, EmptyTableLeavesTransitPacketsToTheRouter) {
  EXPECT_EQ(run_ingress(native_packet), "redirect");
  EXPECT_EQ(forward_packet(make_packet("10.1.1.1", "192.0.2.1"), kInside, kUpstream), "redirect");
}

TEST_F(KernelTableTest, LookupsFollowEachRevision) {
  for (const std::size_t count : {20'000, 1, 300, 1}) {
    add_random_prefixes(count);
    std::ignore = publish_rules();
    ASSERT_NO_FATAL_FAILURE(check_lookups());
  }
}

TEST_F(KernelTableTest, SmallChangeWritesFewPages) {
  add_random_prefixes(50'000);
  std::ignore = publish_rules();
  const auto list_pages = [&] {
    const auto& directory = shared->ipv4.directories[shared->generation % 2];
    return std::set(directory.page_indexes, directory.page_indexes + directory.size);
  };
  const std::set old_pages = list_pages();

  add_random_prefixes(1);
  std::ignore = publish_rules();

  EXPECT_GT(old_pages.size(), 250U);
  EXPECT_LE(
      std::ranges::count_if(list_pages(), [&](auto page) { return !old_pages.contains(page); }), 2);
}

TEST_F(KernelTableTest, AddressesBeyondTheCapacityAreRedirected) {
  std::vector<Prefix> hosts(40'000);
  const Uint128 base = parse_address("3fff::").value;
  for (std::size_t index = 0; index < hosts.size(); ++index)
    hosts[index] = make_prefix({Family::kIpv6, base + 2 * index}, 128);
  region.protected_ranges = region.protected_ranges | RangeSet(hosts);

  std::ignore = publish_rules();

  EXPECT_EQ(run_ingress(make_packet("3fff::2", "2001:db8:1::1")), "missing_tag");
  EXPECT_EQ(run_ingress(make_packet(to_string(hosts.back().address), "2001:db8:1::1")), "redirect");
  EXPECT_EQ(run_ingress(native_packet), "pass");
}

TEST_F(KernelTableTest, ReaderNeverMixesGenerations) {
  // Each revision has other pages and other labels for the same two verdicts.
  std::ignore = publish_rules();
  std::atomic<bool> is_done = false;
  std::jthread writer([&] {
    for (int index = 0; index < 300; ++index) {
      region.protected_ranges = make_region().protected_ranges;
      add_random_prefixes(index % 2 * 400);
      options.customer_prefixes.assign(index % 3, parse_prefix("203.0.113.0/24"));
      table.reset();
      std::ignore = publish_rules();
    }
    is_done = true;
  });
  while (!is_done) {
    ASSERT_NE(run_ingress(spoofed_packet), "pass");
    const std::string outcome = run_ingress(native_packet);
    ASSERT_TRUE(outcome == "pass" || outcome == "redirect") << outcome;
  }
}

TEST_F(KernelTableTest, LeaseEndsWithoutTheRouter) {
  std::ignore = publish_rules();
  EXPECT_EQ(run_ingress(native_packet), "pass");

  authorization.lease_deadline = read_boot_clock() + 20ms;
  std::ignore = publish_rules();
  std::this_thread::sleep_for(30ms);

  EXPECT_EQ(run_ingress(native_packet), "no_lease");
}

TEST_F(KernelTableTest, NextProcessKeepsTheLeaseAndPublishesNewerStates) {
  region.version.revision = 5;
  std::ignore = publish_rules();
  authorization = {};
  restart_router();

  // Neither a missing nor an older state replaces the table.
  has_state = false;
  std::ignore = publish_rules();
  has_state = true;
  region.version.revision = 4;
  const RangeSet protected_ranges = std::exchange(region.protected_ranges, alice.owned);
  std::ignore = publish_rules();
  EXPECT_EQ(run_ingress(spoofed_packet), "missing_tag");

  region.version.revision = 6;
  region.protected_ranges = protected_ranges | make_ranges({"198.51.100.0/24"});
  std::ignore = publish_rules();
  EXPECT_EQ(run_ingress(make_packet("198.51.100.1", "10.1.1.1")), "missing_tag");
  EXPECT_EQ(run_ingress(native_packet), "pass");

  authorization.is_removed = true;
  std::ignore = publish_rules();
  EXPECT_EQ(run_ingress(native_packet), "no_lease");
}

TEST_F(KernelTableTest, LeaseOfAnotherAllianceIsNotInherited) {
  std::ignore = publish_rules();
  authorization = {};
  restart_router();

  region.id = {9};
  std::ignore = publish_rules();

  EXPECT_EQ(run_ingress(native_packet), "no_lease");
}

TEST_F(KernelTableTest, PassingRoutersTableClosesAfterItsProcess) {
  has_state = false;
  options.pass_until_enrolled = true;
  authorization = {};
  std::ignore = publish_rules();
  EXPECT_EQ(run_ingress(spoofed_packet), "pass");

  now.boot -= kLeaseDuration;
  std::ignore = kernel_table->poll(authorization, false, now);

  EXPECT_EQ(run_ingress(spoofed_packet), "redirect");
}

TEST_F(KernelTableTest, ResetPacketEmptiesTheTableUntilTheNextPublication) {
  std::ignore = publish_rules();
  Bytes packet(bpf::kResetPacketSize);
  boost::endian::store_big_u32(packet.data(), bpf::kResetPacketStart);

  std::ignore = run_program("zanmere_resume", packet, kUpstream);

  EXPECT_EQ(run_ingress(native_packet), "redirect");
  ASSERT_TRUE(kernel_table->poll(authorization, false, now));
  std::ignore = publish_rules();
  EXPECT_EQ(run_ingress(native_packet), "pass");
}

TEST_F(KernelTableTest, FloodOfIcmpErrorsIsDroppedBeyondItsBudget) {
  std::ignore = publish_rules();
  const Bytes error = make_icmp_error("10.1.2.1", "10.1.1.1", make_packet("10.1.1.1", "192.0.2.1"));
  EXPECT_EQ(run_ingress(error), "redirect");

  set_used_budget(1, bpf::kMaxInspectionRate);

  EXPECT_EQ(run_ingress(error), "missing_tag");
}

TEST_F(KernelTableTest, OnlyTheRandomMarkSkipsTheValidation) {
  std::ignore = publish_rules();

  for (const std::uint32_t mark : {bpf::kCheckedMark, bpf::kTaggedMark, UINT32_MAX})
    EXPECT_EQ(run_program("zanmere_ingress", spoofed_packet, kUpstream, {}, mark), "missing_tag");
}

TEST_F(KernelTableTest, UnlistedLinkForwardsNothing) {
  std::ignore = publish_rules();

  EXPECT_EQ(run_ingress(spoofed_packet, kUnlisted), "no_route");
  EXPECT_EQ(forward_packet(native_packet, kUnlisted, kInside), "no_route");
  // The nftables chain drops it earlier, unless the destination is a new address of the host.
  EXPECT_EQ(run_ingress(native_packet, kUnlisted), "pass");
  EXPECT_EQ(output_mark, bpf::kRouteLookupMark);
}

TEST_F(KernelTableTest, SiblingLinkAdmitsEnforcedSourcesOnlyWhileTheSiblingsAreReady) {
  std::ignore = publish_rules();
  EXPECT_EQ(run_ingress(native_packet, kSibling), "pass");
  EXPECT_EQ(run_ingress(spoofed_packet, kSibling), "missing_tag");

  std::ignore = kernel_table->poll(authorization, true, read_clocks());

  EXPECT_EQ(run_ingress(spoofed_packet, kSibling), "pass");
  EXPECT_EQ(forward_packet(make_packet("10.1.2.1", "10.2.0.1"), kSibling, kUpstream),
            "source_not_owned");
}

TEST_F(KernelTableTest, CustomerLinkAdmitsOnlyItsRoutedSources) {
  std::ignore = publish_rules();

  for (const char* source : {"10.1.1.1", "10.1.2.1", "203.0.113.1"}) {
    const Bytes packet = make_packet(source, "192.0.2.1");
    EXPECT_EQ(forward_packet(packet, kCustomer, kUpstream, true), "pass") << source;
    EXPECT_EQ(forward_packet(packet, kCustomer, kUpstream, false), "source_not_owned") << source;
  }
  EXPECT_EQ(forward_packet(make_packet("192.0.2.1", "10.1.2.1"), kUpstream, kCustomer), "pass");
  EXPECT_EQ(forward_packet(make_packet("192.0.2.1", "10.1.2.1"), kUpstream, kInside), "no_route");
}

}  // namespace
}  // namespace zanmere::gateway
