#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

namespace zanmere {

/// Calls `task(index)` for each index below `count`, on up to `thread_count` threads. If tasks
/// throw, rethrows one exception after all threads have ended.
template <typename Task>
void run_in_parallel(std::size_t count, const Task& task,
                     std::size_t thread_count = std::thread::hardware_concurrency()) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> workers(std::min(count, thread_count));
  for (auto& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::size_t index = next_index++; index < count; index = next_index++) task(index);
    });
  }
  for (auto& worker : workers) worker.get();
}

}  // namespace zanmere
