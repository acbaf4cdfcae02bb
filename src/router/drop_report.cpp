#include "router/drop_report.h"

#include <nlohmann/json.hpp>

#include "base/search.h"

namespace zanmere {
namespace {

using Json = nlohmann::ordered_json;
using DropCounts = std::map<std::string, std::uint64_t>;
using Summaries = std::vector<const DropSummary*>;

constexpr std::pair<const char*, DropGrouping> kGroupings[] = {
    {"sources", DropGrouping::kSource},
    {"source_blocks", DropGrouping::kSourceBlock},
    {"destinations", DropGrouping::kDestination},
    {"destination_blocks", DropGrouping::kDestinationBlock}};

Json list_reasons(const DropCounts& counts, const DropCounts& baseline) {
  std::multimap<std::uint64_t, std::string_view, std::greater<>> labels_by_count;
  for (const auto& [label, total_count] : counts) {
    const std::uint64_t base_count = get_or_default(baseline, label);
    if (total_count > base_count) labels_by_count.emplace(total_count - base_count, label);
  }
  Json rows = Json::array();
  for (const auto& [count, label] : labels_by_count)
    rows.push_back({{"reason", label}, {"count", count}});
  return rows;
}

Json describe_summaries(std::span<const ForwardingCounters> threads,
                        DropSummary DropRecorder::*field, Json reasons, std::size_t row_limit) {
  Summaries summaries;
  for (const ForwardingCounters& counters : threads) summaries.push_back(&(counters.*field));
  Json lists{{"reasons", std::move(reasons)}};
  for (const auto& [name, grouping] : kGroupings) {
    Json& rows = lists[name] = Json::array();
    for (const DropGroup& group :
         DropSummary::list_largest_groups(summaries, grouping, row_limit)) {
      rows.push_back({{"prefix", to_string(group.prefix)},
                      {"reason", kDropLabels[static_cast<std::size_t>(group.reason)]},
                      {"from", group.is_from_inside ? "inside" : "outside"},
                      {"count", group.count},
                      {"max_count", group.max_count}});
    }
  }
  return lists;
}

}  // namespace

std::string TopReport::format_json(const DataPlaneStatus& status, std::size_t row_limit) const {
  const auto& threads = status.counters;
  return Json{
      {"dropped", describe_summaries(threads, &DropRecorder::drop_summary,
                                     list_reasons(status.drop_counts, drop_baseline_), row_limit)},
      {"would_drop",
       describe_summaries(threads, &DropRecorder::would_drop_summary,
                          list_reasons(sum_would_drop_counts(threads), would_drop_baseline_),
                          row_limit)}}
      .dump();
}

void TopReport::reset_counts(const DataPlaneStatus& status) {
  drop_baseline_ = status.drop_counts;
  would_drop_baseline_ = sum_would_drop_counts(status.counters);
  for (const ForwardingCounters& counters : status.counters) {
    counters.drop_summary.request_reset();
    counters.would_drop_summary.request_reset();
  }
}

std::map<std::string, std::uint64_t> sum_would_drop_counts(
    std::span<const ForwardingCounters> threads) {
  std::map<std::string, std::uint64_t> counts;
  // A trial disables no other check.
  for (const DropReason reason :
       {DropReason::kMissingTag, DropReason::kSourceNotOwned, DropReason::kNoRoute}) {
    const auto index = static_cast<std::size_t>(reason);
    for (const ForwardingCounters& counters : threads) {
      counts[std::string(kDropLabels[index])] += counters.would_drop_counts[index].get_value();
    }
  }
  return counts;
}

}  // namespace zanmere
