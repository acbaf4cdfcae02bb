#pragma once

#include <sys/types.h>

#include "net/address.h"
#include "platform/files.h"

namespace zanmere {

/// Sends SIGHUP to `process_id`, which must be positive, and waits for the result at the node's
/// `metrics` endpoint. Throws unless the node has applied its configuration file.
void reload_node(pid_t process_id, const Endpoint& metrics, const Path& config_file);

}  // namespace zanmere
