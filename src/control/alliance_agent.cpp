#include "control/alliance_agent.h"

#include <algorithm>

#include "base/search.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// How long the registry has to answer after a start, before the witnesses are asked.
constexpr Duration kStartupRegistryTimeout = 1s;
/// The router backs off once the registry has been overdue for this time. It has its first lease
/// from the witnesses by then, and a short outage of the registry is over.
constexpr Duration kBackoffDelay = 6s;

}  // namespace

AllianceAgent::AllianceAgent(const SigningKey& own_key, const AllianceAgentConfig& config,
                             Duration renewal_interval, Transport& transport, Enforcer& enforcer,
                             std::uint64_t random_seed)
    : own_key_(own_key),
      side_(config.side),
      renewal_interval_(renewal_interval),
      transport_(transport),
      enforcer_(enforcer),
      collector_(own_key, renewal_interval, random_seed),
      process_id_(random_seed),
      subscription_(
          own_key.public_key, config.descriptor, transport,
          [this, &enforcer](const SignedStatePointer& state) {
            enforcer.install_state(side_, state);
            const SignedStatePointer& previous = subscription_.get_state();
            offer_deadlines_.record_state(previous ? &previous->state : nullptr, state->state);
            subscription_.set_max_settled_revision(offer_deadlines_.get_max_settled_revision());
            collector_.set_state(state->state);
            roles_.clear();
          },
          random_seed) {
  subscription_.set_message_handler(std::bind_front(&AllianceAgent::handle_witness_message, this));
  if (config.stored_state) subscription_.adopt_state(config.stored_state);
}

BootTime AllianceAgent::poll(Instant now, bool needs_every_clock) {
  if (!start_time_) start_time_ = attestations_.min_time = now.boot;
  const auto read_time = subscription_.get_read_time();
  const BootTime fallback_time =
      read_time ? *read_time + 2 * renewal_interval_ : *start_time_ + kStartupRegistryTimeout;
  is_registry_overdue_ = now.boot >= fallback_time;
  const bool is_registered = !subscription_.is_revoked();
  const bool is_backing_off = now.boot >= fallback_time + kBackoffDelay && !needs_every_clock;
  // A border must renew within `kBorderRenewalTimeout`. A member router keeps the margin with
  // which it first asks the witnesses.
  const bool is_border = renewal_interval_ == kBorderRenewalInterval;
  const Duration witness_interval = (is_backing_off && !is_border ? 2 : 1) * renewal_interval_;
  collector_.set_renewal_interval(witness_interval);
  const BootTime offer_deadline = offer_deadlines_.poll(now.boot);
  subscription_.set_max_settled_revision(offer_deadlines_.get_max_settled_revision());
  BootTime deadline = subscription_.poll(
      now.boot, {.needs_every_server = is_registered && (is_registry_overdue_ || needs_every_clock),
                 .uses_witnesses = is_registered,
                 .is_witness = is_registered && find_witness(own_key_.public_key) != nullptr,
                 .renewal_interval = renewal_interval_,
                 .backoff_intervals = is_backing_off ? std::optional(BackoffIntervals{
                                                           .replica = 4 * renewal_interval_,
                                                           .witness = witness_interval,
                                                           .connection = 2 * renewal_interval_})
                                                     : std::nullopt,
                 .wall_offset = now.get_wall_offset()});

  extend_lease(subscription_.get_read_time(), LeaseSource::kRegistry);
  if (subscription_.is_revoked()) {
    lease_deadline_ = BootTime::min();
  } else if (is_registry_overdue_) {
    deadline = std::min(deadline, ask_witnesses(fallback_time, now.boot));
  } else {
    deadline = std::min(deadline, fallback_time);
  }
  if (now.boot >= lease_deadline_) lease_source_ = LeaseSource::kNone;
  return std::min(deadline, offer_deadline);
}

BootTime AllianceAgent::ask_witnesses(BootTime start_time, BootTime now) {
  std::vector<WitnessConnection> connections = subscription_.list_witness_connections();
  const Witness* own = find_witness(own_key_.public_key);
  if (own != nullptr && own->kind == WitnessKind::kPrimary)
    connections.push_back({own->key, kLocalConnection});
  const auto result = collector_.poll(connections, may_attest(), start_time, now);
  if (result.request && result.connection == kLocalConnection) {
    local_request_ = result.request;
  } else if (result.request) {
    transport_.send(result.connection, encode_message(*result.request));
  }
  extend_lease(result.quorum_time, LeaseSource::kWitnesses);
  return result.next_deadline;
}

void AllianceAgent::extend_lease(std::optional<BootTime> start_time, LeaseSource source) {
  if (!start_time || *start_time + kLeaseDuration <= lease_deadline_) return;
  lease_deadline_ = *start_time + kLeaseDuration;
  lease_source_ = source;
}

AllianceAgentStatus AllianceAgent::get_status() const {
  return {.side = side_,
          .alliance_name = subscription_.get_descriptor().name,
          .state = subscription_.get_state(),
          .lease_deadline = lease_deadline_,
          .lease_source = lease_source_,
          .is_registry_connected = subscription_.get_leader_connection().has_value(),
          .is_attesting = may_attest() && find_witness(own_key_.public_key) != nullptr,
          .is_removed = subscription_.is_revoked(),
          .last_error = subscription_.get_last_error()};
}

bool AllianceAgent::is_authorized(const PublicKey& key) {
  if (roles_.empty() && subscription_.get_state())
    roles_ = list_client_roles(subscription_.get_state()->state);
  return roles_.contains(key);
}

const Witness* AllianceAgent::find_witness(const PublicKey& key) const {
  return find_by(collector_.get_witnesses(), &Witness::key, key);
}

std::optional<Version> AllianceAgent::attest_version(const PublicKey& requester, BootTime now) {
  if (!may_attest()) return std::nullopt;
  attestations_.record_grant(requester, now);
  return subscription_.get_state()->state.version;
}

void AllianceAgent::attest_to_all(ConnectionId connection, const SharedAttestationRequest& shared,
                                  BootTime now) {
  check_limit(shared.requests.size(), kMaxSharedRequestCount, "requests of one attestation");
  if (!may_attest()) return;
  for (const AttestationRequest& request : shared.requests)
    attestations_.record_grant(request.requester, now);
  transport_.send(connection,
                  encode_message(sign_attestation(
                      {.challenge = compute_shared_challenge(shared.requests)},
                      subscription_.get_state()->state, own_key_, AttestationKind::kShared)));
}

void AllianceAgent::handle_position_query(ConnectionId connection, const PositionQuery& query,
                                          BootTime now) {
  relayed_queries_.insert_query(query, connection, now);
  local_queries_.push_back(query);
  report_position(connection, query);
}

void AllianceAgent::report_position(ConnectionId connection, const PositionQuery& query) {
  if (!subscription_.get_state() || std::ranges::count(query.routers, own_key_.public_key) == 0)
    return;
  const StateCertificate& current = subscription_.get_state()->certificate;
  const PositionReport report{.challenge = query.challenge,
                              .process_id = process_id_,
                              .version = current.version,
                              .digest = current.digest,
                              .max_settled_revision = offer_deadlines_.get_max_settled_revision()};
  transport_.send(connection, encode_message(sign_position(report, current.alliance, own_key_)));
}

void AllianceAgent::relay_position_report(const PositionReport& report) {
  for (const ConnectionId connection :
       relayed_queries_.match_report(report, subscription_.get_descriptor().id))
    transport_.send(connection, encode_message(report));
}

bool AllianceAgent::handle_witness_message(ConnectionId connection, const Message& message,
                                           BootTime now) {
  if (std::holds_alternative<WitnessQuery>(message)) {
    transport_.send(connection, encode_message(make_witness_report(attestations_, now)));
  } else if (const auto* request = std::get_if<AttestationRequest>(&message)) {
    if (!attest_version(request->requester, now)) return true;
    const AllianceState& state = subscription_.get_state()->state;
    transport_.send(connection, encode_message(sign_attestation(*request, state, own_key_)));
  } else if (const auto* attestation = std::get_if<Attestation>(&message)) {
    collector_.handle_attestation(connection, *attestation);
  } else if (const auto* shared_request = std::get_if<SharedAttestationRequest>(&message)) {
    attest_to_all(connection, *shared_request, now);
  } else if (const auto* shared = std::get_if<SharedAttestations>(&message)) {
    collector_.handle_attestations(connection, *shared);
  } else if (const auto* query = std::get_if<PositionQuery>(&message)) {
    if (connection != subscription_.get_leader_connection()) {
      report_position(connection, *query);
      return true;
    }
    handle_position_query(connection, *query, now);
    for (const PublicKey& key : query->routers) {
      if (const auto server = subscription_.find_witness_connection(key))
        transport_.send(*server, encode_message(*query));
    }
  } else if (const auto* report = std::get_if<PositionReport>(&message)) {
    relay_position_report(*report);
  } else if (const auto* traffic_request = std::get_if<TrafficRequest>(&message)) {
    transport_.send(connection,
                    encode_message(TrafficReply{.query_id = traffic_request->query_id,
                                                .survey = {enforcer_.list_unlisted_traffic()}}));
  } else if (const auto* health_request = std::get_if<HealthRequest>(&message)) {
    transport_.send(connection, encode_message(HealthReply{.query_id = health_request->query_id,
                                                           .health = enforcer_.get_health()}));
  } else {
    return false;
  }
  return true;
}

}  // namespace zanmere
