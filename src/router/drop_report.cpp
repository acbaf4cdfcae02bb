#include "router/drop_report.h"

#include <nlohmann/json.hpp>

namespace zanmere {
namespace {

using Json = nlohmann::ordered_json;
using Summaries = std::vector<const DropSummary*>;

constexpr std::pair<const char*, DropGrouping> kGroupings[] = {
    {"sources", DropGrouping::kSource},
    {"source_blocks", DropGrouping::kSourceBlock},
    {"destinations", DropGrouping::kDestination},
    {"destination_blocks", DropGrouping::kDestinationBlock}};

Json list_reasons(const Summaries& summaries) {
  std::multimap<std::uint64_t, std::string_view, std::greater<>> labels_by_count;
  for (std::size_t index = 0; index < kDropLabels.size(); ++index) {
    std::uint64_t count = 0;
    for (const auto* summary : summaries)
      count += summary->get_count(static_cast<DropReason>(index));
    if (count > 0) labels_by_count.emplace(count, kDropLabels[index]);
  }
  Json rows = Json::array();
  for (const auto& [count, label] : labels_by_count)
    rows.push_back({{"reason", label}, {"count", count}});
  return rows;
}

Json describe_summaries(std::span<const ForwardingCounters> threads,
                        DropSummary DropRecorder::*field, std::size_t row_limit) {
  Summaries summaries;
  for (const ForwardingCounters& counters : threads) summaries.push_back(&(counters.*field));
  Json lists{{"reasons", list_reasons(summaries)}};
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

std::string format_top_json(std::span<const ForwardingCounters> threads, std::size_t row_limit) {
  return Json{
      {"dropped", describe_summaries(threads, &DropRecorder::drop_summary, row_limit)},
      {"would_drop", describe_summaries(threads, &DropRecorder::would_drop_summary, row_limit)}}
      .dump();
}

void reset_drop_summaries(std::span<const ForwardingCounters> threads) {
  for (const ForwardingCounters& counters : threads) {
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
