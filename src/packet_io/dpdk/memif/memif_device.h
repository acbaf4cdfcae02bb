#pragma once

#include "packet_io/dpdk/device.h"

// The router's own driver for shared-memory interfaces (memif). It takes the arguments of DPDK's
// driver `net_memif`, and works with that driver at the other end. Unlike that driver, it checks
// what the other process writes, and survives its exit (journal/design/memif-driver.md).

namespace zanmere {

[[nodiscard]] inline bool is_memif_device(const std::string& specification) {
  return specification.starts_with("net_memif");
}
/// Throws `InputError` if `specification` is a memif with invalid arguments, like the next two.
[[nodiscard]] bool is_copying_memif(const std::string& specification);

/// Returns the most buffers that the rings of a memif hold.
[[nodiscard]] std::size_t count_memif_buffers(const DeviceConfig& config);

/// The device connects, and connects again, in `poll_link`.
[[nodiscard]] std::unique_ptr<Device> open_memif_device(const DeviceConfig& config,
                                                        const BufferPool& pool);

}  // namespace zanmere
