#pragma once

#include <string>

namespace zanmere {

[[nodiscard]] inline bool is_af_xdp_device(const std::string& device) {
  return device.starts_with("net_af_xdp");
}

/// Returns the AF_XDP `device` with the argument that binds all receive queues of its interface.
/// Throws `InputError` if a router that polls at most `max_queue_count` queues would miss frames.
[[nodiscard]] std::string bind_all_queues(const std::string& device, unsigned max_queue_count);

}  // namespace zanmere
