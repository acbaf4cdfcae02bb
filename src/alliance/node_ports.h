#pragma once

#include <stdint.h>

namespace zanmere {

/// Routers and replicas connect from this TCP port or a higher one. Linux does not assign these
/// ports by default, so a gateway can tell a node's connection from an administrator's.
constexpr uint16_t kFirstNodePort = 64'512;

}  // namespace zanmere
