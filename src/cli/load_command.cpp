#include <fmt/core.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/load_result.h"
#include "cli/output.h"
#include "lab/load/lab_scenario.h"
#include "lab/load/run.h"
#include "path/delivery/duplicate_filter.h"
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
/// wakes another router, which preempts the thread (journal/design/socket-tuning.md).
constexpr double kFanOutThreadPps = 20'000'000;
constexpr double kGeneratorsPerSinkThread = 8;

struct LoadCommandOptions {
  Path directory;
  std::optional<Path> output_file;
  LoadOptions load;
  std::optional<std::uint64_t> random_seed;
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
  // A packet can wait in the first router's socket. Routers then resend it until its stamp expires.
  load.max_delivery_delay = kTimestampTolerance + DuplicateFilter::kMaxAge;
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

void run_load_command(LoadCommandOptions options) {
  // Hosts that start together must draw the same flows.
  options.load.random_seed = options.random_seed.value_or(
      options.start_unix_time.value_or(generate_random<std::uint32_t>()));
  if (options.output_file) require_replaceable_result(*options.output_file);
  const Lab lab = read_lab(options.directory);
  const LabScenario lab_scenario =
      make_lab_scenario(lab, options.selection, options.load.random_seed);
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

  const LoadResult result{
      .run = {.random_seed = options.load.random_seed,
              .parameters =
                  fmt::format("--start-at {} --rate {} --duration {} --flows {} --flow-exponent {}",
                              options.start_unix_time.value_or(0), options.load.rate_pps,
                              options.duration_seconds, options.selection.flow_count,
                              options.selection.flow_exponent),
              .member_names = lab_scenario.member_names,
              .member_hosts = {lab_scenario.member_hosts.begin(), lab_scenario.member_hosts.end()}},
      .hosts = {lab.manifest.local_host},
      .duration_ns = report.duration.count(),
      .statistics = report.statistics};
  if (options.output_file) write_load_result(*options.output_file, result);
  score_load_result(result, options.use_json);
}

struct ScoreCommandOptions {
  std::vector<Path> files;
  bool use_json = false;
};

void add_score_command(CLI::App& lab) {
  auto [command, options] = add_command<ScoreCommandOptions>(
      lab, "score", "Add up and check the results of `lab load` on several hosts",
      [](const ScoreCommandOptions& values) {
        score_load_result(merge_load_results(values.files), values.use_json);
      });
  command.add_option("FILE", options.files, "The --output file of each host")->required();
  command.add_flag("--json", options.use_json, "Print JSON, also with counts by second and member");
}

}  // namespace

void add_load_commands(CLI::App& lab) {
  auto [command, options] = add_command<LoadCommandOptions>(
      lab, "load", "Send traffic between members and check every delivered packet",
      run_load_command);
  command.footer(
      "Binds the `deliver` endpoints of the destinations. SIGINT or SIGTERM ends the run early.\n"
      "Exits 1 if 0.01% of the packets are lost or a wrong one is delivered.\n"
      "In a lab on several hosts, run it on each with equal options and --start-at, and pass\n"
      "the --output files to `lab score`.");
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
      .add_option("--flow-exponent", options.selection.flow_exponent,
                  "Zipf exponent of the flows' rates; 0 makes them equal")
      ->check(CLI::Range(0.0, 2.0))
      ->capture_default_str();
  command
      .add_option("--threads", options.thread_count,
                  "Threads each of generator, flood and sink (by rate)")
      ->check(CLI::Range(std::size_t{1}, options.load.lane_count));
  command.add_flag("!--no-offload", options.use_offload, "Use neither UDP GSO nor GRO");
  command.add_option("--seed", options.random_seed,
                     "Random seed of flows and contents (the value of --start-at, or random)");
  command.add_option("--output", options.output_file, "Write this host's result, for `lab score`")
      ->type_name("FILE");
  command.add_option("--start-at", options.start_unix_time, "Unix time of the start (at once)");
  command.add_flag("--json", options.use_json, "Print JSON, also with counts by second and member");
  add_score_command(lab);
}

}  // namespace zanmere
