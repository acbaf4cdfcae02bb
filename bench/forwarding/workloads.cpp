#include "forwarding/workloads.h"

#include <deque>
#include <numeric>
#include <random>

#include "platform/clock.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeLimit = 460s;
constexpr Duration kQuickTimeLimit = 24s;

/// Returns the time limit of the next of `search_count` searches. Most need one long trial, so one
/// may take up to twice its share, as long as that leaves a long trial for each of the others.
Duration allocate_time(Duration remaining_time, std::ptrdiff_t search_count) {
  const Duration share = remaining_time / search_count;
  const Duration reserve = (search_count - 1) * (kLongTrialDuration + 8s);
  return std::max(share, std::min(2 * share, remaining_time - reserve));
}

/// The devices that are compared in one role, in the order of `DeviceKind`.
class RoleMeasurement {
 public:
  RoleMeasurement(const Workload& workload, Role role, const Campaign& campaign)
      : is_wire_(workload.wire), result_{workload.name, role} {
    add_device(workload, DeviceKind::kRouter, campaign);
    add_device(workload, DeviceKind::kUntagged, campaign);
    if (is_wire_ && role == Role::kIngress && workload.parameters.worker_count == 1 &&
        !workload.parameters.is_native) {
      add_device(workload, DeviceKind::kIpsecGateway, campaign);
    }
  }

  [[nodiscard]] std::size_t get_device_count() const { return testbeds_.size(); }
  [[nodiscard]] const Measurement& get_result() const { return result_; }

  /// Each round saturates every device once, in random order.
  void measure_saturation(const Campaign& campaign) {
    std::vector<std::size_t> order(testbeds_.size());
    std::iota(order.begin(), order.end(), 0);
    std::mt19937_64 random(campaign.random_seed);
    for (int round = is_wire_ ? (campaign.is_quick ? 1 : kSaturationRoundCount) : 0; round > 0;
         --round) {
      std::ranges::shuffle(order, random);
      for (const std::size_t index : order) {
        std::vector<double>& rates = result_.devices[index].saturation_pps;
        const Testbed& testbed = resume_device(index);
        rates.push_back(
            testbed.measure_saturation(rates.empty() ? kInitialSaturationPps : rates.back(),
                                       campaign.is_quick ? 100ms : 400ms));
        testbeds_[index].set_paused(true);
      }
    }
  }

  void measure_rate(std::size_t index, Duration time_limit) {
    result_.devices[index].rate = resume_device(index).measure_rate(time_limit);
    testbeds_[index].set_paused(true);
  }

 private:
  static constexpr int kSaturationRoundCount = 9;
  static constexpr double kInitialSaturationPps = 5e6;

  void add_device(const Workload& workload, DeviceKind device, const Campaign& campaign) {
    const RoleTestbed& testbed =
        testbeds_.emplace_back(workload, result_.role, device, campaign.plan, campaign.random_seed);
    testbed.set_paused(true);
    result_.worker_count = testbed.get_worker_count();
    result_.devices.emplace_back();
  }

  const Testbed& resume_device(std::size_t index) {
    testbeds_[index].set_paused(false);
    testbeds_[index].get_testbed().wait_until_forwarding();
    return testbeds_[index].get_testbed();
  }

  bool is_wire_;
  Measurement result_;
  std::deque<RoleTestbed> testbeds_;
};

}  // namespace

std::vector<Workload> list_workloads() {
  const LoadOptions no_offload{.lane_count = 256, .use_gso = false, .use_gro = false};
  const RoleParameters wire{.peer_count = 50};
  const LoadOptions wire_load{.use_gso = false, .ungrouped_burst_size = 64};
  LoadOptions small_load = wire_load;
  small_load.sizes = SizeMix::kSmall;
  LoadOptions flood_load = wire_load;
  flood_load.flood_pps = 10'000'000;
  return {
      {.name = "wire", .parameters = wire, .load = wire_load, .wire = WireParameters()},
      {.name = "wire-small", .parameters = wire, .load = small_load, .wire = WireParameters()},
      {.name = "wire-workers",
       .parameters = {.peer_count = 50, .worker_count = 4},
       .load = wire_load,
       .wire = WireParameters()},
      {.name = "wire-flood",
       .parameters = {.peer_count = 50, .worker_count = 2},
       .load = flood_load,
       .wire = WireParameters()},
      {.name = "wire-native",
       .parameters = {.peer_count = 50, .is_native = true},
       .load = wire_load,
       .wire = WireParameters()},
      {.name = "imix"},
      {.name = "plain", .parameters = {.use_offload = false}, .load = no_offload},
      {.name = "plain",
       .parameters = {.worker_count = 8, .use_offload = false},
       .load = no_offload},
  };
}

std::vector<Measurement> measure_workload(const std::vector<Workload>& variants,
                                          const Campaign& campaign) {
  const BootTime deadline = read_clocks().boot + (campaign.is_quick ? kQuickTimeLimit : kTimeLimit);
  // A router needs seconds to become ready, so all start at once.
  std::deque<RoleMeasurement> roles;
  std::ptrdiff_t search_count = 0;
  for (const Workload& workload : variants) {
    for (const Role role : campaign.roles) {
      if (workload.parameters.is_native && role != Role::kIngress) continue;
      search_count += roles.emplace_back(workload, role, campaign).get_device_count();
    }
  }
  std::vector<Measurement> measurements;
  for (RoleMeasurement& role : roles) role.measure_saturation(campaign);
  for (; !roles.empty(); roles.pop_front()) {
    for (std::size_t index = 0; campaign.has_rates && index < roles.front().get_device_count();
         ++index) {
      roles.front().measure_rate(index,
                                 allocate_time(deadline - read_clocks().boot, search_count--));
    }
    measurements.push_back(roles.front().get_result());
  }
  return measurements;
}

}  // namespace zanmere
