#include "control/transfer/chunk_download.h"

#include "base/error.h"
#include "control/messages.h"

namespace zanmere {

/// A source that has sent nothing for at least this time keeps its requests, but idle sources
/// repeat them.
constexpr std::chrono::seconds kSourceStallTimeout{1};

void ChunkDownload::validate_manifest(const UpdateManifest& manifest) {
  if (manifest.get_chunk_count() == 0) throw InputError("an offered update has no chunks");
  check_limit(manifest.get_chunk_count(), kMaxMessageSize / kChunkSize, "chunks of an update");
}

ChunkDownload::ChunkDownload(Transport& transport, StateCertificate certificate,
                             UpdateManifest manifest)
    : transport_(&transport),
      certificate_(std::move(certificate)),
      manifest_(std::move(manifest)),
      request_{.update_id = compute_update_id(manifest_, certificate_.digest),
               .base_digest = manifest_.base_digest,
               .target_digest = certificate_.digest},
      chunks_(manifest_.get_chunk_count()),
      missing_count_(chunks_.size()) {
  for (std::uint32_t index = 0; index < chunks_.size(); ++index) unrequested_indices_.insert(index);
}

void ChunkDownload::add_source(ConnectionId connection) {
  if (!has_refused(connection)) sources_.try_emplace(connection);
}

void ChunkDownload::remove_source(ConnectionId connection) {
  refusing_sources_.erase(connection);
  const auto removed = sources_.extract(connection);
  if (removed.empty()) return;
  for (const std::uint32_t index : removed.mapped().requested_indices) {
    const auto has_request = [&](const auto& entry) {
      return entry.second.requested_indices.contains(index);
    };
    if (chunks_[index].empty() && std::ranges::none_of(sources_, has_request))
      unrequested_indices_.insert(index);
  }
}

bool ChunkDownload::handle_reply(ConnectionId connection, const ChunkReply& reply, BootTime now) {
  const auto entry = sources_.find(connection);
  if (entry == sources_.end()) return false;
  if (reply.content.empty()) {
    remove_source(connection);
    refusing_sources_.insert(connection);
    return false;
  }
  Source& source = entry->second;
  if (!source.requested_indices.contains(reply.index)) return false;
  const ByteView expected_digest =
      ByteView(manifest_.chunk_digests).subspan(reply.index * sizeof(Digest), sizeof(Digest));
  if (reply.content.size() > kChunkSize ||
      !std::ranges::equal(compute_digest(reply.content), expected_digest)) {
    throw InputError("chunk {} of revision {} does not match its digest", reply.index,
                     certificate_.version.revision);
  }
  source.requested_indices.erase(reply.index);
  source.arrival_times.push_back(now);
  const Duration interval = now - std::exchange(source.progress_time, now);
  source.chunk_interval = std::max(interval, source.chunk_interval.value_or(interval) * 7 / 8);
  if (!chunks_[reply.index].empty()) return false;
  chunks_[reply.index] = reply.content;
  --missing_count_;
  return true;
}

bool ChunkDownload::has_delivered(ConnectionId connection) const {
  return has_source(connection) && sources_.at(connection).chunk_interval;
}

// All sources are slow if the node's own link is, and a second copy would then only add to that.
BootTime ChunkDownload::get_stall_time(const Source& source, const Source& requester) {
  return source.progress_time + kSourceStallTimeout +
         2 * requester.chunk_interval.value_or(Duration());
}

std::optional<std::uint32_t> ChunkDownload::find_stalled_chunk(const Source& requester,
                                                               BootTime now) const {
  const auto is_awaited = [&](std::uint32_t index) {
    return std::ranges::any_of(sources_, [&](const auto& entry) {
      const Source& source = entry.second;
      return source.requested_indices.contains(index) &&
             (&source == &requester || now < get_stall_time(source, requester));
    });
  };
  for (const auto& [connection, source] : sources_) {
    for (const std::uint32_t index : source.requested_indices)
      if (chunks_[index].empty() && !is_awaited(index)) return index;
  }
  return std::nullopt;
}

void ChunkDownload::fill_window(ConnectionId connection, Source& source, BootTime now) {
  // The chunks of sources that share a link arrive in bursts, so the sum needs a limit too.
  std::ptrdiff_t spare_count = 0;
  for (auto& [other_connection, other] : sources_) {
    while (!other.arrival_times.empty() && other.arrival_times.front() + kChunkQueueDelay <= now)
      other.arrival_times.pop_front();
    if (&other == &source || now < get_stall_time(other, source))
      spare_count += std::ssize(other.arrival_times) + 1 - std::ssize(other.requested_indices);
  }
  const std::size_t window_size =
      std::clamp<std::ptrdiff_t>(std::ssize(source.requested_indices) + spare_count, 1,
                                 std::min(source.arrival_times.size() + 1, kMaxChunkWindow));
  ChunkRequest request = request_;
  while (source.requested_indices.size() < window_size) {
    const std::optional<std::uint32_t> index =
        unrequested_indices_.empty()
            ? find_stalled_chunk(source, now)
            : unrequested_indices_.extract(unrequested_indices_.begin()).value();
    if (!index) break;
    if (source.requested_indices.empty()) source.progress_time = now;
    source.requested_indices.insert(*index);
    request.indices.push_back(*index);
  }
  if (!request.indices.empty()) transport_->send(connection, encode_message(request));
}

BootTime ChunkDownload::request_chunks(BootTime now) {
  for (auto& [connection, source] : sources_) fill_window(connection, source, now);
  BootTime deadline = BootTime::max();
  for (const auto& [connection, source] : sources_) {
    if (source.requested_indices.empty()) continue;
    for (const auto& [other_connection, requester] : sources_) {
      if (const BootTime time = get_stall_time(source, requester); now < time)
        deadline = std::min(deadline, time);
    }
  }
  return deadline;
}

void ChunkDownload::cancel_requests() {
  for (const auto& [connection, source] : std::exchange(sources_, {})) {
    if (!source.requested_indices.empty()) transport_->send(connection, encode_message(request_));
  }
}

StateUpdate ChunkDownload::assemble_update() const {
  Bytes content;
  content.reserve(chunks_.size() * kChunkSize);
  for (const Bytes& chunk : chunks_) content.insert(content.end(), chunk.begin(), chunk.end());
  return decode_chunked_update(content, manifest_, certificate_);
}

}  // namespace zanmere
