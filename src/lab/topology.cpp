#include "lab/topology.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <regex>

#include "base/error.h"

namespace zanmere {
namespace {

/// Private address space from which the lab takes prefixes.
struct AddressPool {
  Prefix prefix;
  /// The usual length of a member's prefix.
  unsigned member_length;
};

constexpr std::array kPools{AddressPool{{{Family::kIpv4, Uint128{10} << 24}, 8}, 24},
                            AddressPool{{{Family::kIpv6, Uint128{0xfd} << 120}, 8}, 48}};
/// Leaves each member of a generated topology at least an IPv4 /30.
constexpr unsigned kMaxIndexBitCount = 22;
constexpr unsigned kMinRegionBitCount = 4;
constexpr unsigned kMinMemberBitCount = 8;

std::array<unsigned, 3> parse_shape(const std::string& shape) {
  std::smatch match;
  if (!std::regex_match(shape, match,
                        std::regex(R"(([1-9]\d{0,5})[xX]([1-9]\d{0,5})[xX]([1-9]\d{0,5}))"))) {
    throw InputError("shape {} must be three counts from 1 to 999999, such as 3x2x5",
                     quote_text(shape));
  }
  const auto get_count = [&](int index) -> unsigned { return std::stoul(match[index]); };
  return {get_count(1), get_count(2), get_count(3)};
}

/// Divides each of `blocks` into 2^`bit_count` parts and returns the parts with `index`.
std::vector<Prefix> select_subnets(std::vector<Prefix> blocks, unsigned bit_count, unsigned index) {
  for (Prefix& block : blocks) {
    block.length += bit_count;
    block.address.value |= Uint128{index} << (get_bit_count(block.address.family) - block.length);
  }
  return blocks;
}

/// Returns the start of each pool, with space for 2^`bit_count` members.
std::vector<Prefix> get_root_blocks(unsigned bit_count) {
  std::vector<Prefix> blocks;
  for (const AddressPool& pool : kPools) {
    const unsigned length = std::max<unsigned>(pool.prefix.length, pool.member_length - bit_count);
    blocks.insert(blocks.end(), make_prefix(pool.prefix.address, length));
  }
  return blocks;
}

std::optional<Prefix> find_member_prefix(const RangeSet& available, const AddressPool& pool) {
  for (const Prefix& block : available.to_prefixes()) {
    if (block.address.family == pool.prefix.address.family && block.length <= pool.member_length) {
      return make_prefix(block.address, pool.member_length);
    }
  }
  return std::nullopt;
}

}  // namespace

std::string get_parent_alliance(std::string_view alliance) { return Path(alliance).parent_path(); }

std::string get_participant_name(std::string_view alliance) { return Path(alliance).filename(); }

std::vector<std::string> list_ancestor_paths(std::string_view alliance) {
  std::vector<std::string> paths;
  Path ancestor;
  for (const Path& component : Path(alliance)) paths.push_back(ancestor /= component);
  return paths;
}

bool is_within_alliance(std::string_view alliance, std::string_view ancestor) {
  return std::ranges::count(list_ancestor_paths(alliance), ancestor) > 0;
}

Topology generate_topology(std::string_view shape) {
  const auto [top_count, region_count, member_count] = parse_shape(std::string(shape));
  const unsigned top_bit_count = std::bit_width(top_count);
  const unsigned region_bit_count =
      std::max<unsigned>(std::bit_width(region_count), kMinRegionBitCount);
  const unsigned member_bit_count =
      std::max<unsigned>(std::bit_width(2 * member_count), kMinMemberBitCount);
  const unsigned bit_count = top_bit_count + region_bit_count + member_bit_count;
  if (bit_count > kMaxIndexBitCount) {
    throw InputError("shape {} needs more addresses than {} has", shape,
                     to_string(kPools.front().prefix));
  }

  Topology topology{.alliances = {{std::string(kRootAlliance), {}}}};
  for (unsigned top = 0; top < top_count; ++top) {
    const auto top_blocks = select_subnets(get_root_blocks(bit_count), top_bit_count, top);
    topology.alliances[fmt::format("/t{}", top)] = top_blocks;
    for (unsigned region = 0; region < region_count; ++region) {
      const std::string alliance = fmt::format("/t{}/r{}", top, region);
      const auto region_blocks = select_subnets(top_blocks, region_bit_count, region);
      topology.alliances[alliance] = region_blocks;
      for (unsigned member = 0; member < member_count; ++member) {
        topology.members.push_back(
            {.alliance = alliance,
             .name = fmt::format("t{}-r{}-m{}", top, region, member),
             .prefixes = select_subnets(region_blocks, member_bit_count, member)});
      }
    }
  }
  return topology;
}

Topology make_topology(std::vector<MemberRecord> members) {
  Topology topology{.members = std::move(members)};
  for (const MemberRecord& member : topology.members) {
    for (const std::string& alliance : list_ancestor_paths(member.alliance)) {
      std::vector<Prefix>& prefixes = topology.alliances[alliance];
      if (alliance != kRootAlliance)
        std::ranges::copy(member.prefixes, std::back_inserter(prefixes));
    }
  }
  return topology;
}

Topology read_topology(const Path& members_file) {
  Topology topology = make_topology(read_members_file(members_file));
  for (const MemberRecord& member : topology.members) {
    const std::string sibling = Path(member.alliance) / member.name;
    if (topology.alliances.contains(sibling)) {
      throw InputError("{}:{}: member {} has the same name as alliance {}", members_file.string(),
                       member.line, member.name, sibling);
    }
  }
  return topology;
}

std::vector<Prefix> allocate_prefixes(const RangeSet& delegated, const RangeSet& protected_ranges,
                                      const RangeSet& used) {
  std::vector<Prefix> prefixes;
  for (const AddressPool& pool : kPools) {
    std::optional<Prefix> prefix = find_member_prefix(delegated - used, pool);
    if (!prefix) prefix = find_member_prefix(RangeSet(pool.prefix) - protected_ranges - used, pool);
    if (!prefix) {
      throw InputError("neither the alliance nor {} has a free /{}; specify --prefix",
                       to_string(pool.prefix), pool.member_length);
    }
    prefixes.push_back(*prefix);
  }
  return prefixes;
}

}  // namespace zanmere
