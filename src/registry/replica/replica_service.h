#pragma once

#include "platform/files.h"

namespace zanmere {

constexpr std::string_view kLeaderMetric = "zanmere_replica_leader";

/// Runs a replica until SIGTERM (see `run_service`).
void run_replica(const Path& config_file);

/// Throws `InputError` unless `config_file` and the files that it refers to are valid and agree.
void check_replica_config(const Path& config_file);

}  // namespace zanmere
