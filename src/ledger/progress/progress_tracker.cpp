#include "ledger/progress/progress_tracker.h"

#include <algorithm>
#include <utility>

#include "ledger/progress/lease_tracker.h"

namespace zanmere {
namespace {

/// Exceeds every timeout that is measured from a history.
constexpr Duration kHistoryLength = 2 * kRotationPeriod;

}  // namespace

void RevisionHistory::record_revision(Revision revision, BootTime now) {
  if (entries_.empty() || entries_.back().revision < revision) entries_.push_back({revision, now});
  while (entries_.size() > 1 && entries_[1].time + kHistoryLength < now) entries_.pop_front();
}

BootTime RevisionHistory::get_deadline(Revision revision, Duration delay) const {
  const auto entry = std::ranges::lower_bound(entries_, revision, {}, &Entry::revision);
  return entry == entries_.end() ? BootTime::max() : entry->time + delay;
}

Revision RevisionHistory::get_revision(BootTime time) const {
  const auto entry = std::ranges::upper_bound(entries_, time, {}, &Entry::time);
  return entry == entries_.begin() ? 0 : std::prev(entry)->revision;
}

void ProgressTracker::observe_ledger(const Ledger& ledger, BootTime now) {
  confirmations_.record_revision(ledger.confirmed_revision, now);
  settlements_.record_revision(ledger.settled_revision, now);
}

ProgressTracker::Result ProgressTracker::compute_progress(const Ledger& ledger,
                                                          RecordProgress progress,
                                                          BootTime now) const {
  const Revision expired_revision = confirmations_.get_revision(now - kSettlementTimeout);
  progress.settled_revision =
      std::max({progress.settled_revision, ledger.settled_revision, expired_revision});
  const Revision oldest_leased_revision =
      std::max(std::exchange(progress.oldest_leased_revision, 0), expired_revision);
  const bool is_revocation_pending = ledger.oldest_leased_revision < ledger.revocation_revision;
  if (is_revocation_pending && oldest_leased_revision > ledger.oldest_leased_revision) {
    progress.oldest_leased_revision = oldest_leased_revision;
  }
  const Revision awaited_revision =
      1 + (is_revocation_pending ? oldest_leased_revision : progress.settled_revision);
  Result result{.next_deadline = confirmations_.get_deadline(awaited_revision, kSettlementTimeout)};
  visit_routers(ledger.state, [&](const Router& router) {
    const auto& seeds = router.seeds;
    for (std::size_t index = 0; seeds[index].phase == SeedPhase::kRetiring; ++index) {
      // Until the activation is settled, a router with a lease may still send with this seed.
      const BootTime expiry_time =
          settlements_.get_deadline(seeds[index].revision, kTimestampTolerance);
      if (expiry_time <= now) {
        progress.expired_seeds.push_back({router.id, seeds[index].salt});
      } else {
        result.next_deadline = std::min(result.next_deadline, expiry_time);
      }
    }
  });
  if (progress != RecordProgress{ledger.confirmed_revision, ledger.settled_revision})
    result.command = std::move(progress);
  return result;
}

}  // namespace zanmere
