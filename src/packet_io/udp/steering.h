#pragma once

#include <cstdint>

#include "net/address.h"

namespace zanmere {

/// Divides the datagrams for a group of `2 * worker_count` sockets, of which `socket` is any one.
/// Socket `i` gets the tagged datagrams of worker `i`, and socket `worker_count + i` its
/// acknowledgements. Other datagrams go to the first half, by their sender's address and port.
/// Throws `std::system_error`.
void steer_outside_datagrams(int socket, Family family, std::uint32_t worker_count);

}  // namespace zanmere
