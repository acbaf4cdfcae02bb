#pragma once

#include <deque>
#include <string>

#include "forwarding/role_topology.h"
#include "forwarding/testbed.h"
#include "lab/load/forked_process.h"

namespace zanmere {

struct Workload {
  std::string name;
  RoleParameters parameters;
  std::size_t flow_count = kDefaultFlowCount;
  LoadOptions load;
};

enum class Device : std::uint8_t { kRouter, kUntagged };

/// A device in one role, as processes of its own on pinned CPUs, with a load for it.
class RoleTestbed {
 public:
  RoleTestbed(const Workload& workload, Role role, Device device, const AddressPlan& plan,
              std::uint64_t seed);

  [[nodiscard]] const Testbed& get_testbed() const noexcept { return testbed_; }
  /// Returns the workers per router for which there were CPUs.
  [[nodiscard]] std::size_t get_worker_count() const noexcept { return worker_count_; }

 private:
  Testbed testbed_;
  std::size_t worker_count_ = 0;
  std::deque<ForkedProcess> processes_;
};

}  // namespace zanmere
