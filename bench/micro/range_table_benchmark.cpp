// Measures the lookup time, build time and size of the address table of a member router and of a
// top-level border. The argument is a members file, as for `zanmere lab up --members`.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <map>
#include <random>

#include "base/error.h"
#include "config/members_file.h"
#include "net/membership_table.h"
#include "net/packet_fields.h"
#include "support/range_tables.h"

namespace zanmere {
namespace {

/// Returns addresses inside uniformly drawn prefixes, which is the worst case for the caches.
std::vector<Address> draw_addresses(const std::vector<MemberRecord>& members) {
  constexpr std::size_t kAddressCount = 1 << 18;
  std::mt19937_64 random;
  std::bernoulli_distribution is_ipv6(0.3);
  std::map<Family, std::vector<Prefix>> prefixes;
  for (const MemberRecord& member : members) {
    for (const Prefix& prefix : member.prefixes) prefixes[prefix.address.family].push_back(prefix);
  }
  std::vector<Address> addresses;
  while (addresses.size() < kAddressCount) {
    const auto& candidates = prefixes[is_ipv6(random) ? Family::kIpv6 : Family::kIpv4];
    if (candidates.empty()) continue;
    const Prefix& prefix = candidates[random() % candidates.size()];
    addresses.push_back({prefix.address.family,
                         prefix.address.value | (random() & prefix.get_last_address().value)});
  }
  return addresses;
}

/// Returns the protected set, followed by the addresses of each owner that `get_owner` names.
std::vector<RangeSet> group_rows(const std::vector<MemberRecord>& members, auto get_owner) {
  std::map<std::string, std::vector<Prefix>> groups;
  for (const MemberRecord& member : members) {
    for (const std::string& owner : {std::string(), get_owner(member)}) {
      std::ranges::copy(member.prefixes, std::back_inserter(groups[owner]));
    }
  }
  std::vector<RangeSet> sets;
  sets.reserve(groups.size());
  for (const auto& [owner, prefixes] : groups) sets.emplace_back(prefixes);
  return sets;
}

void measure_build(benchmark::State& state, const std::vector<RangeSet>& sets) {
  while (state.KeepRunning()) state.counters["memory_size"] = build_table(sets).get_memory_size();
  state.counters["protected_range_count"] = sets.front().get_range_count();
}

/// Removes one address from the protected set, as a router does for a change of one prefix.
void measure_update(benchmark::State& state, const std::vector<RangeSet>& sets,
                    std::span<const Address> addresses) {
  std::vector<KeyedSet> old_sets;
  old_sets.reserve(sets.size());
  for (const RangeSet& set : sets) old_sets.push_back({old_sets.size(), &set});
  MembershipTable table;
  table.update_sets({}, old_sets);
  for (std::size_t index = 0; state.KeepRunning(); ++index) {
    const Address& address = addresses[index % addresses.size()];
    const RangeSet changed =
        sets.front() - RangeSet(make_prefix(address, get_bit_count(address.family)));
    std::vector<KeyedSet> new_sets = old_sets;
    new_sets.front().addresses = &changed;
    MembershipTable(table).update_sets(old_sets, new_sets);
  }
}

/// An iteration is one address, and a packet has two.
void measure_lookups(benchmark::State& state, const std::vector<RangeSet>& sets,
                     std::span<const Address> addresses) {
  const auto table = build_table(sets);
  std::vector<Bytes> buffers;
  std::map<Family, Address> sources;
  for (const Address& address : addresses) {
    if (sources.emplace(address.family, address).second) continue;
    buffers.push_back(make_empty_packet(sources.extract(address.family).mapped(), address));
  }
  std::vector<PacketLabels> labels(state.range() / 2);
  const std::vector<ByteView> packets(buffers.begin(),
                                      buffers.end() - buffers.size() % labels.size());
  for (std::size_t index = 0; state.KeepRunningBatch(state.range()); index += labels.size()) {
    table.find_labels(std::span(packets).subspan(index % packets.size(), labels.size()), labels);
    benchmark::DoNotOptimize(labels.data());
  }
}

void register_role(const std::string& name, const std::vector<RangeSet>& sets,
                   std::span<const Address> addresses) {
  benchmark::RegisterBenchmark((name + "/build").c_str(), measure_build, sets)
      ->Unit(benchmark::kMicrosecond);
  benchmark::RegisterBenchmark((name + "/update").c_str(), measure_update, sets, addresses)
      ->Unit(benchmark::kMicrosecond);
  benchmark::RegisterBenchmark(name.c_str(), measure_lookups, sets, addresses)
      ->ArgName("batch")
      ->Arg(2)
      ->Arg(64);
}

void run_benchmarks(const std::vector<MemberRecord>& members) {
  const auto get_top_alliance = [](const MemberRecord& member) {
    return member.alliance.substr(0, member.alliance.find('/', 1));
  };
  const auto get_owner_at_member = [&](const MemberRecord& member) {
    return member.alliance == members.front().alliance ? member.name : "";
  };
  const auto get_owner_at_border = [&](const MemberRecord& member) {
    return get_top_alliance(member) == get_top_alliance(members.front()) ? member.alliance
                                                                         : get_top_alliance(member);
  };
  const std::vector<Address> addresses = draw_addresses(members);
  register_role("member", group_rows(members, get_owner_at_member), addresses);
  register_role("top_border", group_rows(members, get_owner_at_border), addresses);
  benchmark::RunSpecifiedBenchmarks();
}

}  // namespace
}  // namespace zanmere

int main(int argc, char** argv) try {
  benchmark::Initialize(&argc, argv);
  if (argc != 2)
    throw zanmere::InputError("usage: {} MEMBERS_FILE [--benchmark_OPTION]...", argv[0]);
  zanmere::run_benchmarks(zanmere::read_members_file(argv[1]));
} catch (const zanmere::InputError& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
