#include "cli/sync_runner.h"

#include "base/error.h"
#include "cli/difference.h"
#include "cli/life_cycle_commands.h"
#include "platform/clock.h"
#include "procedures/enforcement.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// How often the sync looks for a new revision while it waits for one, and otherwise.
constexpr Duration kBusyReadInterval = 250ms;
constexpr Duration kIdleReadInterval = 2s;
/// A concurrent change of the delegation can cause one refusal. Each is an entry of the registry's
/// log, so the interval of the retries doubles.
constexpr Duration kMinRetryInterval = 1s;
constexpr Duration kMaxRetryInterval = 15s;
/// A replica renews no lease while it applies a request, and each participant adds to that time.
constexpr std::size_t kMaxStepCount = 128;

std::string_view get_verb(SyncAction action) {
  constexpr std::array kVerbs{"register", "enforce", "withdraw"};
  return kVerbs.at(static_cast<std::size_t>(action));
}

std::string describe_step(const SyncStep& step) {
  if (step.prefixes.empty()) return step.participant + ": leave prefixes to other networks";
  return fmt::format(
      "{}: {} {}{}", step.participant, get_verb(step.action), to_string(step.prefixes.front()),
      step.prefixes.size() > 1 ? fmt::format(" and {} more prefixes", step.prefixes.size() - 1)
                               : "");
}

}  // namespace

SyncRunner::SyncRunner(const RegistrySession& session, SyncConfig config)
    : session_(session),
      config_(std::move(config)),
      stored_memory_(read_sync_memory(config_.state_file, session.get_descriptor().id)),
      planner_(config_, stored_memory_),
      cache_(config_.rtr_host, config_.rtr_port) {
  write_sync_memory(config_.state_file, stored_memory_);
}

const SyncRunner::Progress& SyncRunner::poll() try {
  const BootTime now = read_clocks().boot;
  const std::optional<CacheSnapshot> snapshot = cache_.poll(now);
  if (!snapshot) {
    progress_.wait_reason = fmt::format("the RPKI cache {}:{} {}", config_.rtr_host,
                                        config_.rtr_port, cache_.get_failure());
    if (cache_.has_failed()) connection_log_.report_state(progress_.wait_reason, false);
    return progress_;
  }
  if (snapshot->origins != origins_) {
    origins_ = snapshot->origins;
    planner_.set_records(*origins_, snapshot->confirmation_time);
    next_plan_time_ = now;
  }
  if (planner_.has_ended_timer(plan_time_, snapshot->confirmation_time)) next_plan_time_ = now;
  if (now < std::min(next_read_time_, next_plan_time_)) return progress_;

  const RegistrySession session = session_.renew_timeout();
  next_read_time_ = now + kIdleReadInterval;
  // The whole state can have millions of prefixes, so it is read only if it has changed.
  Ledger head = session.read_ledger({.address_scope = RangeSet()}).ledger;
  connection_log_.report_state("following the RPKI cache");
  if (ledger_ && ledger_->state.version == head.state.version) {
    head.state = std::move(ledger_->state);
    ledger_ = std::move(head);
  } else {
    ledger_ = session.read_ledger().ledger;
    next_plan_time_ = now;
  }
  progress_.revision = ledger_->state.version.revision;
  progress_.wait_reason = find_wait_reason(*ledger_, saved_revision_, unsettled_ranges_);
  if (now >= next_plan_time_) run_plan(session, *snapshot, now);
  if (progress_.wait_reason.empty() && !plan_.awaited_ranges.empty()) {
    progress_.wait_reason = fmt::format("waiting for the sync of another alliance to change {}",
                                        describe_ranges(plan_.awaited_ranges));
  }
  if (!progress_.wait_reason.empty()) {
    // A large state leaves the registry as much time as the sync has taken.
    const BootTime end_time = read_clocks().boot;
    next_read_time_ = end_time + std::clamp(end_time - now, kBusyReadInterval, kIdleReadInterval);
  }
  return progress_;
} catch (const RegistryUnavailableError& error) {
  progress_.wait_reason = error.what();
  connection_log_.report_state("the registry is unavailable", /*is_healthy=*/false);
  return progress_;
}

void SyncRunner::run_plan(const RegistrySession& session, const CacheSnapshot& snapshot,
                          BootTime now) {
  const AuditHead head =
      session.read_ledger({.include_audit_log = true, .address_scope = RangeSet()})
          .ledger.audit_head;
  planner_.read_relaxations(head.record_count, [&](std::uint64_t first_index, const auto& visit) {
    session.open_audit_chain(head, first_index)
        .visit_records([&](const AuditReader::Record& record) {
          if (record.entry.request)
            std::ranges::for_each(decode_request(*record.entry.request).changes, visit);
        });
  });
  // A step that the plan no longer has needs no retry.
  auto refusals = std::exchange(refusals_, {});
  plan_time_ = snapshot.confirmation_time;
  SyncPlan plan = planner_.make_plan(
      ledger_->state, plan_time_, [&](SyncAction action, const std::string& participant) {
        auto entry = refusals.extract({action, participant});
        return !entry.empty() &&
               now < refusals_.insert(std::move(entry)).position->second.retry_time;
      });
  store_memory();
  report_plan(plan);
  std::vector<SyncStep> steps = std::move(plan.steps);
  plan_ = std::move(plan);
  next_plan_time_ = steps.empty() ? now + kMaxRetryInterval : now;
  for (const auto& [key, refusal] : refusals_)
    next_plan_time_ = std::min(next_plan_time_, refusal.retry_time);
  if (!steps.empty()) progress_.wait_reason = "saving " + describe_step(steps.front());
  std::erase_if(steps, [&](SyncStep& step) { return !prepare_step(session, step); });
  for (std::size_t first = 0; first < steps.size(); first += kMaxStepCount)
    submit_steps(session,
                 std::span(steps).subspan(first, std::min(kMaxStepCount, steps.size() - first)));

  progress_.refusal = refusals_.empty() ? "" : refusals_.begin()->second.cause;
  for (const SyncParticipant& participant : config_.participants) {
    if (ledger_->state.find_participant(participant.name) == nullptr)
      progress_.refusal =
          fmt::format("alliance {} has no participant {}", ledger_->state.name, participant.name);
  }
}

bool SyncRunner::prepare_step(const RegistrySession& session, SyncStep& step) try {
  if (step.action != SyncAction::kEnforce) {
    refuse_cut_traffic(session.renew_timeout(), step.changes, "first run `prefix enforce`",
                       &ledger_->state);
    return true;
  }
  const LedgerReply reply = session.renew_timeout().read_ledger(
      {.address_scope = RangeSet(), .surveyed_change = std::get<SetStage>(step.changes.back())});
  if (!reply.survey) throw InputError("the registry's leader cannot ask routers for their traffic");
  if (!reply.survey->silent_nodes.empty() &&
      !is_enforced_member(ledger_->state, *ledger_->state.find_participant(step.participant))) {
    throw InputError(
        "{} has not reported which traffic it passes; start it, or run `prefix enforce`",
        reply.survey->silent_nodes.front());
  }
  const std::vector<Change> changes = prepare_enforcement(
      decide_traffic(*reply.survey, reply.ledger.state), "run `prefix enforce --force`");
  step.changes.insert(step.changes.begin(), changes.begin(), changes.end());
  return true;
} catch (const InputError& error) {
  record_refusal(step, error.what());
  return false;
}

void SyncRunner::submit_steps(const RegistrySession& session, std::span<const SyncStep> steps) {
  ChangeRequest request{"sync-" + generate_idempotency_key()};
  for (const SyncStep& step : steps)
    request.changes.insert(request.changes.end(), step.changes.begin(), step.changes.end());
  const ChangeResult result = session.renew_timeout().save_request(request);
  // The next plan shows whether the request has been saved.
  if (result.outcome == ChangeOutcome::kUnknown) throw RegistryUnavailableError(result.detail);
  if (result.outcome == ChangeOutcome::kRefused) {
    if (steps.size() == 1) return record_refusal(steps.front(), result.detail);
    submit_steps(session, steps.first(steps.size() / 2));
    return submit_steps(session, steps.subspan(steps.size() / 2));
  }
  ++progress_.saved_count;
  saved_revision_ = result.revision;
  std::vector<RangeSet> ranges{unsettled_ranges_};
  for (const SyncStep& step : steps) {
    refusals_.erase({step.action, step.participant});
    ranges.emplace_back(step.prefixes);
    log_info(fmt::format("revision {}: {}", result.revision, describe_step(step)));
  }
  unsettled_ranges_ = merge_sets(ranges);
}

void SyncRunner::record_refusal(const SyncStep& step, std::string cause) {
  cause = fmt::format("{} is refused: {}", describe_step(step), cause);
  Refusal& refusal = refusals_[{step.action, step.participant}];
  if (refusal.cause != cause) log_warning("alert: " + cause);
  const Duration interval =
      std::clamp(2 * refusal.retry_interval, kMinRetryInterval, kMaxRetryInterval);
  refusal = {std::move(cause), read_clocks().boot + interval, interval};
}

void SyncRunner::report_plan(const SyncPlan& plan) {
  for (const std::string& alert : plan.alerts) {
    if (!plan_.alerts.contains(alert)) log_warning("alert: " + alert);
  }
  for (const std::string& note : plan.notes) {
    if (!plan_.notes.contains(note)) log_info(note);
  }
}

void SyncRunner::store_memory() {
  if (planner_.get_memory() == stored_memory_) return;
  write_sync_memory(config_.state_file, planner_.get_memory());
  stored_memory_ = planner_.get_memory();
}

}  // namespace zanmere
