#pragma once

#include <cstdint>
#include <optional>

#include "net/address.h"
#include "net/queue_secrets.h"

namespace zanmere {

/// The sockets of one worker on the `outside` endpoint. Each has a receive buffer of its own, so a
/// flood of one class displaces no datagram of another.
enum class OutsideQueue : std::uint8_t {
  kBare,             ///< Datagrams that do not look tagged.
  kData,             ///< Tagged datagrams with a queue secret, apart from the next class.
  kAcknowledgement,  ///< Acknowledgements and polls with a queue secret.
  kUnconfirmed,      ///< Tagged datagrams without a queue secret.
};
constexpr std::uint32_t kOutsideQueueCount = 4;

[[nodiscard]] constexpr std::uint32_t get_socket_index(OutsideQueue queue,
                                                       std::uint32_t worker_index,
                                                       std::uint32_t worker_count) noexcept {
  return static_cast<std::uint32_t>(queue) * worker_count + worker_index;
}

/// Divides the datagrams for a group of `kOutsideQueueCount * worker_count` sockets, of which
/// `socket` is any one. A tagged datagram goes to the worker that it names, and a bare one to a
/// worker by its sender's address and port. Without `secrets`, every datagram counts as having one.
/// A further call replaces the rules atomically. Throws `std::system_error`.
void steer_outside_datagrams(int socket, Family family, std::uint32_t worker_count,
                             std::optional<QueueSecrets> secrets = std::nullopt);

}  // namespace zanmere
