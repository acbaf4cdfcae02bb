#pragma once

#include <deque>
#include <map>
#include <span>

#include "control/transfer/chunked_update.h"
#include "control/transport.h"

namespace zanmere {

/// The bytes of chunks that one server has sent and that the clients' hosts have not acknowledged.
/// The limit keeps the server's link free for heartbeats and lease replies. One key gets half.
constexpr std::size_t kMaxChunkBytesInFlight = 2 * kMaxChunkWindow * kChunkSize;

/// Sends the requested chunks of all clients of one server, within `kMaxChunkBytesInFlight`.
class ChunkSender {
 public:
  struct Client {
    ConnectionId connection;
    PublicKey key;
    /// A border or a child's replica, on which other networks' traffic depends.
    bool has_priority = false;
  };

  explicit ChunkSender(Transport& transport) : transport_(transport) {}

  /// Requires valid `indices`. Discards the queued chunks of any other update on that connection.
  /// Throws `InputError` if the client exceeds `kMaxChunkWindow`.
  void enqueue_chunks(const Client& client, const ChunkedUpdatePointer& update,
                      std::span<const std::uint32_t> indices, BootTime now);
  void cancel_chunks(ConnectionId connection, const Digest& update_id);
  /// Returns when to call it again.
  BootTime poll(BootTime now);

 private:
  struct Queue {
    Client client;
    ChunkedUpdatePointer update;
    /// Not empty.
    std::deque<std::uint32_t> indices;
    /// The queue with the earliest time sends next.
    BootTime due_time;
  };

  struct SentChunk {
    Client client;
    BootTime time;
  };

  /// Returns the bytes in flight to each key.
  [[nodiscard]] std::map<PublicKey, std::size_t> measure_flight_sizes(BootTime now);
  void send_chunk(Queue& queue, BootTime now);

  Transport& transport_;
  std::map<ConnectionId, Queue> queues_;
  /// Oldest first.
  std::deque<SentChunk> sent_chunks_;
};

}  // namespace zanmere
