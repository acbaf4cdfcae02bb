#include "procedures/import_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/time_format.h"
#include "procedures/special_prefixes.h"

namespace zanmere {
namespace {

using std::chrono::sys_seconds;

constexpr std::string_view kStaleRemedy = "fetch a current export, or pass --allow-stale";

/// Returns the prefixes of the rows for `asns` that are valid at `time`.
std::set<Prefix> select_own_prefixes(const std::vector<RouteOrigin>& origins,
                                     const std::vector<std::uint32_t>& asns, sys_seconds time,
                                     std::vector<ImportNote>& notes) {
  std::map<std::uint32_t, std::vector<RouteOrigin>> rows_by_asn;
  for (const std::uint32_t asn : asns) rows_by_asn.try_emplace(asn);
  if (rows_by_asn.contains(0)) throw InputError("AS0 marks prefixes that no network may originate");
  for (const RouteOrigin& origin : origins) {
    if (rows_by_asn.contains(origin.asn)) rows_by_asn[origin.asn].push_back(origin);
  }
  std::set<Prefix> prefixes;
  for (const auto& [asn, rows] : rows_by_asn) {
    if (rows.empty()) throw InputError("none of the {} rows is for AS{}", origins.size(), asn);
    const sys_seconds last_time = std::ranges::max(rows, {}, &RouteOrigin::expiry_time).expiry_time;
    if (last_time < time) {
      throw InputError("every row for AS{} has expired, the last at {}; {}", asn,
                       format_time(last_time), kStaleRemedy);
    }
    for (const RouteOrigin& row : rows) {
      if (row.expiry_time >= time) {
        prefixes.insert(row.prefix);
      } else {
        notes.push_back({row.prefix, ImportReason::kExpired,
                         fmt::format("skipped the row of AS{} for {}, which expired at {}", asn,
                                     to_string(row.prefix), format_time(row.expiry_time))});
      }
    }
  }
  return prefixes;
}

/// Adds the prefixes in `own_ranges` for which another AS has a ROA that is valid at `time`.
void add_foreign_origins(const std::vector<RouteOrigin>& origins, const ImportOptions& options,
                         sys_seconds time, const std::set<Prefix>& own_prefixes,
                         const RangeSet& own_ranges, std::map<Prefix, PrefixConflict>& conflicts) {
  const std::set<std::uint32_t> own_asns(options.asns.begin(), options.asns.end());
  std::map<Prefix, std::set<std::uint32_t>> foreign_asns;
  for (const RouteOrigin& origin : origins) {
    // No network sends from a prefix of AS0, so it stays protected with the covering one.
    if (origin.asn != 0 && origin.expiry_time >= time && own_ranges.contains(origin.prefix) &&
        !own_asns.contains(origin.asn))
      foreign_asns[origin.prefix].insert(origin.asn);
  }
  for (const auto& [prefix, asns] : foreign_asns) {
    const bool is_own = own_prefixes.contains(prefix);
    if (is_own ? options.keeps_multi_origin : options.keeps_nested) continue;
    conflicts[prefix] = {is_own ? ImportReason::kSecondOrigin : ImportReason::kNestedRoa,
                         fmt::format("AS{} {} a ROA for it{}", fmt::join(asns, ", AS"),
                                     asns.size() == 1 ? "has" : "have", is_own ? " too" : ""),
                         is_own};
  }
}

void add_special_prefixes(const std::set<Prefix>& own_prefixes, const RangeSet& own_ranges,
                          std::map<Prefix, PrefixConflict>& conflicts) {
  const auto add_conflict = [&](const Prefix& prefix, const SpecialRange& range) {
    conflicts[prefix] = {ImportReason::kSpecialPurpose,
                         fmt::format("no one network owns it ({})", range.purpose),
                         range.is_anycast && own_prefixes.contains(prefix)};
  };
  for (const SpecialRange& range : list_special_ranges()) {
    if (own_ranges.contains(range.prefix)) add_conflict(range.prefix, range);
  }
  for (const Prefix& prefix : own_prefixes) {
    if (const SpecialRange* range = find_special_range(prefix)) add_conflict(prefix, *range);
  }
}

}  // namespace

std::string_view to_string(ImportReason reason) {
  constexpr std::array kNames{"expired",         "nested_roa",        "second_origin",
                              "special_purpose", "other_participant", "other_alliance",
                              "excluded",        "still_registered"};
  return kNames.at(static_cast<std::size_t>(reason));
}

ImportSource select_import_source(const PrefixFile& file, const ImportOptions& options,
                                  sys_seconds now) {
  const sys_seconds time = options.allows_stale ? sys_seconds::min() : now;
  if (file.expiry_time < time) {
    throw InputError("the export has been stale since {}; {}", format_time(file.expiry_time),
                     kStaleRemedy);
  }
  ImportSource source{file.format};
  std::set<Prefix> prefixes;
  if (file.format == PrefixFileFormat::kRpkiExport) {
    prefixes = select_own_prefixes(file.origins, options.asns, time, source.notes);
  } else {
    if (file.origins.empty()) throw InputError("the list is empty");
    for (const RouteOrigin& origin : file.origins) prefixes.insert(origin.prefix);
  }
  for (const Prefix& prefix : options.ignored_prefixes) prefixes.erase(prefix);
  source.prefixes = PrefixList(std::vector(prefixes.begin(), prefixes.end()));
  const RangeSet ranges(source.prefixes);
  add_foreign_origins(file.origins, options, time, prefixes, ranges, source.conflicts);
  add_special_prefixes(prefixes, ranges, source.conflicts);
  for (const Prefix& prefix : options.ignored_prefixes) source.conflicts.erase(prefix);
  return source;
}

}  // namespace zanmere
