#include "lab/load/forked_process.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace zanmere {
namespace {

[[noreturn]] void run_child(const ForkedProcess::Body& body, int socket) {
  try {
    // The parent decides when the body stops, also if a signal reaches the whole process group.
    std::signal(SIGINT, SIG_IGN);
    std::signal(SIGTERM, SIG_IGN);
    check_system_call(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl");
    const Bytes result = body([socket] {
      char byte = 0;
      check_system_call(write(socket, &byte, 1), "write");
      check_system_call(read(socket, &byte, 1), "read");
    });
    check_system_call(write(socket, result.data(), result.size()), "write");
    _exit(EXIT_SUCCESS);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    _exit(EXIT_FAILURE);
  }
}

void kill_child(pid_t child) {
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

}  // namespace

ForkedProcess::ForkedProcess(const Body& body) {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()),
                    "socketpair");
  socket_ = FileDescriptor(sockets[0]);
  {
    const FileDescriptor child_socket(sockets[1]);
    pid_ = check_system_call(fork(), "fork");
    if (pid_ == 0) run_child(body, child_socket.get());
  }
  if (char byte = 0; read(socket_.get(), &byte, 1) != 1) {
    kill_child(pid_);
    throw std::runtime_error("a child process failed to start");
  }
}

ForkedProcess::ForkedProcess(const Program& program) : pid_(check_system_call(fork(), "fork")) {
  const auto execute = [&](const auto& /*wait_for_stop*/) {
    program.execute();
    return Bytes();
  };
  if (pid_ == 0) run_child(execute, /*socket=*/-1);
}

ForkedProcess::~ForkedProcess() { kill_child(pid_); }

Bytes ForkedProcess::collect_result() {
  check_system_call(shutdown(socket_.get(), SHUT_WR), "shutdown");
  Bytes result;
  std::array<std::uint8_t, 4096> buffer;
  while (const ssize_t size = read(socket_.get(), buffer.data(), buffer.size())) {
    check_system_call(size, "read");
    result.insert(result.end(), buffer.begin(), buffer.begin() + size);
  }
  return result;
}

Duration read_cpu_time(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  errno = clock_getcpuclockid(process, &clock);
  check_system_call(errno == 0 ? clock_gettime(clock, &time) : -1, "cannot read the CPU time");
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void set_cpu_affinity(pid_t thread, std::span<const int> cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  check_system_call(sched_setaffinity(thread, sizeof set, &set), "sched_setaffinity");
}

}  // namespace zanmere
