#include "gateway/watcher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <linux/xfrm.h>
#include <poll.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>

#include <mutex>
#include <thread>

#include "gateway/host.h"
#include "gateway/status_socket.h"
#include "gateway/withdrawal.h"
#include "platform/clock.h"
#include "platform/log.h"

namespace zanmere::gateway {
namespace {

using namespace std::chrono_literals;

/// The kernel announces most changes at once, but a lost carrier late and some sysctls never.
constexpr auto kCheckInterval = 250ms;
/// Limits the CPU time that a stream of changes costs, such as that of a BGP session.
constexpr auto kMinCheckInterval = 20ms;
constexpr auto kReplyTimeout = 30s;
constexpr const char* kUnitFile = "/lib/systemd/system/zanmere-gateway.service";

/// Returns the file whose lock a watcher holds for life, or nothing if a watcher runs.
std::optional<FileDescriptor> acquire_watcher_lock() {
  const Path path = get_runtime_directory() / "watcher.lock";
  FileDescriptor file(check_system_call(
      open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), path.c_str()));
  if (flock(file.get(), LOCK_EX | LOCK_NB) < 0) return std::nullopt;
  return file;
}

class Watcher {
 public:
  explicit Watcher(SettingsStore& store) : store_(store), host_(store) {
    if (store.load_settings().routing_state != RoutingState::kWithdrawn)
      heartbeat_deadline_ = read_clocks().boot + kHeartbeatTimeout;
  }

  /// Repairs the configuration. Returns false if the set-up has been undone.
  bool check_host() {
    for (const NetlinkSocket& socket : event_sockets_) socket.discard_notifications();
    const std::lock_guard lock(store_);
    if (store_.is_removed()) return false;
    Changes changes;
    try {
      host_.block_forwarding(changes);
      update_settings(changes);
      status_ = host_.apply_settings(changes);
    } catch (const std::exception& error) {
      status_.fault = error.what();
    }
    if (!changes.empty()) log_info(fmt::format("configured {}", fmt::join(changes, ", ")));
    status_log_.report_state(status_.fault.empty() ? "in force" : status_.fault,
                             status_.fault.empty());
    return true;
  }

  /// Answers requests until the next check is due.
  void serve_requests() {
    std::this_thread::sleep_for(kMinCheckInterval);
    std::vector<pollfd> descriptors{{server_.get_descriptor(), POLLIN}};
    for (const auto& socket : event_sockets_)
      descriptors.push_back({socket.get_descriptor(), POLLIN});
    const BootTime check_time = read_clocks().boot + kCheckInterval;
    while (true) {
      const BootTime deadline =
          std::min(check_time, heartbeat_deadline_.value_or(check_time) + 1ms);
      const auto timeout_ms = std::max((deadline - read_clocks().boot) / 1ms, 0L);
      const int ready_count = poll(descriptors.data(), descriptors.size(), timeout_ms);
      if (receive_messages()) return;
      const bool has_only_requests = ready_count == 1 && descriptors[0].revents != 0;
      if (!has_only_requests || timeout_ms == 0) return;
    }
  }

 private:
  /// Returns whether the router's report or its need for a withdrawal has changed.
  bool receive_messages() {
    const BootTime now = read_clocks().boot;
    const auto [report, is_withdrawn] = server_.answer_requests(status_);
    const bool had_deadline = heartbeat_deadline_.has_value();
    if (is_withdrawn == false) heartbeat_deadline_ = now + kHeartbeatTimeout;
    if (is_withdrawn == true || heartbeat_deadline_ <= now) heartbeat_deadline_.reset();
    const bool has_new_report = report && report != report_;
    if (has_new_report) report_ = report;
    return has_new_report || heartbeat_deadline_.has_value() != had_deadline;
  }

  void update_settings(Changes& changes) {
    const Settings previous = store_.load_settings();
    server_.set_user(previous.user_id);
    Settings settings = previous;
    settings.router = report_.value_or(previous.router);
    // After a boot, the host attracts no traffic until its router has started.
    const bool may_have_siblings =
        settings.router.has_siblings || settings.router.udp_endpoints.empty();
    withdrawal_.update_state(
        settings, !heartbeat_deadline_ && may_have_siblings && !settings.inside_links.empty(),
        read_clocks().boot);
    if (settings != previous) store_.save_settings(settings);
    if (settings.routing_state == RoutingState::kWithdrawn &&
        previous.routing_state != RoutingState::kWithdrawn)
      changes.insert("the withdrawal from routing");
  }

  SettingsStore& store_;
  Host host_;
  Withdrawal withdrawal_;
  /// Absent while the router is silent or asks for a withdrawal.
  std::optional<BootTime> heartbeat_deadline_;
  StatusServer server_;
  std::array<NetlinkSocket, 3> event_sockets_{
      NetlinkSocket(NETLINK_ROUTE, {RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR,
                                    RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE, RTNLGRP_IPV4_RULE,
                                    RTNLGRP_IPV6_RULE, RTNLGRP_IPV4_NETCONF, RTNLGRP_IPV6_NETCONF}),
      NetlinkSocket(NETLINK_NETFILTER, {NFNLGRP_NFTABLES}),
      NetlinkSocket(NETLINK_XFRM, {XFRMNLGRP_POLICY})};
  std::optional<RouterReport> report_;
  HostStatus status_;
  TransitionLog status_log_;
};

/// Starts `arguments` in a new session. The process gets no descriptor of the caller, and appends
/// its output to `log_file`.
pid_t spawn_process(std::vector<const char*> arguments, const Path& log_file) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  arguments.push_back(nullptr);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments[0], &actions, &attributes,
                                 const_cast<char**>(arguments.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), arguments[0]);
  return pid;
}

/// Returns whether systemd can run the watcher of this network namespace. It then has to, because
/// it kills the processes that an ExecStartPre command leaves behind.
bool has_systemd_unit() {
  std::error_code error;
  return sd_booted() > 0 && std::filesystem::exists(kUnitFile) &&
         std::filesystem::equivalent("/proc/self/ns/net", "/proc/1/ns/net", error);
}

}  // namespace

void run_watcher() {
  SettingsStore store;
  const std::optional<FileDescriptor> lock = acquire_watcher_lock();
  if (!lock) throw std::runtime_error("a watcher already runs in this network namespace");
  Watcher watcher(store);
  if (!watcher.check_host()) return;
  sd_notify(/*unset_environment=*/0, "READY=1");
  do {
    watcher.serve_requests();
  } while (watcher.check_host());
}

void start_watcher() {
  const Path log_file = get_runtime_directory() / "watcher.log";
  if (has_systemd_unit()) {
    // A restart also replaces the watcher of an earlier version.
    const Path unit = Path(kUnitFile).filename();
    waitpid(spawn_process({"systemctl", "restart", unit.c_str()}, log_file), nullptr, 0);
  } else if (!StatusClient().send_request(std::nullopt)) {
    spawn_process({std::filesystem::read_symlink("/proc/self/exe").c_str(), "--watch"}, log_file);
  }
  const BootTime deadline = read_clocks().boot + kReplyTimeout;
  while (!query_watcher()) {
    if (read_clocks().boot > deadline) {
      throw std::runtime_error("the watcher does not answer; see " + log_file.string());
    }
    std::this_thread::sleep_for(kMinCheckInterval);
  }
}

std::optional<HostStatus> query_watcher() {
  StatusClient client;
  const BootTime deadline = read_clocks().boot + kReplyTimeout;
  while (client.send_request(std::nullopt) && read_clocks().boot < deadline) {
    std::this_thread::sleep_for(kMinCheckInterval);
    if (std::optional<HostStatus> status = client.receive_status()) return status;
  }
  return std::nullopt;
}

}  // namespace zanmere::gateway
