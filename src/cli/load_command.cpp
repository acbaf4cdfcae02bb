#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/output.h"
#include "lab/load/lab_scenario.h"
#include "lab/load/run.h"
#include "platform/random.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr double kMaxRatePps = 1e9;
constexpr double kMinPollingRatePps = 100'000;
constexpr double kMaxDurationSeconds = 86'400;
constexpr std::size_t kMaxFlowCount = 1 << 22;
constexpr Duration kProgressInterval = 5s;

/// The rates of one thread with and without GSO and GRO.
constexpr double kOffloadThreadPps = 1'500'000;
constexpr double kPlainThreadPps = 100'000;
/// Divided by the member count, this also limits a generator thread. In a large lab each packet
/// wakes another router, which preempts the thread (journal/socket-tuning.md).
constexpr double kFanOutThreadPps = 20'000'000;
constexpr double kGeneratorsPerSinkThread = 8;

struct LoadCommandOptions {
  Path directory;
  LoadOptions load{.random_seed = generate_random<std::uint32_t>()};
  TrafficSelection selection;
  double duration_seconds = 10;
  std::optional<std::uint32_t> start_unix_time;
  std::optional<std::size_t> thread_count;
  std::string sizes = "imix";
  bool use_offload = true;
  bool use_json = false;
};

const std::map<std::string, SizeMix> kSizeMixes{
    {"imix", SizeMix::kImix}, {"small", SizeMix::kSmall}, {"uniform", SizeMix::kUniform}};

volatile std::sig_atomic_t is_interrupted = 0;

LoadOptions make_load_options(const LoadCommandOptions& options, std::size_t member_count) {
  LoadOptions load = options.load;
  load.duration = std::chrono::round<Duration>(options.duration_seconds * 1s);
  if (options.start_unix_time) load.start_time = WallTime(*options.start_unix_time * 1s);
  load.sizes = kSizeMixes.at(options.sizes);
  load.use_gso = load.use_gro = options.use_offload;
  load.is_sink_polling = load.rate_pps >= kMinPollingRatePps;
  const auto count_threads = [&](double rate_pps, double thread_rate_pps) {
    return options.thread_count.value_or(
        std::min<std::size_t>(1 + rate_pps / thread_rate_pps, load.lane_count));
  };
  const double flood_thread_pps = options.use_offload ? kOffloadThreadPps : kPlainThreadPps;
  const double thread_pps = load.sizes != SizeMix::kUniform ? flood_thread_pps : kPlainThreadPps;
  const double fan_out_pps = kFanOutThreadPps / member_count;
  load.generator.thread_count = count_threads(load.rate_pps, std::min(thread_pps, fan_out_pps));
  load.sink.thread_count =
      count_threads(load.rate_pps, std::min(thread_pps, kGeneratorsPerSinkThread * fan_out_pps));
  load.flood.thread_count = count_threads(load.flood_pps, flood_thread_pps);
  return load;
}

double to_microseconds(Duration duration) { return duration.count() / 1e3; }

Json describe_counts(const DeliveryCounts& counts) {
  return {{"sent_count", counts.sent_count}, {"received_count", counts.received_count}};
}

/// The loss and the bottleneck are null for one host's share of the traffic.
Json describe_totals(const LoadReport& report, bool is_complete) {
  const LoadStatistics& statistics = report.statistics;
  const auto [counts, latency] = statistics.compute_total();
  const Bottleneck bottleneck = is_complete ? find_bottleneck(statistics) : Bottleneck::kNone;
  Json totals = describe_counts(counts);
  totals.update(
      {{"lost_count", is_complete ? Json(counts.get_lost_count()) : Json()},
       {"loss_ratio", is_complete ? Json(counts.get_loss_ratio()) : Json()},
       {"offered_pps", std::llround(report.get_offered_pps())},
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

Json describe_breakdown(const LoadStatistics& statistics, const LabScenario& lab_scenario) {
  Json seconds = Json::array();
  for (const auto& [counts, latency] : statistics.seconds) {
    seconds.emplace_back(describe_counts(counts))["p99_us"] =
        to_microseconds(latency.get_quantile(0.99));
  }
  Json members = Json::array();
  for (std::size_t index = 0; index < statistics.destinations.size(); ++index) {
    members.emplace_back(Json{{"name", lab_scenario.member_names[index]}})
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

void run_load_command(const LoadCommandOptions& options) {
  const LabScenario lab_scenario =
      make_lab_scenario(read_lab(options.directory), options.selection, options.load.random_seed);
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { is_interrupted = 1; });
  Duration next_progress_time{};
  const auto observe = [&](Duration elapsed, const DeliveryCounts& counts) {
    if (elapsed >= next_progress_time) {
      next_progress_time += kProgressInterval;
      report_progress(fmt::format("{} s: {} packets sent, {} received", elapsed / 1s,
                                  counts.sent_count, counts.received_count));
    }
    return is_interrupted == 0;
  };
  const LoadScenario& scenario = lab_scenario.scenario;
  const LoadReport report =
      run_load(scenario, make_load_options(options, scenario.ports.size()), observe);

  Json document = describe_totals(report, lab_scenario.is_complete);
  document["seed"] = options.load.random_seed;
  if (options.use_json) {
    document.update(describe_breakdown(report.statistics, lab_scenario));
    print_json(document);
  } else {
    print_totals(document);
  }
  check_promises(report.statistics, lab_scenario.is_complete);
}

}  // namespace

void add_load_command(CLI::App& lab) {
  auto [command, options] = add_command<LoadCommandOptions>(
      lab, "load", "Send traffic between members and check every delivered packet",
      run_load_command);
  command.footer(
      "Binds the `deliver` endpoints of the destinations. SIGINT or SIGTERM ends the run early.\n"
      "Exits 1 if 0.01% of the packets are lost or a wrong one is delivered.\n"
      "In a lab on several hosts, run it on each with equal options, --seed and --start-at, and\n"
      "add up the counts.");
  command.add_option("DIR", options.directory, "Lab directory")->required();
  command.add_option("--rate", options.load.rate_pps, "Genuine packets per second")
      ->check(CLI::Range(0.0, kMaxRatePps))
      ->capture_default_str();
  command
      .add_option("--flood", options.load.flood_pps,
                  "Spoofed packets per second: bare, forged and replayed")
      ->check(CLI::Range(0.0, kMaxRatePps));
  command.add_option("--duration", options.duration_seconds, "Seconds to send")
      ->check(CLI::Range(0.001, kMaxDurationSeconds))
      ->capture_default_str();
  command.add_option("--sizes", options.sizes, "Packet sizes")
      ->check(CLI::IsMember(kSizeMixes))
      ->capture_default_str();
  command.add_option("--from", options.selection.sources, "Source members or alliances (all)");
  command.add_option("--to", options.selection.destinations,
                     "Destination members or alliances (all)");
  command.add_option("--exclude", options.selection.exclusions, "Members or alliances to omit");
  command.add_option("--flows", options.selection.flow_count, "Number of flows")
      ->check(CLI::Range(std::size_t{1}, kMaxFlowCount))
      ->capture_default_str();
  command
      .add_option("--threads", options.thread_count,
                  "Threads each of generator, flood and sink (by rate)")
      ->check(CLI::Range(std::size_t{1}, options.load.lane_count));
  command.add_flag("!--no-offload", options.use_offload, "Use neither UDP GSO nor GRO");
  command.add_option("--seed", options.load.random_seed,
                     "Random seed of flows and contents (random)");
  command.add_option("--start-at", options.start_unix_time, "Unix time of the start (at once)");
  command.add_flag("--json", options.use_json, "Print JSON, also with counts by second and member");
}

}  // namespace zanmere
