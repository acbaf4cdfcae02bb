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
      : has_saturation_(workload.wire && !workload.fixed_rate_pps),
        fixed_rate_pps_(workload.fixed_rate_pps),
        result_{workload.name, role} {
    add_device(workload, DeviceKind::kRouter, campaign);
    add_device(workload, DeviceKind::kUntagged, campaign);
    if (workload.has_peer_device && result_.worker_count == 1) {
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
    for (int round = has_saturation_ ? (campaign.is_quick ? 1 : kSaturationRoundCount) : 0;
         round > 0; --round) {
      std::ranges::shuffle(order, random);
      for (const std::size_t index : order) {
        std::vector<double>& rates = result_.devices[index].saturation_pps;
        const Testbed& testbed = resume_device(index);
        const RateResult result = testbed.measure_saturation(
            rates.empty() ? result_.worker_count * kInitialSaturationPps : rates.back(),
            campaign.is_quick ? 100ms : 400ms);
        rates.push_back(result.trial.get_delivered_pps());
        result_.devices[index].limited_round_count += result.bottleneck != Bottleneck::kNone;
        testbeds_[index].set_paused(true);
      }
    }
  }

  void measure_rate(std::size_t index, Duration time_limit) {
    result_.devices[index].rate = resume_device(index).measure_rate(time_limit, fixed_rate_pps_);
    testbeds_[index].set_paused(true);
  }

 private:
  static constexpr int kSaturationRoundCount = 9;
  static constexpr double kInitialSaturationPps = 3e6;

  void add_device(const Workload& workload, DeviceKind device, const Campaign& campaign) {
    const RoleTestbed& testbed =
        testbeds_.emplace_back(workload, result_.role, device,
                               campaign.plans.at(workload.table_size), campaign.random_seed);
    testbed.set_paused(true);
    result_.worker_count = testbed.get_worker_count();
    result_.devices.emplace_back();
  }

  const Testbed& resume_device(std::size_t index) {
    testbeds_[index].set_paused(false);
    testbeds_[index].get_testbed().wait_until_forwarding();
    return testbeds_[index].get_testbed();
  }

  bool has_saturation_;
  std::optional<double> fixed_rate_pps_;
  Measurement result_;
  std::deque<RoleTestbed> testbeds_;
};

}  // namespace

std::vector<Workload> list_workloads() {
  std::vector<Workload> workloads;
  const auto add_wire_workload = [&](const char* name, std::size_t worker_count = 1) -> Workload& {
    return workloads.emplace_back(Workload{
        .name = name,
        .parameters = {.peer_count = 50, .worker_count = worker_count, .has_bundled_input = false},
        .load = {.use_gso = false, .ungrouped_burst_size = 64},
        .wire = WireParameters()});
  };
  add_wire_workload("wire").has_peer_device = true;
  add_wire_workload("wire-small").has_peer_device = true;
  workloads.back().load.sizes = SizeMix::kSmall;
  add_wire_workload("wire-bundled").parameters.has_bundled_input = true;
  workloads.back().roles = {Role::kBorder, Role::kEgress};
  add_wire_workload("wire-table").table_size = TableSize::kLargest;
  workloads.back().roles = {Role::kBorder};
  add_wire_workload("wire-avx2").vector_limit = "256";
  add_wire_workload("wire-workers", 4);
  add_wire_workload("wire-8-workers", 8).roles = {Role::kBorder};
  for (const auto& [name, sizes] :
       {std::pair("wire-internet", SizeMix::kImix), {"wire-internet-large", SizeMix::kLarge}}) {
    add_wire_workload(name, 8).table_size = TableSize::kInternet;
    workloads.back().load.sizes = sizes;
    workloads.back().roles = {Role::kBorder};
  }
  for (const auto& [name, is_off_path] :
       {std::pair("wire-flood", false), {"wire-off-path", true}}) {
    add_wire_workload(name, is_off_path ? 2 : 4).load.flood_pps = 10'000'000;
    workloads.back().load.is_flood_off_path = is_off_path;
    workloads.back().fixed_rate_pps = 2'000'000;
  }
  add_wire_workload("wire-native").parameters.is_native = true;
  workloads.back().roles = {Role::kIngress};
  Workload& flooded = add_wire_workload("wire-native-flood");
  flooded.parameters.is_native = true;
  flooded.roles = {Role::kEgress};
  flooded.load.flood_pps = 20'000'000;
  flooded.load.is_flood_off_path = true;
  flooded.load.has_bare_flood = false;
  flooded.fixed_rate_pps = 2'000'000;
  workloads.push_back({.name = "imix"});
  for (const std::size_t worker_count : {1, 8}) {
    workloads.push_back({.name = "plain",
                         .parameters = {.worker_count = worker_count, .use_offload = false},
                         .load = {.lane_count = 256, .use_gso = false, .use_gro = false}});
  }
  return workloads;
}

std::vector<Measurement> measure_workload(const std::vector<Workload>& variants,
                                          const Campaign& campaign) {
  const BootTime deadline = read_clocks().boot + (campaign.is_quick ? kQuickTimeLimit : kTimeLimit);
  // A router needs seconds to become ready, so all start at once.
  std::deque<RoleMeasurement> roles;
  std::ptrdiff_t search_count = 0;
  for (const Workload& workload : variants) {
    for (const Role role : campaign.roles) {
      if (std::ranges::count(workload.roles, role) == 0) continue;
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
