#pragma once

#include "platform/files.h"

namespace zanmere {

/// Gives the router with `config_file` a new exchange key, registers it in each of its alliances
/// under the router's own identity, and deletes the old private keys once no seed names them.
/// If the identity still holds old keys, the call resumes that rotation and creates no key.
void rotate_exchange_key(const Path& config_file, double timeout_seconds);

}  // namespace zanmere
