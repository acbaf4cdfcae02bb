#include "forwarding/workloads.h"

#include <deque>

#include "platform/clock.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeLimit = 460s;
constexpr Duration kQuickTimeLimit = 24s;

/// Returns the time limit of the next of `search_count` searches. Most need one long trial, so one
/// may take up to twice its share, as long as that leaves a long trial for each of the others.
Duration allot_time(Duration remaining_time, std::ptrdiff_t search_count) {
  const Duration share = remaining_time / search_count;
  const Duration reserve = (search_count - 1) * (kLongTrialDuration + 8s);
  return std::max(share, std::min(2 * share, remaining_time - reserve));
}

}  // namespace

std::vector<Workload> list_workloads() {
  const LoadOptions no_offload{.lane_count = 256, .use_gso = false, .use_gro = false};
  return {
      {.name = "imix"},
      {.name = "small", .load = {.sizes = SizeMix::kSmall}},
      {.name = "fanout",
       .parameters = {.peer_count = 50, .worker_count = 4},
       .load = {.sizes = SizeMix::kUniform}},
      {.name = "plain", .parameters = {.use_offload = false}, .load = no_offload},
      {.name = "plain",
       .parameters = {.worker_count = 8, .use_offload = false},
       .load = no_offload},
      {.name = "flood", .parameters = {.worker_count = 2}, .load = {.flood_pps = 5'000'000}},
  };
}

std::vector<Measurement> measure_workload(const std::vector<Workload>& variants,
                                          const Campaign& campaign) {
  const BootTime deadline = read_clocks().boot + (campaign.is_quick ? kQuickTimeLimit : kTimeLimit);
  // A router needs seconds to become ready and costs nothing while idle, so all start at once.
  std::vector<Measurement> measurements;
  std::deque<RoleTestbed> testbeds;
  for (const Workload& workload : variants) {
    for (const Role role : campaign.roles) {
      for (const Device device : {Device::kRouter, Device::kUntagged}) {
        testbeds.emplace_back(workload, role, device, campaign.plan, campaign.seed);
      }
      measurements.push_back({workload.name, role, testbeds.back().get_worker_count()});
    }
  }
  for (const RoleTestbed& testbed : testbeds) testbed.get_testbed().wait_until_forwarding();

  for (Measurement& measurement : measurements) {
    for (RateResult* result : {&measurement.tagged, &measurement.untagged}) {
      const Duration time_limit = allot_time(deadline - read_clocks().boot, std::ssize(testbeds));
      *result = testbeds.front().get_testbed().measure_rate(time_limit);
      testbeds.pop_front();
    }
  }
  return measurements;
}

}  // namespace zanmere
