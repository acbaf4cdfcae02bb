#include "control/router_agent.h"

#include <algorithm>

#include "base/search.h"

namespace zanmere {

RouterAgent::RouterAgent(const SigningKey& signing_key,
                         const std::vector<AllianceAgentConfig>& configs, Transport& transport,
                         Enforcer& enforcer, std::uint64_t random_seed)
    : transport_(transport), enforcer_(enforcer), witness_server_(agents_, transport) {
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
  for (AllianceAgent& agent : agents_) deadline = std::min(deadline, agent.poll(now));
  update_authorization(now);
  if (agents_.size() == 1) deadline = std::min(deadline, send_report(now.boot));
  witness_server_.poll(now.boot);
  return deadline;
}

BootTime RouterAgent::send_report(BootTime now) {
  const BootTime acceptance_time =
      tag_acceptance_time_.emplace(tag_acceptance_time_.value_or(now + kRouterStartDelay));
  report_.accepts_tags = now >= acceptance_time;
  const Subscription& subscription = agents_.front().get_subscription();
  const auto leader = subscription.get_leader_connection();
  const std::pair current(subscription.get_leader_change_count(), report_);
  if (leader && std::exchange(sent_report_, current) != current)
    transport_.send(*leader, encode_message(report_));
  return report_.accepts_tags ? BootTime::max() : acceptance_time;
}

void RouterAgent::update_authorization(Instant now) {
  Authorization authorization{BootTime::max(), authorization_.reference_wall_offset};
  std::vector<Duration> offsets;
  for (AllianceAgent& agent : agents_) {
    const AllianceAgentStatus status = agent.get_status();
    authorization.lease_deadline = std::min(authorization.lease_deadline, status.lease_deadline);
    const Subscription& subscription = agent.get_subscription();
    const Revocation revocation = subscription.get_revocation().value_or(Revocation{});
    authorization.is_removed |= status.side == Side::kUpper && revocation.is_participant_removed;
    authorization.has_left |= revocation.has_left;
    std::ranges::copy(subscription.list_clock_offsets(), std::back_inserter(offsets));
  }
  if (const auto offset = find_majority_offset(std::move(offsets), now.get_wall_offset())) {
    authorization.reference_wall_offset = offset;
  }
  if (std::exchange(authorization_, authorization) != authorization)
    enforcer_.set_authorization(authorization);
}

std::vector<AllianceAgentStatus> RouterAgent::get_status() const {
  return transform_elements(agents_, &AllianceAgent::get_status);
}

}  // namespace zanmere
