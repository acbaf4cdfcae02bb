#include "control/router_agent.h"

#include <algorithm>

#include "alliance/state_encoding.h"
#include "base/search.h"

namespace zanmere {

RouterAgent::RouterAgent(const SigningKey& signing_key,
                         const std::vector<AllianceAgentConfig>& configs, Transport& transport,
                         Enforcer& enforcer, std::uint64_t random_seed, WallTime previous_time)
    : own_key_(signing_key.public_key),
      transport_(transport),
      enforcer_(enforcer),
      witness_server_(agents_, transport),
      clock_reference_(previous_time) {
  const Duration renewal_interval = get_renewal_interval(/*is_border=*/configs.size() > 1);
  for (const AllianceAgentConfig& config : configs) {
    agents_.emplace_back(signing_key, config, renewal_interval, transport, enforcer, random_seed++);
  }
}

void RouterAgent::handle_accept(ConnectionId connection, const PublicKey& key, Instant now) {
  witness_server_.handle_accept(connection, key, now.boot);
}

void RouterAgent::handle_message(ConnectionId connection, ByteView message, Instant now) {
  for (AllianceAgent& agent : agents_) {
    if (agent.get_subscription().handle_message(connection, message, now.boot)) return;
  }
  witness_server_.handle_message(connection, message, now);
}

void RouterAgent::handle_close(ConnectionId connection, Instant now) {
  for (AllianceAgent& agent : agents_) {
    if (agent.get_subscription().handle_close(connection, now.boot)) return;
  }
  witness_server_.handle_close(connection);
}

BootTime RouterAgent::poll(Instant now) {
  BootTime deadline = BootTime::max();
  const bool needs_every_clock =
      (authorization_.has_lease(now) && !clock_reference_.is_confirmed()) ||
      has_clock_mismatch(list_clock_groups(), now.get_wall_offset());
  for (AllianceAgent& agent : agents_)
    deadline = std::min(deadline, agent.poll(now, needs_every_clock));
  deadline = std::min(deadline, update_authorization(now));
  deadline = std::min(deadline, send_report(now.boot));
  if (agents_.size() > 1) {
    Subscription& first = agents_.front().get_subscription();
    Subscription& second = agents_.back().get_subscription();
    first.relay_successions(second, now.boot);
    second.relay_successions(first, now.boot);
    update_grant_notice();
  }
  return std::min(deadline, witness_server_.poll(now.boot));
}

void RouterAgent::update_grant_notice() {
  const bool is_first_lower = agents_.front().get_status().side == Side::kLower;
  AllianceAgent& lower_agent = is_first_lower ? agents_.front() : agents_.back();
  const Subscription& upper =
      (is_first_lower ? agents_.back() : agents_.front()).get_subscription();
  const AllianceState& lower_state =
      get_state_or_empty(lower_agent.get_subscription().get_state().get()).state;
  const AllianceState& upper_state =
      get_state_or_empty(upper.is_revoked() ? nullptr : upper.get_state().get()).state;
  const auto inputs = std::tie(lower_state.version, upper_state.version, upper.get_grant_notice());
  if (notice_inputs_ == inputs) return;
  notice_inputs_ = inputs;
  witness_server_.set_grant_notice(
      lower_agent,
      derive_grant_notice(lower_state, upper_state, own_key_, upper.get_grant_notice()));
}

std::shared_ptr<const RangeSet> RouterAgent::find_missed_ranges() {
  const Subscription& subscription = agents_.front().get_subscription();
  const RangeSet& ranges = subscription.get_grant_notice().missed_ranges;
  // The witnesses of a root are no borders of its own.
  if (ranges.empty() || !get_state_or_empty(subscription.get_state().get()).state.delegation)
    return nullptr;
  const auto& previous = authorization_.missed_ranges;
  return previous && *previous == ranges ? previous : std::make_shared<const RangeSet>(ranges);
}

BootTime RouterAgent::send_report(BootTime now) {
  const BootTime acceptance_time =
      tag_acceptance_time_.emplace(tag_acceptance_time_.value_or(now + kRouterStartDelay));
  report_.accepts_tags = agents_.size() == 1 && now >= acceptance_time && enforcer_.is_reachable();
  AllianceAgent* upper_agent = &agents_.front();
  for (AllianceAgent& agent : agents_) {
    const AllianceAgentStatus status = agent.get_status();
    if (status.side == Side::kUpper) {
      upper_agent = &agent;
    } else {
      report_.is_detached = status.state && !status.state->state.delegation;
    }
  }
  const Subscription& subscription = upper_agent->get_subscription();
  const auto leader = subscription.get_leader_connection();
  const std::pair current(subscription.get_leader_change_count(), report_);
  if (leader && std::exchange(sent_report_, current) != current)
    transport_.send(*leader, encode_message(report_));
  return now >= acceptance_time ? BootTime::max() : acceptance_time;
}

std::vector<ClockGroup> RouterAgent::list_clock_groups() {
  std::vector<ClockGroup> groups;
  for (AllianceAgent& agent : agents_)
    std::ranges::move(agent.get_subscription().list_clock_groups(), std::back_inserter(groups));
  return groups;
}

bool RouterAgent::is_listed_as_departed(const SignedState* state) {
  if (state == nullptr || agents_.size() > 1) return false;
  if (std::exchange(examined_version_, state->state.version) != state->state.version) {
    const auto location = state->state.find_router(own_key_);
    has_left_ = location && location->participant->has_left();
  }
  return has_left_;
}

BootTime RouterAgent::update_authorization(Instant now) {
  Authorization authorization{.lease_deadline = BootTime::max(),
                              .epoch_key_deadlines = authorization_.epoch_key_deadlines};
  for (AllianceAgent& agent : agents_) {
    const AllianceAgentStatus status = agent.get_status();
    authorization.lease_deadline = std::min(authorization.lease_deadline, status.lease_deadline);
    if (status.state && status.state->state.active_version < kReceiverNonceVersion)
      authorization.epoch_key_deadlines[static_cast<std::size_t>(status.side)] =
          status.lease_deadline;
    const Subscription& subscription = agent.get_subscription();
    const Revocation revocation = subscription.get_revocation().value_or(Revocation{});
    authorization.is_removed |= status.side == Side::kUpper && revocation.is_participant_removed;
    authorization.is_revoked |= status.is_removed;
    authorization.has_left |= revocation.has_left || is_listed_as_departed(status.state.get());
  }
  const BootTime deadline = clock_reference_.update_offset(
      list_clock_groups(), authorization.has_lease(now), enforcer_.is_reachable(), now);
  authorization.reference_wall_offset = clock_reference_.get_offset();
  if (const auto offset = authorization.reference_wall_offset) {
    WallTime end;
    for (AllianceAgent& agent : agents_)
      end = std::max(end, agent.get_subscription().find_repeated_time_end(*offset));
    clock_reference_.record_reported_step(end, authorization.has_lease(now), now.boot);
  }
  authorization.reference_step = clock_reference_.get_backward_step();
  authorization.last_correct_wall_offset = clock_reference_.get_last_correct_offset();
  authorization.clock_history = clock_reference_.get_history();
  witness_server_.set_repeated_time_end(authorization.clock_history.repeated_time_end);
  if (agents_.size() == 1) authorization.missed_ranges = find_missed_ranges();
  if (std::exchange(authorization_, authorization) != authorization)
    enforcer_.set_authorization(authorization);
  return deadline;
}

std::vector<AllianceAgentStatus> RouterAgent::get_status() const {
  return transform_elements(agents_, &AllianceAgent::get_status);
}

}  // namespace zanmere
