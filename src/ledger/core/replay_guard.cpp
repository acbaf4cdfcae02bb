#include "ledger/core/replay_guard.h"

#include <algorithm>

#include "alliance/ancestry.h"
#include "base/search.h"

namespace zanmere {
namespace {

/// Twice the connections of one administrator, whose requests may overtake each other.
constexpr std::size_t kRecentRequestCount = 1'024;

bool is_recent_request(const ReplayGuard& guard, const RequestIdentity& request) {
  return std::ranges::any_of(guard.recent_requests, [&](const RequestIdentity& recent) {
    return recent.key == request.key && recent.idempotency_key == request.idempotency_key;
  });
}

}  // namespace

bool ReplayGuard::may_be_replay(const RequestIdentity& request) const {
  return request.signing_time < recovery_time ||
         request.signing_time <= get_or_default(expired_times, request.key, WallTime::min()) ||
         is_recent_request(*this, request);
}

bool ReplayGuard::may_be_replay(const RequestIdentity& request,
                                const std::optional<HistoryPosition>& known_position,
                                const AllianceState& state) const {
  // Each request makes a revision, so `recent_requests` then has all since `known_position`.
  const bool is_position_recent =
      known_position && descends_from(state, *known_position) &&
      state.version.revision - known_position->version.revision < kRecentRequestCount;
  return is_position_recent ? is_recent_request(*this, request) : may_be_replay(request);
}

void ReplayGuard::record_request(RequestIdentity request) {
  recent_requests.push_back(std::move(request));
  if (recent_requests.size() <= kRecentRequestCount) return;
  WallTime& expired_time = expired_times[recent_requests.front().key];
  expired_time = std::max(expired_time, recent_requests.front().signing_time);
  recent_requests.pop_front();
}

}  // namespace zanmere
