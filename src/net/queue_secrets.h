#pragma once

#include <boost/endian/conversion.hpp>

#include "base/bytes.h"

// A queue secret is a value in a tagged datagram that only the receiver's peers know. It selects a
// receive queue and proves nothing, so a datagram without it must still get a share of the worker
// (journal/design/queue-secret.md).

namespace zanmere {

/// The position of the secret in a UDP payload. It is the low 16 bits of the header's timestamp.
constexpr std::size_t kQueueSecretOffset = 14;

/// The receive queues of one worker.
enum class QueueClass : std::uint8_t {
  kDefault,          ///< Every frame that belongs to no other class.
  kAcknowledgement,  ///< Acknowledgements and polls with the secret.
  kData,             ///< All other tagged datagrams with the secret.
  kStranger,         ///< The other datagrams for the router. Only worker 0 has this queue.
};
constexpr std::size_t kQueueClassCount = 4;

/// Returns the number of receive queues of a card that has all classes.
[[nodiscard]] constexpr std::size_t count_class_queues(std::size_t worker_count) noexcept {
  return (kQueueClassCount - 1) * worker_count + 1;
}

/// The two values that a router accepts at one time: those of two consecutive epochs.
struct QueueSecrets {
  std::uint16_t current = 0;
  std::uint16_t previous = 0;

  /// Requires that `datagram` has a whole header.
  [[nodiscard]] bool matches_datagram(ByteView datagram) const noexcept {
    const std::uint16_t secret = boost::endian::load_big_u16(&datagram[kQueueSecretOffset]);
    return secret == current || secret == previous;
  }

  /// These two convert to and from a value that fits an atomic word. The value is never 0.
  [[nodiscard]] std::uint64_t encode_word() const noexcept {
    return std::uint64_t{1} << 32 | std::uint64_t{current} << 16 | previous;
  }
  [[nodiscard]] static QueueSecrets decode_word(std::uint64_t word) noexcept {
    return {static_cast<std::uint16_t>(word >> 16), static_cast<std::uint16_t>(word)};
  }

  bool operator==(const QueueSecrets&) const = default;
};

}  // namespace zanmere
