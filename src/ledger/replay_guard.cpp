#include "ledger/replay_guard.h"

#include <algorithm>

#include "base/search.h"

namespace zanmere {

/// Twice the connections of one administrator, whose requests may overtake each other.
constexpr std::size_t kRecentRequestCount = 1'024;

bool ReplayGuard::may_be_replay(const RequestIdentity& request) const {
  return request.signing_time < recovery_time ||
         request.signing_time <= get_or_default(expired_times, request.key, WallTime::min()) ||
         std::ranges::any_of(recent_requests, [&](const RequestIdentity& recent) {
           return recent.key == request.key && recent.idempotency_key == request.idempotency_key;
         });
}

void ReplayGuard::record_request(RequestIdentity request) {
  recent_requests.push_back(std::move(request));
  if (recent_requests.size() <= kRecentRequestCount) return;
  WallTime& expired_time = expired_times[recent_requests.front().key];
  expired_time = std::max(expired_time, recent_requests.front().signing_time);
  recent_requests.pop_front();
}

}  // namespace zanmere
