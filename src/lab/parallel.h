#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

namespace zanmere {

/// Calls `task(index)` for each index below `count`, on one thread per core. If tasks throw,
/// rethrows one exception after all threads have ended.
template <typename Task>
void run_in_parallel(std::size_t count, const Task& task) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> workers(
      std::min<std::size_t>(count, std::thread::hardware_concurrency()));
  for (auto& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::size_t index = next_index++; index < count; index = next_index++) task(index);
    });
  }
  for (auto& worker : workers) worker.get();
}

}  // namespace zanmere
