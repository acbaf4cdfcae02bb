#include "forwarding/cpu_layout.h"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>

#include "io/files.h"
#include "lab/load/forked_process.h"

namespace zanmere {

std::vector<int> list_available_cpus() {
  cpu_set_t set{};
  check_system_call(sched_getaffinity(0, sizeof set, &set), "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

std::vector<int> assign_cpus(std::span<const int> cpus, std::size_t device_cpu_count,
                             LoadOptions& options) {
  const auto device_cpus = cpus.last(std::clamp<std::size_t>(cpus.size() / 2, 1, device_cpu_count));
  if (cpus.size() > 1) cpus = cpus.first(cpus.size() - device_cpus.size());

  std::vector placements{&options.sink, &options.generator};
  if (options.flood_pps > 0) placements.insert(placements.begin(), &options.flood);
  std::size_t used_count = 0;
  for (std::size_t index = 0; index < placements.size(); ++index) {
    const std::size_t share =
        (cpus.size() - std::min(used_count, cpus.size())) / (placements.size() - index);
    // A generator that tags, or a sink that verifies, does about as much work as the device.
    ThreadPlacement placement{std::clamp<std::size_t>(share, 1, 2 * device_cpus.size() + 1)};
    while (placement.cpus.size() < placement.thread_count) {
      placement.cpus.push_back(cpus[used_count++ % cpus.size()]);
    }
    *placements[index] = placement;
  }
  return {device_cpus.begin(), device_cpus.end()};
}

void pin_processes(std::span<const pid_t> processes, std::span<const int> cpus) {
  std::size_t worker_count = 0;
  for (const pid_t process : processes) {
    const Path& task_directory = fmt::format("/proc/{}/task", process);
    for (const Path& task : std::filesystem::directory_iterator(task_directory)) {
      const bool is_worker = read_file(task / "comm").starts_with("worker");
      set_cpu_affinity(std::stoi(task.filename()),
                       is_worker ? cpus.subspan(worker_count++ % cpus.size(), 1) : cpus);
    }
  }
}

}  // namespace zanmere
