#include "registry/transition_driver.h"

#include <algorithm>

#include "ledger/transition_progress.h"
#include "tag/constants.h"

namespace zanmere {

void TransitionDriver::record_report(const PublicKey& router_key, const RouterReport& report) {
  reports_[router_key] = report;
  compared_version_ = {};
}

bool TransitionDriver::has_started_router(const Transition& transition) const {
  const Participant* member =
      context_.ledger.state.find_participant(transition.participant.value_or(ParticipantId{}));
  return member != nullptr && std::ranges::any_of(member->routers, [&](const Router& router) {
           const auto report = reports_.find(router.descriptor.signing_key);
           const auto position = context_.positions.find(router.descriptor.signing_key);
           return router.is_settled() && report != reports_.end() && report->second.accepts_tags &&
                  position != context_.positions.end() &&
                  position->second.applied_revision >= transition.version.revision;
         });
}

std::vector<RouterSetting> TransitionDriver::list_changed_settings() const {
  std::vector<RouterSetting> settings;
  for (const Participant& participant : context_.ledger.state.participants) {
    for (const Router& router : participant.routers) {
      const auto report = reports_.find(router.descriptor.signing_key);
      if (report != reports_.end() &&
          report->second.passes_until_enrolled != router.passes_until_enrolled) {
        settings.push_back({router.id, report->second.passes_until_enrolled});
      }
    }
  }
  return settings;
}

BootTime TransitionDriver::poll(std::uint64_t term, BootTime now) {
  const Ledger& ledger = context_.ledger;
  if (!context_.is_leader) {
    reports_.clear();
    return BootTime::max();
  }
  if (ledger.state.active_version < kLifeCycleVersion && std::exchange(upgrade_term_, term) != term)
    context_.propose_command(UpgradeRules{});

  RecordObservations observations;
  if (std::exchange(compared_version_, ledger.state.version) != ledger.state.version)
    changed_settings_ = list_changed_settings();
  observations.router_settings = changed_settings_;

  BootTime next_deadline = BootTime::max();
  auto earlier_deadlines = std::exchange(grace_deadlines_, {});
  for (const Transition& transition : ledger.state.transitions) {
    if (!transition.has_timer() || !is_transition_due(ledger, transition)) continue;
    const TransitionKey key = transition.get_key();
    if (transition.end == TransitionEnd::kRouterStart) {
      if (has_started_router(transition)) observations.elapsed_transitions.push_back(key);
      continue;
    }
    // No router accepts an older datagram.
    const BootTime deadline =
        earlier_deadlines.emplace(key, now + kTimestampTolerance).first->second;
    grace_deadlines_[key] = deadline;
    if (now >= deadline) {
      observations.elapsed_transitions.push_back(key);
    } else {
      next_deadline = std::min(next_deadline, deadline);
    }
  }
  const bool is_new =
      std::exchange(proposal_, {term, observations}) != std::pair(term, observations);
  if (is_new && observations != RecordObservations{}) context_.propose_command(observations);
  return next_deadline;
}

}  // namespace zanmere
