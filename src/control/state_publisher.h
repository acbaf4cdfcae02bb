#pragma once

#include <deque>
#include <map>
#include <optional>

#include "alliance/signed_state.h"
#include "control/transport.h"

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
  /// Whether the next update answers a `StateRequest`.
  bool is_requested = false;

  /// Records that the peer has at least `peer_version`.
  void record_position(Version peer_version, const Digest& peer_digest);
  /// Does the same for an `Acknowledgement`, which permits the next message.
  void record_acknowledgement(Version peer_version, const Digest& peer_digest);
  /// Does the same for a `StateRequest`.
  void record_request(Version peer_version, const Digest& peer_digest);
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

 private:
  [[nodiscard]] const SignedState* find_base(const StateFeed& feed) const;

  Transport& transport_;
  SignedStatePointer state_;
  std::deque<SignedStatePointer> history_;
  /// Encoded updates to `state_`, by base digest.
  std::map<std::optional<Digest>, Bytes> updates_;
};

}  // namespace zanmere
