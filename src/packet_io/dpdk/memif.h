#pragma once

#include <cstdint>
#include <string>

// What DPDK 22.11's driver for shared-memory interfaces (memif) lacks to survive the exit of the
// process at the other end, and to keep up with a worker.

namespace zanmere {

[[nodiscard]] bool is_memif_client(const std::string& device);
[[nodiscard]] bool is_copying_memif(const std::string& device);

/// If `device` is a memif that has not started, lets its driver report a half-full receive queue.
/// If the driver copies, also lets it load the shared buffers of a burst together. They are in
/// another core's cache, and it would wait for each in turn (journal/dpdk-port.md).
void extend_memif_driver(const std::string& device, std::uint16_t port_id);

/// If `device` is a server, removes the socket file that a killed process has left at its path.
void remove_stale_socket(const std::string& device);

/// Maps every page of the rings, which would otherwise stall a worker with a fault each.
void populate_memif_regions();

/// Makes a client connect again, and returns whether the server's socket took the connection.
bool reconnect_memif_client(std::uint16_t port_id);

}  // namespace zanmere
