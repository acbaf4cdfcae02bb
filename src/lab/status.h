#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "lab/manifest.h"
#include "router/node_status.h"

namespace zanmere {

struct NodeReport {
  /// `prefixes` are those of the newest state that the member's router has, if it has any.
  LabNode node;
  /// Absent if the node is dead or on another host.
  std::optional<pid_t> pid;
  /// Absent if the node did not answer.
  std::optional<NodeStatus> status;
};

/// Queries `nodes` concurrently. Dead and paused nodes delay the result by at most 2 s.
[[nodiscard]] std::vector<NodeReport> fetch_lab_status(const Lab& lab, std::vector<LabNode> nodes);

/// Receives one line about long work.
using ProgressReporter = std::function<void(std::string_view)>;

/// Waits until each of `nodes`, which must be local, is ready or is no longer part of the
/// federation. Throws `std::runtime_error` if one exits, and `IncompleteError` after `timeout`.
void wait_until_ready(const Lab& lab, std::vector<LabNode> nodes, Duration timeout,
                      const ProgressReporter& report_progress);

}  // namespace zanmere
