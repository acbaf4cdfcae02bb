#include "registry/services/position_probe.h"

#include <bit>

#include "base/search.h"
#include "lease/lease.h"
#include "ledger/progress/witness_sets.h"

namespace zanmere {

constexpr std::chrono::milliseconds kTickInterval{250};
constexpr std::uint64_t kMaxPeriodTicks = 16;

std::vector<PublicKey> PositionProbe::list_awaited_routers(BootTime now) const {
  const AllianceState& state = context_.ledger.state;
  std::vector<PublicKey> keys;
  visit_routers(state, [&](const Router& router) {
    const PublicKey& key = router.descriptor.signing_key;
    const Duration timeout =
        get_renewal_interval(router.descriptor.control.has_value()) + kMaxRequestDelay;
    if (get_or_default(context_.positions, key).confirmed_revision < state.version.revision &&
        get_or_default(context_.request_times, key, BootTime::min()) + timeout <= now &&
        tick_count_ % get_or_default(backoffs_, key).period_ticks == 0)
      keys.push_back(key);
  });
  return keys;
}

BootTime PositionProbe::poll(BootTime now) {
  const Ledger& ledger = context_.ledger;
  if (!context_.is_leader || ledger.settled_revision == ledger.state.version.revision) {
    query_.reset();
    processes_.clear();
    return BootTime::max();
  }
  if (now < next_query_time_) return next_query_time_;
  query_.reset();
  ++tick_count_;
  std::erase_if(backoffs_,
                [&](const auto& entry) { return entry.second.query_time + kLeaseDuration < now; });
  if (std::vector<PublicKey> keys = list_awaited_routers(now); !keys.empty()) {
    // Stopped routers must not fill every query.
    std::ranges::rotate(keys, keys.begin() + query_count_ * kMaxQueriedRouterCount % keys.size());
    keys.resize(std::min(keys.size(), kMaxQueriedRouterCount));
    for (const PublicKey& key : keys) {
      Backoff& backoff = backoffs_[key];
      backoff = {std::min(2 * backoff.period_ticks, kMaxPeriodTicks), now};
    }
    query_ = {.challenge = derive_challenge(challenge_secret_, ++query_count_),
              .routers = std::move(keys)};
    pending_queries_.insert_query(
        *query_, {context_.confirmations.get_round(), ledger.confirmed_revision, now}, now);
  }
  return next_query_time_ = now + kTickInterval;
}

void PositionProbe::serve_session(ConnectionId connection, const PublicKey& key,
                                  Session& session) const {
  if (query_ && std::exchange(session, query_count_) != query_count_ &&
      is_listed_witness(context_.ledger, key))
    context_.send_message(connection, *query_);
}

void PositionProbe::handle_report(const PositionReport& report, BootTime now) {
  const Ledger& ledger = context_.ledger;
  if (report.version.incarnation != ledger.state.version.incarnation ||
      report.version > ledger.state.version ||
      context_.certifier.contradicts_ledger(report.version, report.digest))
    return;
  const Revision revision = report.version.revision;
  for (const QueryContext& query : pending_queries_.match_report(report, ledger.state.id)) {
    const std::uint64_t delay_ticks = (now - query.time) / kTickInterval;
    backoffs_[report.router].period_ticks =
        std::min(std::bit_ceil(2 * delay_ticks), kMaxPeriodTicks);
    Process& process = processes_[report.router];
    if (process.id != report.process_id) process = {report.process_id};
    context_.confirmations.record_acknowledgement(ledger, report.router, revision, process.history);
    context_.confirmations.record_answer(report.router, query.round, process.history);
    context_.record_position(
        report.router, revision,
        std::min(query.confirmed_revision, report.max_settled_revision.value_or(revision)));
  }
}

}  // namespace zanmere
