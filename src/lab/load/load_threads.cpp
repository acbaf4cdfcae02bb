#include "lab/load/load_threads.h"

#include <algorithm>

#include "lab/load/forked_process.h"

namespace zanmere {

void LoadThreads::start_tasks(LoadTasks tasks, const ThreadPlacement& placement) {
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    auto run_task = [index, task = std::move(tasks[index]), cpus = placement.cpus,
                     stop_token = stop_source_.get_token()] {
      if (!cpus.empty()) set_cpu_affinity(0, std::span(&cpus[index % cpus.size()], 1));
      return task->run_until_stopped(stop_token);
    };
    results_.push_back(std::async(std::launch::async, std::move(run_task)));
  }
}

bool LoadThreads::have_finished() const {
  return std::ranges::all_of(results_, [](const auto& result) {
    return result.wait_for(Duration::zero()) == std::future_status::ready;
  });
}

LoadStatistics LoadThreads::collect_statistics() {
  stop_source_.request_stop();
  LoadStatistics sum;
  for (auto& result : std::exchange(results_, {})) sum += result.get();
  return sum;
}

}  // namespace zanmere
