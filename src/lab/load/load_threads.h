#pragma once

#include <future>
#include <stop_token>
#include <vector>

#include "lab/load/scenario.h"
#include "lab/load/statistics.h"

namespace zanmere {

/// The work of one generator or sink thread, fully set up.
class LoadTask {
 public:
  virtual ~LoadTask() = default;
  [[nodiscard]] virtual LoadStatistics run_until_stopped(const std::stop_token& stop_token) = 0;
};

/// Runs tasks, each on a thread of its own. The destructor stops and joins them.
class LoadThreads {
 public:
  ~LoadThreads() { stop_source_.request_stop(); }

  void start_tasks(LoadTasks tasks, const ThreadPlacement& placement);
  [[nodiscard]] bool have_finished() const;
  /// Stops the tasks and returns the sum of their statistics, or rethrows the exception of one.
  [[nodiscard]] LoadStatistics collect_statistics();

 private:
  std::stop_source stop_source_;
  std::vector<std::future<LoadStatistics>> results_;
};

}  // namespace zanmere
