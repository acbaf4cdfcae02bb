#include "control/transfer/chunk_sender.h"

#include "base/error.h"
#include "base/search.h"
#include "control/messages.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// An older chunk does not count as in flight, so clients on slow or dead paths cannot use up the
/// server's limit.
constexpr Duration kMaxFlightTime = 500ms;
/// A client with priority goes ahead of all others that have waited for less than this.
constexpr Duration kPriorityMargin = 500ms;
/// An acknowledgement by a client's host causes no event.
constexpr Duration kRetryInterval = 10ms;

BootTime compute_due_time(const ChunkSender::Client& client, BootTime now) {
  return client.has_priority ? now : now + kPriorityMargin;
}

}  // namespace

void ChunkSender::enqueue_chunks(const Client& client, const ChunkedUpdatePointer& update,
                                 std::span<const std::uint32_t> indices, BootTime now) {
  Queue& queue = queues_[client.connection];
  if (!queue.update || queue.update->id != update->id)
    queue = {client, update, {}, compute_due_time(client, now)};
  queue.indices.insert(queue.indices.end(), indices.begin(), indices.end());
  if (queue.indices.size() <= kMaxChunkWindow) return;
  queues_.erase(client.connection);
  throw InputError("a client has requested over {} chunks at once", kMaxChunkWindow);
}

void ChunkSender::cancel_chunks(ConnectionId connection, const Digest& update_id) {
  const auto entry = queues_.find(connection);
  if (entry != queues_.end() && entry->second.update->id == update_id) queues_.erase(entry);
}

std::map<PublicKey, std::size_t> ChunkSender::measure_flight_sizes(BootTime now) {
  while (!sent_chunks_.empty() && sent_chunks_.front().time + kMaxFlightTime <= now)
    sent_chunks_.pop_front();
  std::map<ConnectionId, std::size_t> pending_sizes;
  std::map<PublicKey, std::size_t> flight_sizes;
  for (const SentChunk& chunk : sent_chunks_) {
    const auto [entry, is_new] = pending_sizes.try_emplace(chunk.client.connection);
    if (is_new) entry->second = transport_.get_pending_output_size(chunk.client.connection);
    const std::size_t size = std::min(entry->second, kChunkSize);
    entry->second -= size;
    if (size > 0) flight_sizes[chunk.client.key] += size;
  }
  // A connection without pending output has acknowledged all its chunks.
  std::erase_if(sent_chunks_,
                [&](const SentChunk& chunk) { return !flight_sizes.contains(chunk.client.key); });
  return flight_sizes;
}

void ChunkSender::send_chunk(Queue& queue, BootTime now) {
  const std::uint32_t index = queue.indices.front();
  const ByteView content = queue.update->get_chunk(index);
  transport_.send(queue.client.connection,
                  encode_message(ChunkReply{.update_id = queue.update->id,
                                            .index = index,
                                            .content = {content.begin(), content.end()}}));
  sent_chunks_.push_back({queue.client, now});
  queue.indices.pop_front();
  queue.due_time = compute_due_time(queue.client, now);
}

BootTime ChunkSender::poll(BootTime now) {
  if (queues_.empty()) return BootTime::max();
  std::map<PublicKey, std::size_t> flight_sizes = measure_flight_sizes(now);
  std::size_t total_size = 0;
  for (const auto& [key, size] : flight_sizes) total_size += size;
  std::multimap<BootTime, Queue*> schedule;
  for (auto& [connection, queue] : queues_) schedule.emplace(queue.due_time, &queue);
  while (!schedule.empty() && total_size < kMaxChunkBytesInFlight) {
    Queue& queue = *schedule.extract(schedule.begin()).mapped();
    std::size_t& key_size = flight_sizes[queue.client.key];
    if (key_size >= kMaxChunkBytesInFlight / 2) continue;
    send_chunk(queue, now);
    key_size += kChunkSize;
    total_size += kChunkSize;
    if (queue.indices.empty()) {
      queues_.erase(ConnectionId{queue.client.connection});
    } else {
      schedule.emplace(queue.due_time, &queue);
    }
  }
  return queues_.empty() ? BootTime::max() : now + kRetryInterval;
}

}  // namespace zanmere
