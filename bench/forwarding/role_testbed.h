#pragma once

#include <deque>
#include <string>

#include "forwarding/role_topology.h"
#include "forwarding/testbed.h"
#include "lab/load/forked_process.h"

namespace zanmere {

/// How the device is connected to virtual network cards through DPDK.
struct WireParameters {
  unsigned ring_size_exponent = 14;
  /// The card reads and writes the device's own buffers, as a real one does.
  bool use_zero_copy = true;
};

struct Workload {
  std::string name;
  RoleParameters parameters;
  std::size_t flow_count = kDefaultFlowCount;
  LoadOptions load;
  /// Absent for a device on UDP sockets.
  std::optional<WireParameters> wire;
  std::vector<Role> roles{Role::kIngress, Role::kBorder, Role::kEgress};
  /// Whether ipsec-secgw is measured too.
  bool has_peer_device = false;
  TableSize table_size = TableSize::kTypical;
  /// The device's value of `kVectorLimitVariable`, unless it is empty.
  std::string vector_limit;
  /// If set, this rate is tried in place of a search.
  std::optional<double> fixed_rate_pps;
};

enum class DeviceKind : std::uint8_t { kRouter, kUntagged, kIpsecGateway };

/// A device in one role, as processes of its own on pinned CPUs, with a load for it.
class RoleTestbed {
 public:
  RoleTestbed(const Workload& workload, Role role, DeviceKind device, const AddressPlan& plan,
              std::uint64_t random_seed);

  [[nodiscard]] const Testbed& get_testbed() const noexcept { return testbed_; }
  /// Returns the workers per router for which there were CPUs.
  [[nodiscard]] std::size_t get_worker_count() const noexcept { return worker_count_; }

  /// Devices that poll share their CPUs, so only one may run at a time.
  void set_paused(bool is_paused) const;
  /// Each router prints its counters.
  void stop_routers();

 private:
  void start_wire_device(const Workload& workload, Role role, DeviceKind device,
                         const std::shared_ptr<RoleTopology>& topology, std::span<const int> cpus);
  void start_routers(const Workload& workload, DeviceKind device, const RoleTopology& topology);

  Testbed testbed_;
  std::size_t worker_count_ = 0;
  std::deque<ForkedProcess> processes_;
};

}  // namespace zanmere
