// Runs seeded schedules of faults and changes against the production protocol logic.

#include <CLI/CLI.hpp>

#include "simulation/administration.h"
#include "simulation/faults.h"
#include "simulation/invariants.h"
#include "simulation/next_release.h"
#include "simulation/peerings.h"
#include "simulation/traffic.h"

namespace zanmere::simulation {
namespace {

constexpr Duration kFaultPhaseDuration = 50s;
constexpr Duration kConvergenceTimeout = 120s;
constexpr Duration kRestartTimeout = 4s;

/// Calls `action` at random intervals of up to `max_interval` for `duration`.
void repeat_action(Scheduler& scheduler, Duration max_interval, const std::function<void()>& action,
                   Duration duration = kFaultPhaseDuration) {
  for (Duration time = 1s; (time += scheduler.draw_duration(0s, max_interval)) < duration;) {
    scheduler.call_after(time, action);
  }
}

/// Throws the last `Violation` of `check` unless it passes within `timeout`.
void wait_until_passing(Scheduler& scheduler, Duration timeout,
                        const std::function<void()>& check) {
  const Duration deadline = scheduler.get_time() + timeout;
  while (true) {
    scheduler.run_for(1s);
    try {
      return check();
    } catch (const Violation&) {
      if (scheduler.get_time() >= deadline) throw;
    }
  }
}

void run_schedule(Scheduler& scheduler, unsigned min_border_count, bool is_flat, bool has_upgrade,
                  bool has_peerings) {
  Federation federation(scheduler, min_border_count, is_flat);
  Administration administration(federation);
  FaultInjector fault_injector(federation);
  Traffic traffic(federation);
  RollingUpgrade upgrade(federation);
  std::optional<Peerings> peerings;
  if (has_peerings) {
    peerings.emplace(federation, /*percent=*/50);
    repeat_action(scheduler, 2s, [&] {
      peerings->freeze_offers(scheduler.draw_element(federation.routers), 10s);
    });
  }

  federation.network.max_delay = scheduler.draw_element(std::array{1ms, 10ms, 60ms});
  federation.network.loss_percent = scheduler.draw_element(std::array{0U, 0U, 1U, 5U});
  for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
  repeat_action(scheduler, scheduler.draw_duration(1s, 8s),
                [&] { fault_injector.inject_random_fault(); });
  repeat_action(scheduler, scheduler.draw_duration(1s, 6s),
                [&] { administration.start_random_operation(); });
  repeat_action(scheduler, scheduler.draw_duration(2s, 20s),
                [&] { administration.start_life_cycle_operation(); });
  repeat_action(
      scheduler, 100ms, [&] { traffic.send_random_packet(); },
      kFaultPhaseDuration + kMaxFaultDuration);
  if (has_upgrade) repeat_action(scheduler, 500ms, [&] { upgrade.take_random_step(); });
  scheduler.run_for(kFaultPhaseDuration + kMaxFaultDuration);

  federation.network.loss_percent = 0;
  administration.switch_off_removed_witnesses();
  administration.forget_removed_children();
  for (Alliance& alliance : federation.alliances) administration.check_read(alliance);
  const auto wait_for_convergence = [&] {
    wait_until_passing(scheduler, kConvergenceTimeout, [&] {
      if (has_upgrade) upgrade.finish_upgrade();
      require_that(!administration.is_waiting(), "an operation has not ended");
      check_convergence(federation);
    });
    administration.check_finality();
  };
  wait_for_convergence();
  administration.finish_life_cycles();
  wait_for_convergence();
  // Retransmissions from the lossy phase can still delay a renewal.
  scheduler.run_for(kLeaseDuration);
  for (Duration time{}; time < 3 * kLeaseRenewalInterval; time += 1s) {
    scheduler.run_for(1s);
    check_registry_leases(federation);
  }

  if (peerings) peerings->check_convergence();

  RouterHost& router = scheduler.draw_element(federation.routers);
  router.stop_process();
  router.start_process();
  scheduler.run_for(kRestartTimeout);
  traffic.check_connectivity();
}

}  // namespace
}  // namespace zanmere::simulation

int main(int argument_count, char** arguments) {
  using namespace zanmere::simulation;
  std::uint64_t first_random_seed = 0;
  std::uint64_t schedule_count = 1;
  unsigned min_border_count = 1;
  bool is_tracing = false;
  bool has_upgrade = false;
  bool has_peerings = false;
  CLI::App command("Checks Zanmere's promises in a deterministic simulation.");
  command.add_option("--seed", first_random_seed, "Random seed of the first schedule");
  command.add_option("--count", schedule_count,
                     "Number of schedules, with consecutive random seeds");
  command.add_option("--borders", min_border_count, "Minimum number of borders of each alliance");
  command.add_flag("--trace", is_tracing, "Print every fault, request, revision and lease");
  command.add_flag("--upgrade", has_upgrade, "Also upgrade the nodes to an invented next release");
  command.add_flag("--peering", has_peerings, "Make half of the pairs of members direct peers");
  CLI11_PARSE(command, argument_count, arguments);

  EventCounts event_counts;
  std::uint64_t failure_count = 0;
  for (std::uint64_t random_seed = first_random_seed;
       random_seed < first_random_seed + schedule_count; ++random_seed) {
    // The random seed is printed first, in case the schedule crashes.
    fmt::print(stderr, "seed {}\n", random_seed);
    Scheduler scheduler(random_seed, is_tracing, event_counts);
    try {
      run_schedule(scheduler, min_border_count, /*is_flat=*/random_seed % 8 == 7 && !has_peerings,
                   has_upgrade, has_peerings);
    } catch (const std::exception& error) {
      ++failure_count;
      fmt::print("FAILED seed {} at {:.3f} s: {}\n", random_seed, scheduler.get_time() / 1.0s,
                 error.what());
    }
  }
  for (const auto& [name, count] : event_counts) fmt::print("{}: {}\n", name, count);
  fmt::print("schedules: {}\nfailures: {}\n", schedule_count, failure_count);
  return failure_count == 0 ? 0 : 1;
}
