#pragma once

#include <memory>

#include "net/port.h"
#include "packet_io/dpdk/config.h"

namespace zanmere {

/// `PortGroup::get_fault` throws this error once a device works only after a new start of DPDK.
struct DeviceResetError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Starts DPDK and the devices of `config`. A process can do so once. Throws `std::runtime_error`.
/// `sockets` must be present if and only if `config.use_sockets` is set.
[[nodiscard]] std::unique_ptr<PortGroup> open_dpdk_ports(
    const DpdkConfig& config, const Endpoint& outside, std::size_t worker_count,
    std::unique_ptr<PortGroup> sockets = nullptr);

}  // namespace zanmere
