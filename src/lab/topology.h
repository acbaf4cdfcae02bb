#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "config/members_file.h"
#include "net/range_set.h"

namespace zanmere {

constexpr std::string_view kRootAlliance = "/";

/// These functions take paths in the form that `parse_alliance_path` returns. The first two require
/// that `alliance` is not the root.
[[nodiscard]] std::string get_parent_alliance(std::string_view alliance);
[[nodiscard]] std::string get_participant_name(std::string_view alliance);
/// Returns the paths from the root down to `alliance`, both included.
[[nodiscard]] std::vector<std::string> list_ancestor_paths(std::string_view alliance);
/// Returns whether `alliance` is `ancestor` or lies below it.
[[nodiscard]] bool is_within_alliance(std::string_view alliance, std::string_view ancestor);

/// The alliances and members of a federation.
struct Topology {
  /// By path, so parents come first: the prefixes that an alliance's parent registers for it.
  std::map<std::string, std::vector<Prefix>> alliances;
  std::vector<MemberRecord> members;
};

/// Returns the regular federation with `shape`, such as "5x12x50". Each alliance has an IPv4 and an
/// IPv6 block with space for more participants. Throws `InputError`.
[[nodiscard]] Topology generate_topology(std::string_view shape);

/// Returns the federation that the alliance paths of `members` imply. Every prefix is registered at
/// each level above its member.
[[nodiscard]] Topology make_topology(std::vector<MemberRecord> members);

/// The same from a members file. Throws `InputError` with `FILE:LINE`.
[[nodiscard]] Topology read_topology(const Path& members_file);

/// Returns an IPv4 and an IPv6 prefix for a new member that avoid `used`. They come from
/// `delegated` or, if that is full, from the lab's address pool outside `protected_ranges`.
/// Throws `InputError` if there is no space.
[[nodiscard]] std::vector<Prefix> allocate_prefixes(const RangeSet& delegated,
                                                    const RangeSet& protected_ranges,
                                                    const RangeSet& used);

}  // namespace zanmere
