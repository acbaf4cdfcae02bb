#include "lab/resources.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/error.h"
#include "router/dpdk_config.h"

namespace zanmere {
namespace {

constexpr double kBytesPerMebibyte = 1 << 20;

// Upper bounds on what `make bench-scale` measures (see docs/scale.md).
constexpr double kCoresPerNode = 0.001;
constexpr double kMemoryBytesPerNode = 3 << 20;
constexpr double kMemoryBytesPerPeer = 5 << 10;
constexpr double kMemoryBytesPerPrefix = 16;
constexpr double kDiskBytesPerNode = 64 << 10;
constexpr double kDiskBytesPerPeer = 256;
constexpr double kDiskBytesPerPrefix = 3;
constexpr double kCoresPerDpdkWorker = 0.05;
constexpr double kMemoryMibPerDpdkWorker = 350;
constexpr double kControlThreadsPerNode = 3;

/// Returns the number that follows `label` in a file of the kernel.
double read_kernel_value(const Path& path, std::string_view label = {}) {
  const std::string text = read_file(path);
  return std::stod(text.substr(text.find(label) + label.size()));
}

Resources measure_available_resources(Path directory) {
  while (!exists(directory)) directory = directory.parent_path();
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  rlimit user_task_limit{};
  getrlimit(RLIMIT_NPROC, &user_task_limit);
  struct sysinfo system {};
  sysinfo(&system);
  const double task_limit = std::min(read_kernel_value("/proc/sys/kernel/pid_max"),
                                     read_kernel_value("/proc/sys/kernel/threads-max"));
  return {.core_count = static_cast<double>(CPU_COUNT(&cores)),
          .memory_mib = read_kernel_value("/proc/meminfo", "MemAvailable:") / 1024,
          .disk_mib = space(directory).available / kBytesPerMebibyte,
          .task_count = std::min<double>(task_limit - system.procs, user_task_limit.rlim_cur)};
}

}  // namespace

Resources estimate_resources(const Manifest& manifest, std::span<const LabNode> nodes) {
  double prefix_count = 0;
  std::map<std::string_view, double> alliance_sizes;
  for (const LabNode& node : manifest.nodes) {
    prefix_count += node.prefixes.size();
    ++alliance_sizes[node.alliance];
  }
  Resources total;
  for (const LabNode& node : nodes) {
    const double peer_count = alliance_sizes[node.alliance];
    total.core_count += kCoresPerNode;
    total.memory_mib += (kMemoryBytesPerNode + peer_count * kMemoryBytesPerPeer +
                         prefix_count * kMemoryBytesPerPrefix) /
                        kBytesPerMebibyte;
    total.disk_mib +=
        (kDiskBytesPerNode + peer_count * kDiskBytesPerPeer + prefix_count * kDiskBytesPerPrefix) /
        kBytesPerMebibyte;
    total.task_count += kControlThreadsPerNode + manifest.settings.worker_count;
    if (manifest.settings.use_dpdk && node.kind != NodeKind::kReplica) {
      total.core_count += kCoresPerDpdkWorker * manifest.settings.worker_count;
      total.memory_mib += kMemoryMibPerDpdkWorker * manifest.settings.worker_count;
    }
  }
  return total;
}

void require_resources(const Resources& required, const Resources& available) {
  constexpr std::pair<double Resources::*, std::string_view> kUnits[] = {
      {&Resources::core_count, "cores"},
      {&Resources::memory_mib, "MiB of memory"},
      {&Resources::disk_mib, "MiB of disk space"},
      {&Resources::task_count, "process and thread identifiers"}};
  std::vector<std::string> shortfalls;
  for (const auto& [field, unit] : kUnits) {
    if (required.*field <= available.*field) continue;
    shortfalls.push_back(fmt::format("{} {} ({} available)", std::ceil(required.*field), unit,
                                     std::floor(available.*field)));
  }
  if (!shortfalls.empty()) {
    throw InputError("this machine is too small: the lab needs {}", fmt::join(shortfalls, " and "));
  }
}

void check_resources(const Lab& lab, std::span<const LabNode> nodes) {
  if (lab.manifest.settings.use_dpdk) std::ignore = locate_dpdk_program();
  require_resources(estimate_resources(lab.manifest, nodes),
                    measure_available_resources(lab.directory));
}

}  // namespace zanmere
