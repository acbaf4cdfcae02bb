#pragma once

#include <sys/types.h>

#include <functional>
#include <span>

#include "base/bytes.h"
#include "base/time.h"
#include "platform/file_descriptor.h"

namespace zanmere {

/// A copy of this process that runs one function. It terminates with the thread that created it.
class ForkedProcess {
 public:
  /// Starts its work, calls `wait_for_stop` once, and returns a result for the parent.
  using Body = std::function<Bytes(const std::function<void()>& wait_for_stop)>;

  /// Returns once `body` has called `wait_for_stop`. Throws `std::runtime_error` if it fails first.
  explicit ForkedProcess(const Body& body);
  /// Replaces the child with another program, or throws.
  struct Program {
    std::function<void()> execute;
  };
  /// Returns at once. The process has no result.
  explicit ForkedProcess(const Program& program);
  ForkedProcess(const ForkedProcess&) = delete;
  ForkedProcess& operator=(const ForkedProcess&) = delete;
  /// Kills the process if it still runs.
  ~ForkedProcess();

  /// Lets `wait_for_stop` return, and returns the body's result.
  [[nodiscard]] Bytes collect_result();

  [[nodiscard]] pid_t get_pid() const noexcept { return pid_; }

 private:
  pid_t pid_ = 0;
  FileDescriptor socket_;
};

/// Returns the user and kernel time of all threads of `process`.
[[nodiscard]] Duration read_cpu_time(pid_t process);

/// Restricts `thread`, or the calling thread if that is 0, to `cpus`. Throws `std::system_error`.
void set_cpu_affinity(pid_t thread, std::span<const int> cpus);

}  // namespace zanmere
