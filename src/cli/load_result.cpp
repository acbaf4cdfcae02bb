#include "cli/load_result.h"

#include <nlohmann/json.hpp>

#include "alliance/codec.h"
#include "base/error.h"
#include "cli/output.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kResultFormatVersion = 1;

std::optional<LoadResult> try_read_result(const Path& path) {
  const std::string contents = read_file(path);
  try {
    return decode_value<LoadResult>(kResultFormatVersion, as_bytes(contents));
  } catch (const InputError&) {
    return std::nullopt;
  }
}

std::optional<Address> find_missing_host(const LoadResult& result) {
  for (const Address& host : result.run.member_hosts) {
    if (std::ranges::count(result.hosts, host) == 0) return host;
  }
  return std::nullopt;
}

double to_microseconds(Duration duration) { return duration.count() / 1e3; }

Json describe_counts(const DeliveryCounts& counts) {
  return {{"sent_count", counts.sent_count}, {"received_count", counts.received_count}};
}

/// The loss and the bottleneck are null for one host's share of the traffic.
Json describe_totals(const LoadResult& result, bool is_complete) {
  const LoadStatistics& statistics = result.statistics;
  const auto [counts, latency] = statistics.compute_total();
  const Bottleneck bottleneck = is_complete ? find_bottleneck(statistics) : Bottleneck::kNone;
  Json totals = describe_counts(counts);
  totals.update(
      {{"lost_count", is_complete ? Json(counts.get_lost_count()) : Json()},
       {"loss_ratio", is_complete ? Json(counts.get_loss_ratio()) : Json()},
       {"offered_pps", std::llround(1e9 * counts.sent_count / result.duration_ns)},
       {"flood_count", statistics.flood_count},
       {"spoofed_count", statistics.spoofed_count},
       {"duplicate_count", statistics.duplicate_count},
       {"reordered_count", statistics.reordered_count},
       {"corrupt_count", statistics.corrupt_count},
       {"misdelivered_count", statistics.misdelivered_count},
       {"p50_us", to_microseconds(latency.get_quantile(0.5))},
       {"p99_us", to_microseconds(latency.get_quantile(0.99))},
       {"max_us", to_microseconds(latency.get_quantile(1))},
       {"skipped_count", statistics.skipped_count},
       {"sink_drop_count", statistics.sink_drop_count},
       {"bottleneck", bottleneck != Bottleneck::kNone ? Json(to_string(bottleneck)) : Json()}});
  return totals;
}

Json describe_breakdown(const LoadStatistics& statistics, const LoadRun& run) {
  Json seconds = Json::array();
  for (const auto& [counts, latency] : statistics.seconds) {
    seconds.emplace_back(describe_counts(counts))["p99_us"] =
        to_microseconds(latency.get_quantile(0.99));
  }
  Json members = Json::array();
  for (std::size_t index = 0; index < statistics.destinations.size(); ++index) {
    members.emplace_back(Json{{"name", run.member_names.at(index)}})
        .update(describe_counts(statistics.destinations[index]));
  }
  return {{"seconds", seconds}, {"members", members}};
}

void print_totals(const Json& totals) {
  Table table;
  for (const auto& [name, value] : totals.items()) {
    if (!value.is_null()) table.push_back({name, value.dump()});
  }
  print_table(table);
}

void check_promises(const LoadStatistics& statistics, bool is_complete) {
  if (statistics.count_wrong_deliveries() > 0) {
    throw std::runtime_error(
        fmt::format("{} delivered packets were spoofed, corrupt, misdelivered or duplicates",
                    statistics.count_wrong_deliveries()));
  }
  const double loss_ratio = statistics.compute_total().counts.get_loss_ratio();
  if (is_complete && loss_ratio >= kMaxLossRatio) {
    throw std::runtime_error(
        fmt::format("loss_ratio={:.3g} must be less than {}", loss_ratio, kMaxLossRatio));
  }
}

}  // namespace

void require_replaceable_result(const Path& path) {
  require_replaceable(path, "a result of `lab load`",
                      [&] { return try_read_result(path).has_value(); });
}

void write_load_result(const Path& path, const LoadResult& result) {
  write_file(path, as_text(encode_value(kResultFormatVersion, result)));
}

LoadResult merge_load_results(std::span<const Path> files) {
  LoadResult total;
  for (const Path& file : files) {
    const std::optional<LoadResult> result = try_read_result(file);
    if (!result) throw InputError("{} is not a file from `lab load --output`", file.string());
    if (total.hosts.empty()) total.run = result->run;
    if (result->run != total.run) {
      throw InputError("{} (--seed {} {}) and {} (--seed {} {}) differ in their options or members",
                       files.front().string(), total.run.random_seed, total.run.parameters,
                       file.string(), result->run.random_seed, result->run.parameters);
    }
    for (const Address& host : result->hosts) {
      if (std::ranges::count(total.hosts, host) > 0)
        throw InputError("{} is a second result of host {}", file.string(), to_string(host));
      total.hosts.push_back(host);
    }
    total.duration_ns = std::max(total.duration_ns, result->duration_ns);
    total.statistics += result->statistics;
  }
  if (const std::optional<Address> host = find_missing_host(total))
    throw InputError("the result of host {} is missing", to_string(*host));
  return total;
}

void score_load_result(const LoadResult& result, bool use_json) {
  const bool is_complete = !find_missing_host(result);
  Json document = describe_totals(result, is_complete);
  document["seed"] = result.run.random_seed;
  if (use_json) {
    document.update(describe_breakdown(result.statistics, result.run));
    print_json(document);
  } else {
    print_totals(document);
  }
  check_promises(result.statistics, is_complete);
}

}  // namespace zanmere
