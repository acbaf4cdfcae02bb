#include "lab/load/run.h"

#include <boost/interprocess/anonymous_shared_memory.hpp>
#include <thread>

#include "alliance/codec.h"
#include "base/error.h"
#include "lab/load/flood.h"
#include "lab/load/forked_process.h"
#include "lab/load/generator.h"
#include "lab/load/sink.h"
#include "platform/clock.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr std::uint8_t kStatisticsFormatVersion = 1;
/// Lets the generator threads start before their first burst is due.
constexpr Duration kStartDelay = 5ms;

ForkedProcess start_sink(const LoadContext& context) {
  LoadTasks tasks = context.scenario.make_sink_tasks ? LoadTasks() : make_sink_tasks(context);
  return ForkedProcess([&](const auto& wait_for_stop) {
    if (context.scenario.make_sink_tasks) tasks = context.scenario.make_sink_tasks(context);
    LoadThreads threads;
    threads.start_tasks(std::move(tasks), context.options.sink);
    wait_for_stop();
    return encode_value(kStatisticsFormatVersion, threads.collect_statistics());
  });
}

LoadReport run_generators(const LoadContext& context, const LoadObserver& observe) {
  const auto& [scenario, options, codec, progress] = context;
  LoadTasks generator_tasks = make_generator_tasks(context);
  LoadTasks flood_tasks = make_flood_tasks(context);
  const Instant now = read_clocks();
  const BootTime start_time =
      now.boot + (options.start_time ? *options.start_time - now.wall : kStartDelay);
  if (start_time < now.boot) {
    throw InputError("the start time passed {} ms ago; choose a later --start-at",
                     (now.boot - start_time) / std::chrono::milliseconds(1));
  }
  progress.start_time = start_time;

  LoadThreads threads;
  threads.start_tasks(std::move(generator_tasks), options.generator);
  threads.start_tasks(std::move(flood_tasks), options.flood);
  Duration elapsed{};
  do {
    std::this_thread::sleep_for(kObservationInterval);
    elapsed = std::clamp(read_clocks().boot - start_time, Duration(1), options.duration);
  } while (observe(elapsed, {progress.sent_count, progress.received_count}) &&
           (elapsed < options.duration || !threads.have_finished()));
  return {threads.collect_statistics(), elapsed};
}

void wait_for_arrivals(const LoadContext& context) {
  const auto& [scenario, options, codec, progress] = context;
  // The counts of one host say nothing about the packets of the others.
  const bool has_all_counts = std::ranges::all_of(scenario.flows, [&](const TrafficFlow& flow) {
    return context.scenario.ports[flow.source_index].entry.has_value();
  });
  BootTime deadline = read_clocks().boot + options.max_delivery_delay;
  std::optional<std::uint64_t> received_count;
  do {
    if (received_count != progress.received_count.load()) {
      received_count = progress.received_count;
      deadline = std::max(deadline, read_clocks().boot + options.arrival_timeout);
    }
    std::this_thread::sleep_for(kObservationInterval);
  } while (read_clocks().boot < deadline &&
           (!has_all_counts || progress.received_count < progress.sent_count));
}

}  // namespace

double LoadReport::get_offered_pps() const {
  return statistics.compute_total().counts.sent_count / (duration / 1.0s);
}

LoadReport run_load(const LoadScenario& scenario, const LoadOptions& options,
                    const LoadObserver& observe) {
  const auto shared_memory = boost::interprocess::anonymous_shared_memory(sizeof(LoadProgress));
  const TestPacketCodec codec(scenario.flows, options.random_seed);
  const LoadContext context{scenario, options, codec,
                            *new (shared_memory.get_address()) LoadProgress()};
  ForkedProcess sink = start_sink(context);
  LoadReport report = run_generators(context, observe);
  wait_for_arrivals(context);
  std::this_thread::sleep_for(options.linger_duration);
  report.statistics +=
      decode_value<LoadStatistics>(kStatisticsFormatVersion, sink.collect_result());
  return report;
}

}  // namespace zanmere
