#include "cli/import_plan.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "cli/output.h"

namespace zanmere {
namespace {

using std::chrono::sys_seconds;

constexpr std::string_view kStaleRemedy = "fetch a current export, or pass --allow-stale";

/// Returns the prefixes of the rows for `asns` that are valid at `time`.
std::set<Prefix> select_own_prefixes(const std::vector<RouteOrigin>& origins,
                                     const std::vector<std::uint32_t>& asns, sys_seconds time,
                                     std::vector<std::string>& notes) {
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
        notes.push_back(fmt::format("skipped the row of AS{} for {}, which expired at {}", asn,
                                    to_string(row.prefix), format_time(row.expiry_time)));
      }
    }
  }
  return prefixes;
}

/// Returns the part of `scope - shared` whose longest match is in `origins` and not in
/// `own_prefixes`.
RangeSet find_foreign_ranges(const std::vector<RouteOrigin>& origins,
                             const std::set<Prefix>& own_prefixes, const RangeSet& scope,
                             const RangeSet& shared, std::vector<std::string>& notes) {
  constexpr std::size_t kOwnLabel = 0;
  constexpr std::size_t kForeignLabel = 1;
  std::map<Prefix, std::uint32_t> foreign_asns;
  for (const RouteOrigin& origin : origins) {
    // No network sends from a prefix of AS0, so it stays protected with the covering one.
    if (origin.asn != 0 && !own_prefixes.contains(origin.prefix))
      foreign_asns.emplace(origin.prefix, origin.asn);
  }
  std::vector<LabelledPrefix> prefixes;
  prefixes.reserve(own_prefixes.size() + foreign_asns.size());
  for (const Prefix& prefix : own_prefixes) prefixes.push_back({prefix, kOwnLabel});
  for (const auto& [prefix, asn] : foreign_asns) prefixes.push_back({prefix, kForeignLabel});
  std::ranges::sort(prefixes, {}, &LabelledPrefix::prefix);
  RangeSet ranges = resolve_longest_match(prefixes, 2)[kForeignLabel] & scope;
  for (const auto& [prefix, asn] : foreign_asns) {
    const RangeSet concerned = ranges & RangeSet(prefix);
    if (const RangeSet kept = concerned & shared; !kept.empty()) {
      notes.push_back(fmt::format(
          "not excluding {}, for which AS{} has a ROA, because another member may send from it",
          describe_ranges(kept), asn));
    }
    if ((concerned - shared).empty()) continue;
    notes.push_back(fmt::format("excluding {}, for which AS{} has a ROA", to_string(prefix), asn));
  }
  return ranges - shared;
}

/// Returns the registered prefixes that the import does not withdraw.
std::vector<Prefix> list_kept_prefixes(const Participant& participant,
                                       const std::set<Prefix>& imported, PrefixFileFormat format,
                                       const ImportOptions& options) {
  std::vector<Prefix> prefixes = participant.prefixes.to_vector();
  if (!options.allows_withdrawals) return prefixes;
  std::set<Family> families;
  for (const Prefix& prefix : imported) families.insert(prefix.address.family);
  std::erase_if(prefixes, [&](const Prefix& prefix) {
    return !imported.contains(prefix) &&
           (format != PrefixFileFormat::kBgpq4 || families.contains(prefix.address.family));
  });
  return prefixes;
}

/// Returns the addresses of `imported` that may need a new exclusion.
RangeSet get_exclusion_scope(const Participant& participant, const RangeSet& imported,
                             const RangeSet& kept) {
  // Other autonomous systems inside a child's present blocks may be its members.
  if (participant.kind != ParticipantKind::kMember) return imported - kept;
  // A withdrawal ends the exclusions that the remaining prefixes do not cover.
  std::vector<Prefix> exclusions = participant.exclusions.to_vector();
  std::erase_if(exclusions, [&](const Prefix& prefix) { return !kept.contains(prefix); });
  return imported - RangeSet(exclusions);
}

}  // namespace

ImportPlan plan_import(PrefixFile file, const Participant& participant,
                       const ImportOptions& options, sys_seconds now) {
  const sys_seconds time = options.allows_stale ? sys_seconds::min() : now;
  if (file.expiry_time < time) {
    throw InputError("the export has been stale since {}; {}", format_time(file.expiry_time),
                     kStaleRemedy);
  }
  ImportPlan plan;
  std::set<Prefix> prefixes;
  if (file.format == PrefixFileFormat::kRpkiExport) {
    prefixes = select_own_prefixes(file.origins, options.asns, time, plan.notes);
  } else {
    if (file.origins.empty()) throw InputError("the list is empty");
    for (const RouteOrigin& origin : file.origins) prefixes.insert(origin.prefix);
  }
  const std::set<Prefix> ignored(options.ignored_prefixes.begin(), options.ignored_prefixes.end());
  for (const Prefix& prefix : ignored) prefixes.erase(prefix);
  const std::vector<Prefix> kept = list_kept_prefixes(participant, prefixes, file.format, options);
  for (const Prefix& prefix : participant.exclusions) prefixes.erase(prefix);
  const RangeSet imported(std::vector(prefixes.begin(), prefixes.end()));
  plan.ranges = imported;
  prefixes.insert(kept.begin(), kept.end());
  plan.difference = compare_prefixes(participant, {prefixes.begin(), prefixes.end()});

  std::erase_if(file.origins, [&](const RouteOrigin& origin) {
    return origin.expiry_time < time || !imported.contains(origin.prefix) ||
           ignored.contains(origin.prefix);
  });
  if (options.keeps_nested) return plan;
  const RangeSet scope = get_exclusion_scope(participant, imported, RangeSet(kept));
  const RangeSet foreign =
      find_foreign_ranges(file.origins, prefixes, scope, options.shared_ranges, plan.notes);
  if (foreign.empty()) return plan;
  if (plan.difference.empty()) plan.difference.push_back({participant.name});
  plan.difference.front().excluded = foreign.to_prefixes();
  return plan;
}

}  // namespace zanmere
