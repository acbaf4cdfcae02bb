#pragma once

#include <span>
#include <string>

#include "packet_io/dpdk/config.h"

// DPDK's environment abstraction layer (EAL), of which a process has one.

namespace zanmere {

/// Returns `result`. If it is negative, throws `std::runtime_error` with `context` and the message
/// of the error number `-result`.
int check_dpdk_call(int result, std::string_view context);

/// If `object` is null, throws like `check_dpdk_call`, with `rte_errno`.
void check_dpdk_object(const void* object, std::string_view context);

[[nodiscard]] bool is_pci_device(const std::string& device);

/// Starts the EAL with access to the PCI devices among `devices`, and to no other. Without huge
/// pages it reserves `memory_size` bytes. Moves the calling thread, and so the threads that it
/// starts later, off the workers' CPUs. Ignores `config.links`.
void start_environment(const DpdkConfig& config, std::span<const std::string> devices,
                       std::size_t memory_size);

/// Gives the calling thread a cache in each buffer pool, and pins it to `cpus` unless that is
/// empty.
void register_packet_thread(std::span<const unsigned> cpus);

}  // namespace zanmere
