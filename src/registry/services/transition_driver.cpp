#include "registry/services/transition_driver.h"

#include <algorithm>

#include "base/search.h"
#include "ledger/addresses/transition_progress.h"
#include "ledger/addresses/transitions.h"
#include "tag/constants.h"

namespace zanmere {
namespace {

/// A trial is suspended when its routers have missed three lease renewals.
constexpr std::chrono::seconds kTrialTimeout{10};
constexpr std::chrono::seconds kTrialCheckInterval{2};
/// Limits how often a participant's routers clear `passes_until_enrolled`. Setting it is never
/// delayed, because it must block an enforcement. So each token admits two revisions.
constexpr RateLimit kSettingRate{.burst_count = 32, .interval = std::chrono::minutes(2)};

/// The time from the choice of a switch time until that time. A border that misses the revision is
/// unready before the first packet with a later stamp arrives, even from a clock that is ahead.
constexpr Duration kSwitchDelay = kBorderRenewalTimeout + kTimestampTolerance;

/// No router accepts a datagram that is older than the tolerance, or a stamp that is twice as old.
Duration get_grace_period(const Transition& transition) {
  return transition.switch_time ? kSwitchDelay + 2 * kTimestampTolerance : kTimestampTolerance;
}

}  // namespace

void TransitionDriver::observe_message(const PublicKey& router_key, ConnectionId connection,
                                       const Message& message, BootTime now) {
  RouterObservation& router = routers_[router_key];
  if (const auto* report = std::get_if<RouterReport>(&message)) {
    router.report = *report;
    context_.positions[router_key].is_detached = report->is_detached;
    router.report_connection = connection;
    compared_version_ = {};
  } else if (const auto* request = std::get_if<LeaseRequest>(&message)) {
    if (request->time) router.wall_offset = Instant{now, *request->time}.get_wall_offset();
  } else if (std::holds_alternative<Watch>(message) && router.report &&
             connection != router.report_connection) {
    // A restarted process acknowledges the state before it sends its first report.
    router.report->accepts_tags = false;
  }
  if (!std::holds_alternative<LeaseRequest>(message) &&
      find_by(context_.ledger.state.passing_routers, &PassingRouter::key, router_key) != nullptr)
    compared_version_ = {};
  if (router.report && router.report->accepts_tags) router.activity_time = now;
}

void TransitionDriver::observe_revoked_message(const PublicKey& router_key,
                                               const Message& message) {
  const auto* acknowledgement = std::get_if<Acknowledgement>(&message);
  // Only the acknowledgement of a state has a digest.
  if (acknowledgement == nullptr || acknowledgement->digest != Digest{}) return;
  routers_[router_key].revocation_version = acknowledgement->version;
  compared_version_ = {};
}

bool TransitionDriver::has_started_router(const Transition& transition) const {
  const Participant* member =
      context_.ledger.state.find_participant(transition.participant.value_or(ParticipantId{}));
  return member != nullptr && std::ranges::any_of(member->routers, [&](const Router& router) {
           const auto report = get_observation(router).report;
           const RouterPosition position =
               get_or_default(context_.positions, router.descriptor.signing_key);
           return router.is_settled() && report && report->accepts_tags &&
                  position.applied_revision >= transition.version.revision;
         });
}

void TransitionDriver::update_changed_settings(BootTime now) {
  changed_settings_.clear();
  setting_retry_time_ = BootTime::max();
  const AllianceState& state = context_.ledger.state;
  for (const PassingRouter& router : state.passing_routers) {
    const bool has_learned =
        state.find_router(router.key)
            ? get_or_default(context_.positions, router.key).applied_revision >=
                  router.revocation_revision
            : get_or_default(routers_, router.key).revocation_version >=
                  Version{state.version.incarnation, router.revocation_revision};
    if (has_learned) changed_settings_.push_back({router.id, false});
  }
  for (const Participant& participant : state.participants) {
    for (const Router& router : participant.routers) {
      const auto entry = routers_.find(router.descriptor.signing_key);
      if (entry == routers_.end() || !entry->second.report) continue;
      const bool passes = entry->second.report->passes_until_enrolled;
      bool& has_token = entry->second.has_setting_token;
      if (passes) has_token = false;
      if (passes == router.passes_until_enrolled) continue;
      if (!passes && !has_token)
        has_token = setting_limiter_.take_token(participant.id, kSettingRate, now);
      if (passes || has_token) {
        changed_settings_.push_back({router.id, passes});
      } else {
        setting_retry_time_ = now + kTrialCheckInterval;
      }
    }
  }
}

TransitionDriver::RouterObservation TransitionDriver::get_observation(const Router& router) const {
  return get_or_default(routers_, router.descriptor.signing_key);
}

std::vector<ParticipantId> TransitionDriver::list_stopped_members(BootTime now) const {
  const AllianceState& state = context_.ledger.state;
  if (!can_suspend_trials(state)) return {};
  const RangeSet trials = collect_settled_trials(state);
  const auto is_running = [&](const Router& router) {
    return get_observation(router).activity_time > now - kTrialTimeout;
  };
  std::vector<ParticipantId> members;
  for (const Participant& member : state.participants) {
    if (member.kind == ParticipantKind::kMember && member.owned.overlaps(trials) &&
        std::ranges::none_of(member.routers, is_running))
      members.push_back(member.id);
  }
  return members;
}

WallTime TransitionDriver::estimate_router_time(Instant now) const {
  std::vector<Duration> offsets{now.get_wall_offset()};
  visit_routers(context_.ledger.state, [&](const Router& router) {
    if (const auto offset = get_observation(router).wall_offset) offsets.push_back(*offset);
  });
  std::ranges::sort(offsets);
  return WallTime(now.boot.time_since_epoch() + offsets[offsets.size() / 2]);
}

BootTime TransitionDriver::poll(std::uint64_t term, Instant now) {
  const Ledger& ledger = context_.ledger;
  if (!context_.is_leader) {
    routers_.clear();
    next_trial_check_time_.reset();
    return BootTime::max();
  }
  if (ledger.state.active_version < kLifeCycleVersion && std::exchange(upgrade_term_, term) != term)
    context_.propose_command(UpgradeRules{});

  RecordObservations observations;
  if (std::exchange(compared_version_, ledger.state.version) != ledger.state.version ||
      now.boot >= setting_retry_time_)
    update_changed_settings(now.boot);
  observations.router_settings = changed_settings_;

  // The leader's heartbeats cause enough polls, so this check needs no deadline.
  if (!next_trial_check_time_) next_trial_check_time_ = now.boot + kTrialTimeout;
  if (now.boot >= *next_trial_check_time_) {
    // If this process was paused, the routers first need time to renew their leases.
    const bool was_paused = now.boot >= *next_trial_check_time_ + kTrialCheckInterval;
    next_trial_check_time_ = now.boot + (was_paused ? kTrialTimeout : kTrialCheckInterval);
    if (auto members = list_stopped_members(now.boot); !members.empty() && !was_paused)
      context_.propose_command(RecordObservations{.stopped_members = std::move(members)});
  }

  BootTime next_deadline = BootTime::max();
  auto earlier_deadlines = std::exchange(grace_deadlines_, {});
  for (const Transition& transition : ledger.state.transitions) {
    if (!transition.has_timer() || !is_transition_due(ledger, transition)) continue;
    const TransitionKey key = transition.get_key();
    if (transition.end != TransitionEnd::kGracePeriod) {
      if (transition.end == TransitionEnd::kSwitchTime || has_started_router(transition))
        observations.elapsed_transitions.push_back(key);
      continue;
    }
    const BootTime deadline =
        earlier_deadlines.emplace(key, now.boot + get_grace_period(transition)).first->second;
    grace_deadlines_[key] = deadline;
    if (now.boot >= deadline) {
      observations.elapsed_transitions.push_back(key);
    } else {
      next_deadline = std::min(next_deadline, deadline);
    }
  }
  const bool is_new =
      std::exchange(proposal_, {term, observations}) != std::pair(term, observations);
  if (!is_new || observations == RecordObservations{}) return next_deadline;
  if (std::ranges::count(observations.elapsed_transitions, TransitionEnd::kSwitchTime,
                         &TransitionKey::end) > 0)
    observations.switch_time = estimate_router_time(now) + kSwitchDelay;
  context_.propose_command(observations);
  return next_deadline;
}

}  // namespace zanmere
