#include "registry/readdition_tracker.h"

#include <fmt/core.h>

#include "alliance/lease.h"
#include "base/search.h"

namespace zanmere {

/// Keeps an entry while its client may repeat the request.
constexpr std::chrono::minutes kEntryLifetime{10};

void ReadditionTracker::record_request(const Ledger& ledger, const Digest& request_digest,
                                       const std::vector<Change>& changes, BootTime now) {
  std::erase_if(readditions_, [&](const auto& entry) {
    return now > entry.second.request_time + kEntryLifetime;
  });
  Readdition readdition{now};
  const auto add_if_removed = [&](const RouterDescriptor& router) {
    const RevokedKey* revoked = find_by(ledger.revoked_keys, &RevokedKey::key, router.signing_key);
    if (!router.control && revoked != nullptr &&
        ledger.state.find_participant(revoked->participant) == nullptr)
      readdition.routers.push_back(router);
  };
  for (const Change& change : changes) {
    if (const auto* addition = std::get_if<AddParticipant>(&change))
      std::ranges::for_each(addition->routers, add_if_removed);
    if (const auto* addition = std::get_if<AddRouter>(&change)) add_if_removed(addition->router);
  }
  // A repetition must not restart the wait, even if the router has been removed again.
  if (!readdition.routers.empty()) readditions_.try_emplace(request_digest, std::move(readdition));
}

std::optional<std::string> ReadditionTracker::find_wait(const RequestOutcome& outcome,
                                                        const RouterPositions& positions,
                                                        BootTime now) {
  const auto entry = readditions_.find(outcome.request_digest);
  if (entry == readditions_.end()) return std::nullopt;
  Readdition& readdition = entry->second;
  if (!readdition.deadline) readdition.deadline = now + kRemovalNoticeDuration;
  if (now >= *readdition.deadline) return std::nullopt;
  for (const RouterDescriptor& router : readdition.routers) {
    if (get_or_default(positions, router.signing_key).applied_revision < outcome.revision)
      return fmt::format("router {}, which may still use the state of its removal", router.name);
  }
  return std::nullopt;
}

}  // namespace zanmere
