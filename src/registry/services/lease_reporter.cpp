#include "registry/services/lease_reporter.h"

#include <algorithm>
#include <utility>

namespace zanmere {

void LeaseReporter::record_reply(const PublicKey& router_key, BootTime now) {
  replies_.record_grant(router_key, now);
}

void LeaseReporter::observe_ledger(const Ledger& ledger, BootTime now) {
  // An earlier process, or a replaced replica, may have replied to every router.
  if (std::exchange(replicas_, ledger.state.replicas) != ledger.state.replicas)
    replies_.raise_min_time(now);
}

std::optional<ReplicaLeaseReport> LeaseReporter::make_due_report(const Ledger& ledger,
                                                                 std::uint64_t term, BootTime now) {
  if (std::exchange(term_, term) != term) {
    term_start_time_ = now;
    reported_revision_ = 0;
  }
  const Version version = ledger.state.version;
  if (now >= term_start_time_ + kSettlementTimeout || ledger.settled_revision == version.revision ||
      std::exchange(reported_revision_, version.revision) == version.revision)
    return std::nullopt;
  return ReplicaLeaseReport{.version = version,
                            .replies = make_witness_report(replies_, now, SIZE_MAX)};
}

void LeaseReporter::handle_report(const Ledger& ledger, const ReplicaLeaseReport& report,
                                  BootTime now) {
  if (report.version.incarnation != ledger.state.version.incarnation) return;
  observe_ledger(ledger, now);
  GrantTimes replies = read_witness_report(report.replies, now);
  for (const auto& [key, time] : replies_.times)
    replies.times[key] = std::max(time, replies.get_time(key));
  replies.raise_min_time(replies_.min_time);
  combined_report_.emplace(std::min(report.version, ledger.state.version).revision,
                           std::move(replies));
}

void LeaseReporter::flush_report(LeaseTracker& leases) {
  if (auto report = std::exchange(combined_report_, {}))
    leases.record_replica_report(report->first, std::move(report->second));
}

}  // namespace zanmere
