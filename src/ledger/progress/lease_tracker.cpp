#include "ledger/progress/lease_tracker.h"

#include <algorithm>
#include <set>

#include "base/search.h"
#include "ledger/progress/witness_sets.h"

namespace zanmere {

BootTime GrantTimes::get_time(const PublicKey& key) const {
  return std::max(min_time, get_or_default(times, key, min_time));
}

void GrantTimes::record_grant(const PublicKey& key, BootTime now) {
  if (min_time < now - 2 * kSettlementTimeout) raise_min_time(now - kSettlementTimeout);
  times[key] = now;
}

void GrantTimes::raise_min_time(BootTime time) {
  min_time = std::max(min_time, time);
  std::erase_if(times, [&](const auto& entry) { return entry.second <= min_time; });
}

void LeaseTracker::record_request(const PublicKey& router_key, BootTime now) {
  requests_.record_grant(router_key, now);
}

void LeaseTracker::record_report(const PublicKey& witness_key, Revision revision,
                                 GrantTimes attestations) {
  Report& report = reports_[witness_key];
  if (revision > report.revision) report = {revision, std::move(attestations)};
}

void LeaseTracker::record_replica_report(Revision revision, GrantTimes replies) {
  if (!replica_report_ || revision > replica_report_->revision)
    replica_report_ = {revision, std::move(replies)};
}

void LeaseTracker::observe_ledger(const Ledger& ledger, BootTime now) {
  for (const WitnessSet& set : ledger.witness_sets) {
    if (find_by(sets_, &RecentSet::set, set) == nullptr) sets_.push_back({set});
  }
  for (RecentSet& recent : sets_) {
    const bool is_current = std::ranges::count(ledger.witness_sets, recent.set) > 0;
    recent.retirement_time = is_current ? BootTime::max() : std::min(recent.retirement_time, now);
  }
  const auto has_expired = [&](const RecentSet& recent) {
    return recent.retirement_time <= now - kSettlementTimeout;
  };
  if (std::erase_if(sets_, has_expired) > 0)
    std::erase_if(reports_, [&](const auto& entry) { return !is_recent_witness(entry.first); });
}

bool LeaseTracker::is_recent_witness(const PublicKey& key) const {
  return std::ranges::any_of(sets_, [&](const RecentSet& recent) {
    return find_by(recent.set.witnesses, &Witness::key, key) != nullptr;
  });
}

BootTime LeaseTracker::get_reply_time(const PublicKey& router_key, Revision revision) const {
  const BootTime time = requests_.get_time(router_key);
  if (!replica_report_ || replica_report_->revision < revision) return time;
  return std::min(time, std::max(replica_report_->attestations.get_time(router_key),
                                 get_or_default(requests_.times, router_key, BootTime::min())));
}

BootTime LeaseTracker::get_attestation_time(const Ledger& ledger, const PublicKey& router_key,
                                            Revision revision) const {
  const auto get_time = [&](const Witness& witness) {
    const auto report = reports_.find(witness.key);
    // A witness counts its own vote without a request.
    if (report == reports_.end() || report->second.revision < revision || witness.key == router_key)
      return BootTime::max();
    return report->second.attestations.get_time(router_key);
  };
  BootTime time = BootTime::min();
  for (const auto& [set, retirement_time] : sets_) {
    if (set.first_revision >= revision) continue;
    const std::optional<BootTime> quorum_time = find_first_possible_quorum_value(
        ledger, set.witnesses, get_time, BootTime::max(), std::greater<>());
    if (quorum_time) time = std::max(time, std::min(*quorum_time, retirement_time));
  }
  return time;
}

Revision LeaseTracker::find_oldest_leased_revision(const Ledger& ledger,
                                                   const PublicKey& router_key,
                                                   Revision max_revision, BootTime now,
                                                   Result& result) const {
  const auto has_expired = [&](BootTime start_time) {
    if (start_time <= now - kSettlementTimeout) return true;
    if (start_time != BootTime::max())
      result.next_deadline = std::min(result.next_deadline, start_time + kSettlementTimeout);
    return false;
  };
  if (!has_expired(get_reply_time(router_key, max_revision))) {
    if (!replica_report_) return 0;
    max_revision = std::min(max_revision, replica_report_->revision);
    if (!has_expired(get_reply_time(router_key, max_revision))) return 0;
  }
  result.needs_reports = true;
  std::set<Revision, std::greater<>> revisions{max_revision};
  for (const auto& [key, report] : reports_) {
    if (report.revision > ledger.settled_revision && report.revision < max_revision)
      revisions.insert(report.revision);
  }
  const auto match = std::ranges::find_if(revisions, [&](Revision revision) {
    return has_expired(get_attestation_time(ledger, router_key, revision));
  });
  return match == revisions.end() ? 0 : *match;
}

std::vector<PublicKey> LeaseTracker::list_unregistered_keys(const AllianceState& state) const {
  std::set<PublicKey> keys;
  for (const auto& [key, time] : requests_.times) keys.insert(key);
  for (const auto& [witness_key, report] : reports_) {
    keys.insert(witness_key);
    for (const auto& [key, time] : report.attestations.times) keys.insert(key);
  }
  if (replica_report_) {
    for (const auto& [key, time] : replica_report_->attestations.times) keys.insert(key);
  }
  std::erase_if(keys, [&](const PublicKey& key) { return state.find_router(key).has_value(); });
  keys.insert(PublicKey{});
  return {keys.begin(), keys.end()};
}

LeaseTracker::Result LeaseTracker::compute_settlement(const Ledger& ledger,
                                                      const RouterPositions& positions,
                                                      BootTime now) const {
  Result result{ledger.confirmed_revision};
  Revision& settled = result.settled_revision;
  for (const Participant& participant : ledger.state.participants) {
    if (settled <= ledger.settled_revision) break;
    for (const Router& router : participant.routers) {
      const PublicKey& key = router.descriptor.signing_key;
      const Revision known =
          std::max(ledger.settled_revision, get_or_default(positions, key).confirmed_revision);
      if (known < settled)
        settled = std::max(known, find_oldest_leased_revision(ledger, key, settled, now, result));
    }
  }
  if (ledger.oldest_leased_revision >= ledger.revocation_revision) return result;
  Revision& oldest = result.oldest_leased_revision = settled;
  for (const PublicKey& key : list_unregistered_keys(ledger.state)) {
    if (oldest > 0) oldest = find_oldest_leased_revision(ledger, key, oldest, now, result);
  }
  return result;
}

}  // namespace zanmere
