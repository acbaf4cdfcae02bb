#include "forwarding/cpu_layout.h"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>

#include "lab/load/forked_process.h"
#include "platform/files.h"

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
                             LoadOptions& options, bool is_wire) {
  const auto device_cpus = cpus.last(std::clamp<std::size_t>(cpus.size() / 2, 1, device_cpu_count));
  if (cpus.size() > 1) cpus = cpus.first(cpus.size() - device_cpus.size());

  std::size_t used_count = 0;
  const auto assign_threads = [&](std::size_t cpu_count, std::size_t max_per_device_cpu) {
    ThreadPlacement placement{std::clamp<std::size_t>(
        cpu_count, 1, (is_wire ? 3 : 1) * max_per_device_cpu * device_cpus.size())};
    while (placement.cpus.size() < placement.thread_count) {
      placement.cpus.push_back(cpus[used_count++ % cpus.size()]);
    }
    return placement;
  };
  // Over loopback the sender pays for most of the kernel's work, so the generator gets the most.
  const bool has_flood = options.flood_pps > 0;
  options.sink = assign_threads(cpus.size() / (is_wire && !has_flood ? 2 : 3), 3);
  if (has_flood) options.flood = assign_threads(cpus.size() / 3, 1);
  options.generator = assign_threads(cpus.size() - std::min(used_count, cpus.size()), 4);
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
