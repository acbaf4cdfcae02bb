#pragma once

#include <string>
#include <vector>

namespace zanmere {

[[nodiscard]] inline bool is_af_xdp_device(const std::string& device) {
  return device.starts_with("net_af_xdp");
}

/// Returns devices that together bind all receive queues of the interface of `device`. The first is
/// `device` itself, with at most `max_queue_count` queues. Each of the others has one queue, and
/// only AF_XDP needs them. Throws `InputError` if that would take too many of DPDK's devices.
[[nodiscard]] std::vector<std::string> bind_all_queues(const std::string& device,
                                                       unsigned max_queue_count);

}  // namespace zanmere
