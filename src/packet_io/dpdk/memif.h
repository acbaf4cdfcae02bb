#pragma once

#include <cstdint>
#include <string>

// What DPDK 22.11's driver for shared-memory interfaces (memif) lacks to survive the exit of the
// process at the other end.

namespace zanmere {

[[nodiscard]] bool is_memif_client(const std::string& device);
[[nodiscard]] bool is_copying_memif(const std::string& device);

/// If `device` is a server, removes the socket file that a killed process has left at its path.
void remove_stale_socket(const std::string& device);

/// Maps every page of the rings, which would otherwise stall a worker with a fault each.
void populate_memif_regions();

/// Makes a client connect again, and returns whether the server's socket took the connection.
bool reconnect_memif_client(std::uint16_t port_id);

}  // namespace zanmere
