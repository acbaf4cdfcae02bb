#pragma once

#include <memory>
#include <optional>

#include "packet_io/dpdk/memif/control_socket.h"
#include "packet_io/dpdk/memif/ring.h"

// The memif handshake, in which the client creates the shared memory and the server maps it.
//
// Two programs of this project recognize each other by their names, and then use one ring for each
// queue and `QueueClass`. Ring `class_index * queue_count + queue_index` carries that class. With
// any other program there is one class.

namespace zanmere {

/// The result of a handshake. It owns the mappings.
struct MemifMemory {
  std::uint32_t interface_id = 0;
  std::string secret;
  /// The number of queue classes in each direction.
  std::size_t class_count = 1;
  MemifRegions regions;
  std::vector<MemifRing> client_rings;  ///< From the client to the server.
  std::vector<MemifRing> server_rings;  ///< From the server to the client.
  std::vector<std::shared_ptr<void>> mappings;
};

/// Existing memory of the client that holds its packet buffers. It becomes region 1.
struct MemifBufferMemory {
  int file = -1;
  std::span<std::uint8_t> bytes;
};

struct MemifClientOptions {
  std::uint32_t interface_id = 0;
  std::string secret;
  std::size_t queue_count = 1;
  unsigned ring_size_exponent = 10;
  /// The size of each slot's buffer. It has no meaning with `buffer_memory`.
  std::uint32_t buffer_size = 2048;
  std::optional<MemifBufferMemory> buffer_memory;
};

/// Runs the whole handshake. Blocks, and throws `std::runtime_error`, like the next function.
[[nodiscard]] MemifMemory run_client_handshake(const MemifSocket& socket,
                                               const MemifClientOptions& options);

/// Offers `class_count` queue classes, and checks and maps what the client sends. The caller checks
/// the identifier, the secret and the number of rings, and then sends `Connected` or a refusal.
[[nodiscard]] MemifMemory run_server_handshake(const MemifSocket& socket, std::size_t class_count);

}  // namespace zanmere
