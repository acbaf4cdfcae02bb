#include "lab/processes.h"

#include <fcntl.h>
#include <malloc.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

extern "C" {  // The header of glibc 2.36 lacks this declaration.
#include <sys/pidfd.h>
}

#include "base/error.h"
#include "lab/member_namespace.h"
#include "lab/resources.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Covers a router's graceful shutdown.
constexpr Duration kTerminationTimeout = 10s;
constexpr Duration kKillTimeout = 30s;
/// Covers the exit of a process that the user has just killed.
constexpr Duration kRestartTimeout = 2s;

constexpr struct flock kWholeFileLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

Path get_lock_file(const Lab& lab, const LabNode& node) {
  return lab.get_node_directory(node) / "process.lock";
}

FileDescriptor open_file(const Path& path, int flags) {
  return FileDescriptor(
      check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0600), path.c_str()));
}

/// Returns a pidfd of the process of `node`.
std::optional<FileDescriptor> open_process(const Lab& lab, const LabNode& node) {
  const std::optional<pid_t> pid = find_process(lab, node);
  if (!pid) return std::nullopt;
  const int descriptor = pidfd_open(*pid, 0);
  if (descriptor < 0 && errno == ESRCH) return std::nullopt;
  FileDescriptor process(check_system_call(descriptor, "pidfd_open"));
  // The identifier may have been reused between the two calls.
  if (find_process(lab, node) != pid) return std::nullopt;
  return process;
}

/// Returns whether `process` has exited by `deadline`.
bool wait_for_exit(const FileDescriptor& process, BootTime deadline) {
  pollfd request{.fd = process.get(), .events = POLLIN};
  return poll(&request, 1, std::max<int>((deadline - read_clocks().boot) / 1ms, 0)) > 0;
}

/// Runs in a forked child, so it makes only async-signal-safe calls. `files` become its descriptors
/// from 0, and the last is locked. Returns only on failure, with `errno` set.
void execute_node(std::span<const FileDescriptor> files, const char* const* arguments) {
  const int file_count = std::ssize(files);
  for (int index = 0; index < file_count; ++index) {
    if (dup2(files[index].get(), index) < 0 || fcntl(index, F_SETFD, 0) != 0) return;
  }
  // Closing any descriptor of a file, as `execv` would, releases the process's lock on it.
  if (files.back().get() >= file_count) close(files.back().get());
  sigset_t no_signals;
  sigemptyset(&no_signals);
  if (fcntl(file_count - 1, F_SETLK, &kWholeFileLock) == 0 && setsid() >= 0 && chdir("/") == 0 &&
      sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0 &&
      close_range(file_count, ~0U, CLOSE_RANGE_CLOEXEC) == 0) {
    execv(arguments[0], const_cast<char* const*>(arguments));
  }
}

/// Forks, because `posix_spawn` could not take the node's lock. A child that fails writes its
/// `errno` to `error_writer`.
void fork_node(const Lab& lab, const LabNode& node, const FileDescriptor& error_writer) {
  if (has_namespace(lab, node)) create_namespace(lab, node);
  const Path program_file = canonical(Path("/proc/self/exe"));
  const Path config_file = lab.get_config_file(node);
  const std::array<const char*, 5> arguments{program_file.c_str(),
                                             node.kind == NodeKind::kReplica ? "replica" : "router",
                                             "run", config_file.c_str(), nullptr};
  constexpr int kLogFlags = O_WRONLY | O_CREAT | O_APPEND;
  const std::array files{open_file("/dev/null", O_RDONLY),
                         open_file(lab.get_log_file(node), kLogFlags),
                         open_file(lab.get_log_file(node), kLogFlags),
                         open_file(get_lock_file(lab, node), O_WRONLY | O_CREAT)};
  if (check_system_call(fork(), "fork") != 0) return;
  execute_node(files, arguments.data());
  const int error = errno;
  std::ignore = write(error_writer.get(), &error, sizeof error);
  _exit(EXIT_FAILURE);
}

/// Returns once every process holds its node's lock. It waits once for all children, because on a
/// busy machine each wait lasts until the scheduler has run the child.
void spawn_nodes(const Lab& lab, std::span<const LabNode> nodes) {
  // `fork` copies the page tables, also those of the memory that creating the ledgers has freed.
  malloc_trim(0);
  std::array<int, 2> error_pipe{};
  check_system_call(pipe2(error_pipe.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor error_reader(error_pipe[0]);
  for (const FileDescriptor error_writer(error_pipe[1]); const LabNode& node : nodes) {
    fork_node(lab, node, error_writer);
  }
  if (int error = 0; read(error_reader.get(), &error, sizeof error) > 0) {
    throw std::system_error(error, std::generic_category(), "cannot start a node");
  }
}

}  // namespace

std::optional<pid_t> find_process(const Lab& lab, const LabNode& node) {
  const Path lock_file = get_lock_file(lab, node);
  const int descriptor = open(lock_file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return std::nullopt;
  const FileDescriptor file(check_system_call(descriptor, lock_file.c_str()));
  struct flock lock = kWholeFileLock;
  check_system_call(fcntl(file.get(), F_GETLK, &lock), "fcntl");
  return lock.l_type == F_UNLCK ? std::nullopt : std::optional(lock.l_pid);
}

void start_nodes(const Lab& lab, std::span<const LabNode> nodes) {
  std::vector<LabNode> dead_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(dead_nodes),
                       [&](const LabNode& node) { return !find_process(lab, node); });
  check_resources(lab, dead_nodes);
  std::ranges::stable_sort(dead_nodes, {}, &LabNode::kind);
  spawn_nodes(lab, dead_nodes);
}

void restart_node(const Lab& lab, const LabNode& node) {
  const std::optional<FileDescriptor> process = open_process(lab, node);
  if (process && !wait_for_exit(*process, read_clocks().boot + kRestartTimeout)) {
    throw InputError("node {} is already running", node.name);
  }
  spawn_nodes(lab, {&node, 1});
}

void stop_nodes(const Lab& lab, std::span<const LabNode> nodes) {
  raise_open_file_limit();
  std::vector<FileDescriptor> processes;
  for (const LabNode& node : nodes) {
    if (auto process = open_process(lab, node)) processes.push_back(std::move(*process));
  }
  for (const auto& [signal_number, timeout] :
       {std::pair(SIGTERM, kTerminationTimeout), std::pair(SIGKILL, kKillTimeout)}) {
    for (const FileDescriptor& process : processes) {
      pidfd_send_signal(process.get(), signal_number, nullptr, 0);
      pidfd_send_signal(process.get(), SIGCONT, nullptr, 0);
    }
    const BootTime deadline = read_clocks().boot + timeout;
    std::erase_if(processes,
                  [&](const FileDescriptor& process) { return wait_for_exit(process, deadline); });
  }
  if (!processes.empty()) {
    throw std::runtime_error(fmt::format("{} processes did not exit on SIGKILL", processes.size()));
  }
  for (const LabNode& node : nodes) {
    if (has_namespace(lab, node)) delete_namespace(node);
  }
}

}  // namespace zanmere
