#pragma once

#include <deque>
#include <map>
#include <string>

#include "alliance/state.h"
#include "base/time.h"

namespace zanmere {

/// What identifies a signed request.
struct RequestIdentity {
  PublicKey key{};
  std::string idempotency_key;
  /// By the requester's clock.
  WallTime signing_time;
};

/// Keeps a faulty leader from using a genuine signature twice. It changes only with a revision, and
/// the revision's certificate covers it, so a forged snapshot cannot reset it either.
struct ReplayGuard {
  /// False until the first log entry of format version 2. Earlier entries have no signatures.
  bool requires_signatures = false;
  /// The last saved requests, oldest first.
  std::deque<RequestIdentity> recent_requests;
  /// By key: the latest signing time of a request that has left `recent_requests`.
  std::map<PublicKey, WallTime> expired_times;
  /// No request that was signed earlier is valid, because a recovery may have lost its record.
  WallTime recovery_time;
  /// By child: its version in the last report that changed the state.
  std::map<ParticipantId, Version> report_versions;

  /// Returns false only if no request of that key and idempotency key, signed at that time or
  /// later, has been recorded.
  [[nodiscard]] bool may_be_replay(const RequestIdentity& request) const;
  /// The same for a request that was signed after `known_position`. If that is a recent revision of
  /// `state`, the signing time does not matter.
  [[nodiscard]] bool may_be_replay(const RequestIdentity& request,
                                   const std::optional<HistoryPosition>& known_position,
                                   const AllianceState& state) const;
  void record_request(RequestIdentity request);
};

}  // namespace zanmere
