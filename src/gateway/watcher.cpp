#include "gateway/watcher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>

#include <mutex>
#include <thread>

#include "gateway/host.h"
#include "gateway/status_server.h"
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

class Watcher {
 public:
  explicit Watcher(SettingsStore& store)
      : store_(store),
        host_(store, [this] { server_.publish_fault("the watcher is restoring the set-up"); }),
        server_(store.load_settings().routing_state == RoutingState::kWithdrawn
                    ? RoutingRequest::kWithdrawFailed
                    : RoutingRequest::kAnnounce) {}

  /// Repairs the configuration. Returns false if the set-up has been undone.
  bool check_host() {
    for (const NetlinkSocket& socket : event_sockets_) socket.discard_notifications();
    const std::lock_guard lock(store_);
    if (store_.is_removed()) return false;
    // No step depends on the success of an earlier one.
    std::string first_error;
    const auto run_step = [&](const auto& step) {
      try {
        step();
      } catch (const std::exception& error) {
        if (first_error.empty()) first_error = error.what();
      }
    };
    const StatusServer::RouterState router = server_.take_router_state();
    run_step([&] { store_report(router.report); });
    run_step([&] { update_withdrawal(router); });
    run_step([&] {
      status_ = host_.apply_settings(
          withdrawal_.are_sessions_overdue(read_clocks().boot),
          router.report ? router.report->destinations : std::span<const Address>());
    });
    if (!first_error.empty()) status_.fault = first_error;
    server_.publish_status(status_, host_.get_programs(), may_block_sessions_);
    if (const Changes changes = host_.take_changes(); !changes.empty())
      log_info(fmt::format("configured {}", fmt::join(changes, ", ")));
    status_log_.report_state(status_.fault.empty() ? "in force" : status_.fault,
                             status_.fault.empty());
    return true;
  }

  void wait_for_change() {
    std::this_thread::sleep_for(kMinCheckInterval);
    std::vector<pollfd> descriptors{{server_.get_descriptor(), POLLIN}};
    for (const auto& socket : event_sockets_)
      descriptors.push_back({socket.get_descriptor(), POLLIN});
    poll(descriptors.data(), descriptors.size(), kCheckInterval / 1ms);
  }

 private:
  void store_report(std::optional<RouterReport> report) {
    if (report) report->destinations.clear();
    Settings settings = store_.load_settings();
    const bool has_changed = report && std::exchange(settings.router, *report) != *report;
    if (has_changed || store_.has_retained_settings()) store_.save_or_retain_settings(settings);
    check_system_call(chown(get_status_socket_path().c_str(), settings.user_id, -1),
                      "cannot give the status socket to the router's user");
  }

  void update_withdrawal(const StatusServer::RouterState& router) {
    const Settings previous = store_.load_settings();
    // Only a running router needs the sessions that restore a lost route to its registry.
    if (previous.routing_state == RoutingState::kWithdrawn && !router.has_heartbeat) return;
    Settings settings = previous;
    withdrawal_.update_state(settings, router.request != RoutingRequest::kAnnounce,
                             read_clocks().boot);
    if (settings != previous) store_.save_or_retain_settings(settings);
    if (settings.routing_state == RoutingState::kWithdrawn &&
        previous.routing_state != RoutingState::kWithdrawn)
      log_info("withdrew from routing");
    may_block_sessions_ = withdrawal_.is_prepared();
  }

  SettingsStore& store_;
  Host host_;
  Withdrawal withdrawal_;
  StatusServer server_;
  std::array<NetlinkSocket, 2> event_sockets_{
      NetlinkSocket(NETLINK_ROUTE, nullptr,
                    {RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR, RTNLGRP_IPV4_ROUTE,
                     RTNLGRP_IPV6_ROUTE, RTNLGRP_TC, RTNLGRP_IPV4_NETCONF, RTNLGRP_IPV6_NETCONF}),
      NetlinkSocket(NETLINK_NETFILTER, nullptr, {NFNLGRP_NFTABLES})};
  HostStatus status_;
  bool may_block_sessions_ = false;
  TransitionLog status_log_;
};

/// Starts `arguments` in a new session. The process gets no descriptor of the caller, and appends
/// its output to `log_file`. Requires that the caller has one thread.
pid_t spawn_process(std::vector<const char*> arguments, const Path& log_file) {
  if (const pid_t pid = check_system_call(fork(), "fork")) return pid;
  setsid();
  closefrom(STDIN_FILENO);
  open("/dev/null", O_RDONLY);
  dup2(open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR), STDERR_FILENO);
  arguments.push_back(nullptr);
  if (chdir("/") == 0) execvp(arguments[0], const_cast<char**>(arguments.data()));
  perror(arguments[0]);
  _exit(EXIT_FAILURE);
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
  const FileDescriptor lock = open_lock_file("watcher.lock");
  if (flock(lock.get(), LOCK_EX | LOCK_NB) < 0)
    throw std::runtime_error("a watcher already runs in this network namespace");
  Watcher watcher(store);
  if (!watcher.check_host()) return;
  sd_notify(/*unset_environment=*/0, "READY=1");
  do {
    watcher.wait_for_change();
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
