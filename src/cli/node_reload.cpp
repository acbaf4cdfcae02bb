#include "cli/node_reload.h"

#include <csignal>
#include <thread>

#include "base/error.h"
#include "cli/command_line.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"
#include "router/node_status.h"
#include "service/service.h"

namespace zanmere {

constexpr std::chrono::seconds kReloadTimeout{10};
constexpr std::chrono::milliseconds kReloadPollInterval{10};

void reload_node(pid_t process_id, const Endpoint& metrics, const Path& config_file) {
  const std::uint32_t checksum = compute_config_checksum(config_file);
  const auto fetch_status = [&] {
    return fetch_node_statuses({{metrics}}, kReloadTimeout).front();
  };
  const std::optional<NodeStatus> old_status = fetch_status();
  if (!old_status) {
    throw InputError("no node answers at metrics={}; changing that key needs a restart",
                     to_string(metrics));
  }
  check_system_call(kill(process_id, SIGHUP), "cannot send SIGHUP to PID");
  const BootTime deadline = read_clocks().boot + kReloadTimeout;
  while (read_clocks().boot < deadline) {
    const std::optional<NodeStatus> status = fetch_status();
    if (status && status->reload_count > old_status->reload_count) {
      if (status->has_reload_failed) {
        throw InputError(
            "the node kept its old configuration: a changed key needs a restart. Its log lists the "
            "keys that are reloadable");
      }
      if (status->config_checksum.value_or(checksum) == checksum) return;
      throw InputError(
          "the node has reloaded the file with which it started, and {} differs from that file",
          config_file.string());
    }
    std::this_thread::sleep_for(kReloadPollInterval);
  }
  throw CommandError(
      ExitStatus::kIncomplete,
      fmt::format(
          "process {} got SIGHUP, but the node at metrics={} reported no reload within {} s",
          process_id, to_string(metrics), kReloadTimeout.count()));
}

}  // namespace zanmere
