#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/transfer/chunked_update.h"
#include "control/transport.h"

namespace zanmere {

/// A client requests as many chunks from a server as that has delivered in this time, and one more.
/// The chunks then fill the link, and delay other messages on it by about this time at most.
constexpr std::chrono::milliseconds kChunkQueueDelay{250};

/// Fetches the chunks of one update. Each is verified on arrival and outlasts its connection. A
/// chunk is requested a second time only if its source has failed or stalled.
class ChunkDownload {
 public:
  /// Throws `InputError` if the update would be empty or exceed `kMaxMessageSize`.
  static void validate_manifest(const UpdateManifest& manifest);

  /// Requires a valid `manifest`.
  ChunkDownload(Transport& transport, StateCertificate certificate, UpdateManifest manifest);

  [[nodiscard]] const Digest& get_update_id() const { return request_.update_id; }

  /// Does nothing for a present source, or for one that has refused.
  void add_source(ConnectionId connection);
  /// Forgets the source and its refusal.
  void remove_source(ConnectionId connection);
  [[nodiscard]] bool has_source(ConnectionId connection) const {
    return sources_.contains(connection);
  }
  /// Returns whether a present source has sent a valid chunk.
  [[nodiscard]] bool has_delivered(ConnectionId connection) const;
  [[nodiscard]] bool has_refused(ConnectionId connection) const {
    return refusing_sources_.contains(connection);
  }

  /// Returns whether `reply` has a chunk that was missing. Ignores one that was not requested.
  /// Throws `InputError` if the chunk differs from the manifest.
  bool handle_reply(ConnectionId connection, const ChunkReply& reply, BootTime now);
  /// Fills the window of each source. Returns the time of the next timeout.
  BootTime request_chunks(BootTime now);
  void cancel_requests();

  [[nodiscard]] bool is_complete() const { return missing_count_ == 0; }
  /// Requires `is_complete`. Throws `InputError`.
  [[nodiscard]] StateUpdate assemble_update() const;

 private:
  struct Source {
    /// The chunks that it has yet to send.
    std::set<std::uint32_t> requested_indices;
    /// Those of its chunks within the last `kChunkQueueDelay`, oldest first.
    std::deque<BootTime> arrival_times;
    /// Its last chunk, or the request that has ended an idle period.
    BootTime progress_time;
    /// The longest recent time from `progress_time` to a chunk.
    std::optional<Duration> chunk_interval;
  };

  /// Returns when `requester` may repeat the requests of `source`.
  [[nodiscard]] static BootTime get_stall_time(const Source& source, const Source& requester);
  /// Returns a missing chunk that only stalled sources have been asked for.
  [[nodiscard]] std::optional<std::uint32_t> find_stalled_chunk(const Source& requester,
                                                                BootTime now) const;
  void fill_window(ConnectionId connection, Source& source, BootTime now);

  Transport* transport_;
  StateCertificate certificate_;
  UpdateManifest manifest_;
  /// Without indices.
  ChunkRequest request_;
  /// A missing one is empty.
  std::vector<Bytes> chunks_;
  std::size_t missing_count_;
  /// The missing chunks that no present source has been asked for.
  std::set<std::uint32_t> unrequested_indices_;
  std::map<ConnectionId, Source> sources_;
  std::set<ConnectionId> refusing_sources_;
};

}  // namespace zanmere
