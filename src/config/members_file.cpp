#include "config/members_file.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <unordered_map>

#include "alliance/access.h"
#include "base/error.h"
#include "config/csv_table.h"

namespace zanmere {
namespace {

/// Numbers names in order of appearance. Two that differ only in letter case are ambiguous.
class NameIndex {
 public:
  std::size_t intern_name(std::string_view name, std::size_t line) {
    const Entry candidate{std::string(name), line, entries_.size()};
    const Entry& entry =
        entries_.try_emplace(boost::to_lower_copy(candidate.name), candidate).first->second;
    if (entry.name != name) {
      throw InputError("{} differs only in letter case from {} on line {}", name, entry.name,
                       entry.line);
    }
    return entry.index;
  }

 private:
  struct Entry {
    std::string name;
    std::size_t line;
    std::size_t index;
  };
  std::unordered_map<std::string, Entry> entries_;
};

struct Row {
  Prefix prefix;
  std::size_t line;
  std::size_t member_index;

  auto operator<=>(const Row&) const = default;
};

/// Appends each distinct prefix to its member, in ascending order.
void assign_prefixes(const Path& path, std::vector<Row> rows, std::vector<MemberRecord>& members) {
  std::ranges::sort(rows);
  const Row* previous = nullptr;
  for (const Row& row : rows) {
    if (!previous || previous->prefix != row.prefix) {
      members[row.member_index].prefixes.push_back(row.prefix);
      previous = &row;
    } else if (previous->member_index != row.member_index) {
      throw InputError("{}:{}: prefix {} of {} already belongs to {} on line {}", path.string(),
                       row.line, to_string(row.prefix), members[row.member_index].name,
                       members[previous->member_index].name, previous->line);
    }
  }
}

}  // namespace

std::string parse_alliance_path(std::string_view text) {
  if (text == "/") return "/";
  if (text.starts_with('/')) text.remove_prefix(1);
  if (text.ends_with('/')) text.remove_suffix(1);
  for (std::size_t start = 0; start <= text.size();) {
    const std::size_t end = std::min(text.find('/', start), text.size());
    validate_name(text.substr(start, end - start));
    start = end + 1;
  }
  return fmt::format("/{}", text);
}

std::vector<MemberRecord> read_members_file(const Path& path) {
  std::vector<MemberRecord> members;
  std::vector<Row> rows;
  NameIndex alliance_names;
  NameIndex member_names;
  std::unordered_map<std::string, std::size_t> row_counts;
  const auto add_row = [&](std::span<const std::string_view> values, std::size_t line) {
    const std::string alliance = parse_alliance_path(values[0]);
    const std::string_view name = values[1];
    validate_name(name);
    // Rows may be repeated, so this bound only ends the reading of an oversized file.
    if (++row_counts[alliance] > get_max_request_prefix_count(kNewestVersion)) {
      throw InputError("alliance {} has more than {} rows, and its limit is {} prefixes", alliance,
                       get_max_request_prefix_count(kNewestVersion),
                       get_max_prefix_count(kNewestVersion));
    }
    const std::size_t index = member_names.intern_name(name, line);
    if (index == members.size()) {
      alliance_names.intern_name(alliance, line);
      members.push_back({.alliance = alliance, .name = std::string(name), .line = line});
    } else if (members[index].alliance != alliance) {
      throw InputError("member {} is in alliance {} here, but in {} on line {}", name, alliance,
                       members[index].alliance, members[index].line);
    }
    rows.push_back({parse_prefix(values[2]), line, index});
  };
  parse_csv_table(path, read_text_file(path), {{"alliance"}, {"member"}, {"prefix"}}, add_row);
  if (rows.empty()) throw InputError("{}:1: the table has a header but no rows", path.string());
  assign_prefixes(path, std::move(rows), members);
  return members;
}

}  // namespace zanmere
