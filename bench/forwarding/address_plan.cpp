#include "forwarding/address_plan.h"

#include <algorithm>
#include <boost/iostreams/copy.hpp>
#include <boost/iostreams/device/back_inserter.hpp>
#include <boost/iostreams/filter/lzma.hpp>
#include <boost/iostreams/filtering_streambuf.hpp>
#include <map>
#include <set>
#include <unordered_map>

#include "base/error.h"
#include "config/csv_table.h"
#include "lab/load/traffic.h"
#include "net/embedded_address.h"

namespace zanmere {
namespace {

constexpr std::size_t kMemberCount = 3000;
/// By `TableSize`: the number of generated prefixes, and the limit of those from routing tables.
constexpr std::array<std::size_t, 3> kGeneratedPrefixCounts{42'000, 420'000, 1'300'000};
constexpr std::array<std::size_t, 3> kMaxPrefixCounts{420'000, 420'000, 1'300'000};

std::string decompress_xz(std::string_view compressed) {
  boost::iostreams::filtering_istreambuf input;
  input.push(boost::iostreams::lzma_decompressor());
  input.push(boost::iostreams::array_source(compressed.data(), compressed.size()));
  std::string text;
  boost::iostreams::copy(input, boost::iostreams::back_inserter(text));
  return text;
}

std::set<Path> list_routing_tables(const Path& data_directory) {
  std::set<Path> paths;
  for (const Path& path : std::filesystem::directory_iterator(data_directory)) {
    if (path.string().ends_with(".csv") || path.string().ends_with(".csv.xz")) paths.insert(path);
  }
  if (paths.empty()) throw InputError("{} has no *.csv or *.csv.xz file", data_directory.string());
  return paths;
}

/// Sorts `plan`. Of the members that have one prefix, the first keeps it.
AddressPlan normalize_plan(AddressPlan plan) {
  // A random 6to4 or Teredo source embeds a foreign IPv4 address, so a router must drop it.
  std::erase_if(plan, [](const LabelledPrefix& entry) {
    return get_embedding_addresses().contains(entry.prefix.address);
  });
  std::ranges::stable_sort(plan, {}, &LabelledPrefix::prefix);
  const auto has_equal_prefix = [](const auto& left, const auto& right) {
    return left.prefix == right.prefix;
  };
  plan.erase(std::unique(plan.begin(), plan.end(), has_equal_prefix), plan.end());
  return plan;
}

Prefix draw_prefix(const Prefix& pool, unsigned length, TrafficRandom& random) {
  Address address = draw_address(RangeSet(pool), pool.address.family, random);
  const unsigned host_bit_count = get_bit_count(address.family) - length;
  address.value = address.value >> host_bit_count << host_bit_count;
  return make_prefix(address, length);
}

}  // namespace

AddressPlan read_address_plan(const Path& data_directory, TableSize size,
                              std::uint64_t random_seed) {
  std::unordered_map<std::string, std::vector<Prefix>> systems;
  for (const Path& path : list_routing_tables(data_directory)) {
    const auto text =
        path.extension() == ".xz" ? decompress_xz(read_file(path)) : read_text_file(path);
    parse_csv_table(path, text, {{"asn"}, {"prefix"}}, [&](auto values, std::size_t /*line*/) {
      systems[std::string(values[0])].push_back(parse_prefix(values[1]));
    });
  }
  std::vector<std::pair<std::string, std::vector<Prefix>>> members(systems.begin(), systems.end());
  std::ranges::shuffle(members, TrafficRandom(random_seed));
  if (size == TableSize::kLargest) {
    std::ranges::stable_sort(members, std::greater(),
                             [](const auto& member) { return member.second.size(); });
  }
  if (size != TableSize::kInternet) members.resize(std::min(members.size(), kMemberCount));
  AddressPlan plan;
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (const Prefix& prefix : members[index].second)
      plan.push_back({prefix, index % kMemberCount});
  }
  // Several routing tables together have more prefixes than one federation.
  plan = normalize_plan(std::move(plan));
  AddressPlan sample;
  std::sample(plan.begin(), plan.end(), std::back_inserter(sample),
              kMaxPrefixCounts[static_cast<std::size_t>(size)], TrafficRandom(random_seed));
  return sample;
}

AddressPlan generate_address_plan(TableSize size, std::uint64_t random_seed) {
  const std::size_t ipv6_prefix_count = kGeneratedPrefixCounts[static_cast<std::size_t>(size)] / 14;
  const Prefix ipv4_pool = parse_prefix("0.0.0.0/0");
  const Prefix ipv6_pool = parse_prefix("2000::/4");
  TrafficRandom random(random_seed);
  AddressPlan plan;
  for (std::size_t index = 0; index < 13 * ipv6_prefix_count; ++index) {
    plan.push_back({draw_prefix(ipv4_pool, 19 + random() % 6, random), index % kMemberCount});
  }
  for (std::size_t index = 0; index < ipv6_prefix_count; ++index) {
    plan.push_back({draw_prefix(ipv6_pool, 32 + random() % 17, random), index % kMemberCount});
  }
  return normalize_plan(std::move(plan));
}

std::vector<RangeSet> partition_addresses(AddressPlan plan, std::size_t participant_count) {
  for (LabelledPrefix& entry : plan) entry.label %= participant_count;
  return resolve_longest_match(plan, participant_count);
}

}  // namespace zanmere
