#pragma once

#include "platform/files.h"

namespace zanmere {

/// Runs a member or border router until SIGTERM (see `run_service`).
void run_router(const Path& config_file);

/// Throws `InputError` unless `config_file` and the files that it refers to are valid and agree.
void check_router_config(const Path& config_file);

}  // namespace zanmere
