#pragma once

#include <cstdint>
#include <span>
#include <string>

// DPDK's example ipsec-secgw, which bench/build-ipsec-gateway.sh builds, as the peer to compare
// with.

namespace zanmere {

/// Replaces this process with the gateway, on `cpu`. It protects the packets from the first of
/// `devices` with ESP and AES-GMAC, and sends them to the second. It spreads the test flows over
/// `peer_count` tunnels by their UDP port, so it skips the router's prefix lookups.
void execute_ipsec_gateway(std::span<const std::string, 2> devices, std::size_t ring_size,
                           std::size_t peer_count, int cpu);

/// Returns the IP packet in `packet`, which the gateway has sent. Does not verify its MAC.
[[nodiscard]] std::span<std::uint8_t> get_esp_contents(std::span<std::uint8_t> packet) noexcept;

}  // namespace zanmere
