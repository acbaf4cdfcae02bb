#pragma once

#include "platform/files.h"
#include "router/data_plane_config.h"

namespace zanmere {

/// Runs a member or border router until SIGTERM (see `run_service`).
void run_router(const Path& config_file, const PortFactory& open_ports);

/// Throws `InputError` unless `config_file` and the files that it refers to are valid and agree.
void check_router_config(const Path& config_file);

}  // namespace zanmere
