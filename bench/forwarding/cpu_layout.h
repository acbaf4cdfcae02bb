#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "lab/load/scenario.h"

namespace zanmere {

/// Returns the CPUs in the calling thread's affinity mask.
[[nodiscard]] std::vector<int> list_available_cpus();

/// Divides `cpus` between the device under test and the threads of `options`, and returns the
/// device's: `device_cpu_count`, but at most half of `cpus`. Load threads share CPUs with each
/// other only if too few are left, and with the device only if `cpus` has one element.
/// A device on virtual cards (`is_wire`) needs more load threads than one on sockets.
std::vector<int> assign_cpus(std::span<const int> cpus, std::size_t device_cpu_count,
                             LoadOptions& options, bool is_wire);

/// Restricts `processes` to `cpus`, and each of their worker threads to one of these, round-robin.
void pin_processes(std::span<const pid_t> processes, std::span<const int> cpus);

}  // namespace zanmere
