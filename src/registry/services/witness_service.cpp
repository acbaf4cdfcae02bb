#include "registry/services/witness_service.h"

#include "base/error.h"
#include "base/search.h"
#include "lease/witnesses.h"
#include "ledger/progress/witness_sets.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSelectionInterval = 250ms;

}  // namespace

void WitnessService::record_acknowledgement(const PublicKey& key, WitnessSession& session,
                                            Revision revision) {
  context_.confirmations.record_acknowledgement(context_.ledger, key, revision, session.history);
}

void WitnessService::record_lease_request(const PublicKey& key, BootTime now) {
  context_.lease_reporter.record_reply(key, now);
  if (leases_) leases_->record_request(key, now);
}

void WitnessService::handle_report(const PublicKey& key, WitnessSession& session,
                                   const WitnessReport& report, BootTime now) {
  if (!std::exchange(session.is_awaiting_report, false))
    throw InputError("a witness report answers no query");
  context_.witness_probe.record_answer(key);
  context_.confirmations.record_answer(key, session.last_query.round, session.history);
  if (leases_)
    leases_->record_report(key, session.last_query.revision, read_witness_report(report, now));
}

void WitnessService::serve_session(ConnectionId connection, const PublicKey& key,
                                   WitnessSession& session) {
  if (!leases_ || session.is_awaiting_report) return;
  const Revision confirmed_revision = context_.ledger.confirmed_revision;
  const WitnessSession::Query query{context_.confirmations.get_round(),
                                    std::min(confirmed_revision, session.history.get_revision())};
  const bool helps_confirmation = query.round > session.last_query.round &&
                                  session.history.get_revision(query.round) > confirmed_revision;
  const bool helps_settlement = needs_reports_ && query.revision > session.last_query.revision;
  const bool is_due =
      helps_confirmation || helps_settlement || context_.witness_probe.is_awaited(key);
  if (!is_due || !leases_->is_recent_witness(key)) return;
  context_.send_message(connection, WitnessQuery{});
  session.last_query = query;
  session.is_awaiting_report = true;
}

WitnessService::Result WitnessService::poll(std::uint64_t term, BootTime now) {
  if (!context_.is_leader || std::exchange(term_, term) != term) leases_.reset();
  context_.witness_probe.expire_probes(now);
  if (!context_.is_leader) return {};
  if (!leases_) leases_.emplace(now);
  const Ledger& ledger = context_.ledger;
  leases_->observe_ledger(ledger, now);
  context_.lease_reporter.flush_report(*leases_);
  context_.confirmations.update_round(ledger, context_.positions);
  const auto settlement = leases_->compute_settlement(ledger, context_.positions, now);
  needs_reports_ = settlement.needs_reports;
  RecordProgress progress{
      .confirmed_revision = context_.confirmations.get_confirmed_revision(ledger),
      .settled_revision = settlement.settled_revision,
      .oldest_leased_revision = settlement.oldest_leased_revision};
  // The leader's heartbeats cause enough polls, so the selection needs no deadline.
  if (now >= next_selection_time_ && ledger.witness_sets.size() == 1) {
    next_selection_time_ = now + kSelectionInterval;
    progress.witness_selection = find_better_selection(now);
  }
  return {std::move(progress), settlement.next_deadline};
}

std::optional<WitnessSelection> WitnessService::find_better_selection(BootTime now) const {
  const AllianceState& state = context_.ledger.state;
  const std::vector<Witness>& witnesses = context_.ledger.witness_sets.back().witnesses;
  const GrantTimes& requests = leases_->get_requests();
  const auto has_renewed = [&](const PublicKey& key, bool is_border) {
    if (context_.witness_probe.has_timed_out(key, now)) return false;
    // At the start of a term, only the current witnesses are presumed to run.
    if (!requests.times.contains(key) && find_by(witnesses, &Witness::key, key) == nullptr)
      return false;
    return now < requests.get_time(key) + get_renewal_interval(is_border) + kMaxRequestDelay;
  };
  const auto is_running = [&](const Router& router) {
    return has_renewed(router.descriptor.signing_key, router.descriptor.control.has_value());
  };
  WitnessSelection selection = select_witnesses(state, is_running);
  selection.dropped_replica = select_dropped_replica(state, [&](const ServerAddress& replica) {
    return has_renewed(replica.key, /*is_border=*/false);
  });
  if (state.witness_selection &&
      selection.unstarted_routers == state.witness_selection->unstarted_routers &&
      list_witnesses(state, selection) == witnesses)
    return std::nullopt;
  const auto is_silent = [&](const Witness& witness) {
    const std::optional<RouterLocation> location = state.find_router(witness.key);
    return location ? !is_running(*location->router)
                    : !has_renewed(witness.key, /*is_border=*/false);
  };
  if (is_quorum(witnesses, is_silent)) return std::nullopt;
  return selection;
}

}  // namespace zanmere
