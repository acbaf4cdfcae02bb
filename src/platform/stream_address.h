#pragma once

#include <variant>

#include "net/address.h"
#include "platform/files.h"

namespace zanmere {

/// A TCP endpoint, or the path of a Unix socket. The path may be longer than `sun_path`.
using StreamAddress = std::variant<Endpoint, Path>;

}  // namespace zanmere
