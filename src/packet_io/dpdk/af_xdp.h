#pragma once

#include <cstdint>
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

/// Returns the descriptors of the process's AF_XDP sockets, which the driver does not expose.
[[nodiscard]] std::vector<int> list_af_xdp_sockets();

/// Returns how many frames have found the receive ring of `socket` full. The driver omits them.
[[nodiscard]] std::uint64_t read_ring_full_count(int socket);

}  // namespace zanmere
