#pragma once

#include <deque>
#include <map>
#include <optional>

#include "control/messages.h"
#include "control/transfer/chunk_sender.h"

namespace zanmere {

/// What one end of a connection knows about the state at the other end. At most one message is
/// unacknowledged, so a slow peer gets fewer, larger deltas and nothing queues up for it.
struct StateFeed {
  /// Absent until the peer has sent `Watch`.
  std::optional<Version> version;
  Digest digest{};
  /// The last state that the peer had or was sent: the base of the next delta.
  SignedStatePointer base;
  /// The last state that was sent whole. A peer that denies having it does not get it again.
  Version whole_state_version;
  /// The base of the last delta. No other delta is sent from it or from an older one.
  Version used_base_version;
  bool is_awaiting_acknowledgement = false;
  /// As in the peer's `Watch`.
  bool accepts_offers = false;
  bool accepts_chunks = false;
  /// Whether the next update answers a `StateRequest`.
  bool is_requested = false;
  /// The update of the last offer, until the peer has answered that.
  ChunkedUpdatePointer offered_update;
  /// The target and base versions of the last update whose chunks the peer has requested. They only
  /// increase, so a connection gets no update twice.
  std::pair<Version, Version> chunked_versions;
  /// How many chunks of that update the peer has requested.
  std::size_t requested_chunk_count = 0;

  void record_watch(const Watch& watch);
  /// Records that the peer has at least `peer_version`.
  void record_position(Version peer_version, const Digest& peer_digest);
  /// Does the same for an `Acknowledgement`, which permits the next message.
  void record_acknowledgement(Version peer_version, const Digest& peer_digest);
  /// Does the same for a `StateRequest`.
  void record_request(Version peer_version, const Digest& peer_digest);
  /// Records that the peer has been sent `target`, as a whole if `base_version` is zero.
  void record_update(Version base_version, SignedStatePointer target);
};

constexpr std::size_t kReplicaHistoryLength = 16;
/// Each state takes up to 1 MiB, and a border serves states only while the registry does not.
constexpr std::size_t kBorderHistoryLength = 4;

/// Holds the newest state and sends it to peers. Each distinct delta is computed once.
class StatePublisher {
 public:
  explicit StatePublisher(Transport& transport) : transport_(transport) {}

  /// Null until the first `set_state`.
  [[nodiscard]] const SignedStatePointer& get_state() const { return state_; }
  /// Has version zero until the first `set_state`.
  [[nodiscard]] const StateCertificate& get_certificate() const;
  /// A server keeps `history_length` states, so that a new connection of a peer that lags also gets
  /// a delta.
  void set_state(SignedStatePointer state, std::size_t history_length);

  /// Sends an update if the peer is behind and has acknowledged the previous message. In place
  /// of a large one that the peer has not requested, it sends a `StateOffer`.
  void send_update(ConnectionId connection, StateFeed& feed);
  /// Serves any update between two states of the history, and refuses others. Throws `InputError`
  /// for an invalid request.
  void handle_chunk_request(ConnectionId connection, const PublicKey& client_key, StateFeed& feed,
                            const ChunkRequest& request, BootTime now);
  /// Sends the requested chunks, and returns when to call it again.
  BootTime poll(BootTime now);

 private:
  struct PreparedUpdate {
    /// A `StateUpdate`, or the `StateOffer` of `chunks`.
    Bytes message;
    ChunkedUpdatePointer chunks;
  };

  struct RequestedUpdate {
    ChunkedUpdatePointer update;
    BootTime request_time;
  };

  [[nodiscard]] const SignedState* find_base(const StateFeed& feed) const;
  [[nodiscard]] SignedStatePointer find_state(const Digest& digest) const;
  [[nodiscard]] const PreparedUpdate& prepare_update(const SignedState* base, bool accepts_chunks);
  /// Returns the update between the states that `request` names, or null.
  [[nodiscard]] ChunkedUpdatePointer find_update(const StateFeed& feed, const ChunkRequest& request,
                                                 BootTime now);

  Transport& transport_;
  SignedStatePointer state_;
  std::deque<SignedStatePointer> history_;
  /// The updates to `state_`, by base digest and `StateFeed::accepts_chunks`.
  std::map<std::pair<std::optional<Digest>, bool>, PreparedUpdate> updates_;
  /// By base and target digest. They outlast the history, so that a client can resume one.
  std::map<std::pair<std::optional<Digest>, Digest>, RequestedUpdate> requested_updates_;
  /// The token bucket of `kUnofferedUpdateRate`.
  BootTime unoffered_refill_time_ = BootTime::min();
  ChunkSender chunk_sender_{transport_};
};

}  // namespace zanmere
