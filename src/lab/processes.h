#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include "lab/manifest.h"

// A node's process holds a POSIX lock on a file in the node's directory. The kernel reports the
// holder and releases the lock when it exits, so a zombie or a reused process identifier is never
// taken for the node, and no node runs twice.

namespace zanmere {

/// Returns the process that runs `node`, which may be paused.
[[nodiscard]] std::optional<pid_t> find_process(const Lab& lab, const LabNode& node);

/// Runs this program for each of `nodes` that has no process, and does not
/// wait for readiness. A process gets its own session and none of the caller's descriptors.
void start_nodes(const Lab& lab, std::span<const LabNode> nodes);

/// Starts one node. Throws `InputError` if it has a process that is not about to exit.
void restart_node(const Lab& lab, const LabNode& node);

/// Terminates the processes of `nodes`, paused ones too, and returns once all have exited.
void stop_nodes(const Lab& lab, std::span<const LabNode> nodes);

}  // namespace zanmere
