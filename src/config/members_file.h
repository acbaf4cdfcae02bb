#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "net/address.h"
#include "platform/files.h"

namespace zanmere {

/// All rows of one member in a members file.
struct MemberRecord {
  /// In the form that `parse_alliance_path` returns.
  std::string alliance;
  std::string name;
  /// Sorted, distinct and not empty.
  std::vector<Prefix> prefixes;
  /// The line of the member's first row, counted from 1.
  std::size_t line = 0;

  bool operator==(const MemberRecord&) const = default;
};

/// Returns "/" for the root, and otherwise valid names that each follow a slash, such as "/t0/r1".
/// The outer slashes of `text` are optional. Throws `InputError`.
[[nodiscard]] std::string parse_alliance_path(std::string_view text);

/// Reads a CSV file with the columns `alliance`, `member` and `prefix`, one row per prefix, and
/// returns the members in order of appearance. Throws `InputError` with `FILE:LINE` and the cause
/// for an invalid value, a member in two alliances, a prefix with two owners or an empty table.
[[nodiscard]] std::vector<MemberRecord> read_members_file(const Path& path);

}  // namespace zanmere
