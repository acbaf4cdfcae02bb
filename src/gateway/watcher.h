#pragma once

#include <optional>

#include "gateway/messages.h"

// The watcher is the one privileged process of a gateway. It repairs the kernel's configuration and
// tells the router whether that is in force. No protection depends on it.

namespace zanmere::gateway {

/// Runs the watcher until the set-up is undone. Throws `std::runtime_error` if another one runs.
void run_watcher();

/// Starts the watcher in the background unless it runs, and waits until it answers.
void start_watcher();

/// Returns the watcher's status, or nothing if it does not answer.
[[nodiscard]] std::optional<HostStatus> query_watcher();

}  // namespace zanmere::gateway
