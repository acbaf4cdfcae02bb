#include "control/witness_server.h"

#include <algorithm>

#include "base/error.h"

namespace zanmere {

/// Bounds the signatures that one key causes. A border can ask in two alliances.
constexpr RateLimit kRequestRate{.burst_count = 8, .interval = std::chrono::milliseconds(250)};
constexpr std::chrono::milliseconds kStateRequestInterval{250};
constexpr std::size_t kMaxStateRequestCount = 8;

namespace {

bool shares_attestations(AllianceAgent& agent) {
  return agent.get_subscription().get_state()->state.active_version >= kSharedAttestationVersion;
}

}  // namespace

void WitnessServer::handle_accept(ConnectionId connection, const PublicKey& key, BootTime now) {
  if (std::ranges::none_of(agents_,
                           [&](AllianceAgent& agent) { return agent.is_authorized(key); })) {
    return deny_access(connection);
  }
  transport_.admit(connection, kClientKeyLimits);
  clients_.insert(connection, key, now);
}

void WitnessServer::handle_message(ConnectionId connection, ByteView message, Instant now) {
  Client* client = clients_.find(connection);
  if (client == nullptr) return;
  client->last_activity_time = now.boot;
  try {
    if (const auto decoded = decode_known_message(message, kMaxRouterElementCount))
      dispatch_message(connection, *client, *decoded, now);
  } catch (const InputError&) {
    clients_.close(connection);
  }
}

void WitnessServer::handle_close(ConnectionId connection) {
  for (AllianceAgent& agent : agents_) agent.get_subscription().remove_state_source(connection);
  clients_.close(connection);
}

void WitnessServer::dispatch_message(ConnectionId connection, Client& client,
                                     const Message& message, Instant now) {
  const auto* watch = std::get_if<Watch>(&message);
  const auto* standby = std::get_if<Standby>(&message);
  const bool was_watching = client.feed.version && !client.is_on_standby;
  if (watch != nullptr || standby != nullptr) {
    if (client.agent == nullptr)
      client.agent = find_agent(watch != nullptr ? watch->alliance : standby->alliance);
    client.is_on_standby = standby != nullptr;
    client.supported_version =
        (watch != nullptr ? watch->release : standby->release).supported_version;
  }
  if (client.agent == nullptr || !client.agent->is_authorized(client.key))
    return deny_access(connection);
  if (!check_version(connection, client)) return clients_.close(connection);

  if (const auto* request = std::get_if<LeaseRequest>(&message)) {
    LeaseReply reply{request->nonce, now.wall, client.agent->attest_version(client.key, now.boot)};
    reply.repeated_time_end = repeated_time_end_;
    transport_.send(connection, encode_message(reply));
  } else if (const auto* attestation_request = std::get_if<AttestationRequest>(&message)) {
    relay_request(connection, client, attestation_request->challenge, now.boot);
  } else if (const auto* attestation = std::get_if<Attestation>(&message)) {
    relay_attestation(client, *attestation, now.boot);
  } else if (const auto* query = std::get_if<PositionQuery>(&message)) {
    if (query_limiter_.take_token(client.key, kRequestRate, now.boot))
      client.agent->handle_position_query(connection, *query, now.boot);
  } else if (const auto* report = std::get_if<PositionReport>(&message)) {
    client.agent->relay_position_report(*report);
  } else if (standby == nullptr) {
    Subscription& subscription = client.agent->get_subscription();
    // A repeated `Watch` is the keep-alive of a client that waits for this overloaded server.
    if (watch != nullptr && !was_watching)
      subscription.send_watch(connection, client.agent->has_fresh_lease(now));
    subscription.exchange_state({connection, client.key, StateSource::Kind::kClient}, client.feed,
                                message, now.boot);
  }
}

AllianceAgent* WitnessServer::find_agent(const AllianceId& alliance) {
  for (AllianceAgent& agent : agents_) {
    if (agent.get_subscription().get_descriptor().id == alliance) return &agent;
  }
  return nullptr;
}

std::map<ConnectionId, PublicKey> WitnessServer::list_auxiliary_clients(
    const AllianceAgent& agent) const {
  std::map<ConnectionId, PublicKey> keys;
  for (const auto& [connection, client] : clients_) {
    const Witness* witness = client.agent == &agent ? agent.find_witness(client.key) : nullptr;
    if (witness != nullptr && witness->kind != WitnessKind::kPrimary) keys[connection] = client.key;
  }
  return keys;
}

std::vector<PublicKey> WitnessServer::broadcast_request(const AllianceAgent& agent,
                                                        const AttestationRequest& request) {
  std::vector<PublicKey> keys;
  for (const auto& [connection, key] : list_auxiliary_clients(agent)) {
    if (key == request.requester) continue;
    transport_.send(connection, encode_message(request));
    keys.push_back(key);
  }
  return keys;
}

void WitnessServer::relay_request(ConnectionId connection, Client& requester,
                                  const Digest& challenge, BootTime now) {
  if (!request_limiter_.take_token(requester.key, kRequestRate, now)) return;
  if (shares_attestations(*requester.agent))
    return relays_[requester.agent].enqueue_request(connection, {requester.key, challenge}, now);
  for (const PublicKey& key : broadcast_request(*requester.agent, {requester.key, challenge})) {
    int& awaited_count = requester.awaited_counts[key];
    awaited_count = std::min(awaited_count + 1, kRequestRate.burst_count);
  }
}

void WitnessServer::relay_attestation(const Client& witness, const Attestation& attestation,
                                      BootTime now) {
  if (attestation.witness != witness.key) throw InputError("an attestation names another witness");
  if (relays_[witness.agent].handle_attestation(attestation, now)) return;
  witness.agent->handle_local_attestation(attestation);
  for (auto& [connection, client] : clients_) {
    if (client.key != attestation.request.requester || client.agent != witness.agent) continue;
    const auto awaited = client.awaited_counts.find(witness.key);
    if (awaited == client.awaited_counts.end()) continue;
    if (--awaited->second == 0) client.awaited_counts.erase(awaited);
    transport_.send(connection, encode_message(attestation));
  }
}

BootTime WitnessServer::poll_relay(AllianceAgent& agent, BootTime now) {
  AttestationRelay& relay = relays_[&agent];
  if (const auto request = agent.take_local_request()) {
    if (shares_attestations(agent)) {
      relay.enqueue_request(kLocalConnection, *request, now);
    } else {
      broadcast_request(agent, *request);
    }
  }
  if (relay.is_round_due(now)) {
    const std::map<ConnectionId, PublicKey> witnesses = list_auxiliary_clients(agent);
    std::set<PublicKey> keys;
    for (const auto& [connection, key] : witnesses) keys.insert(key);
    for (const SharedAttestationRequest& request : relay.start_rounds(keys, now)) {
      for (const auto& [connection, key] : witnesses)
        transport_.send(connection, encode_message(request));
    }
  }
  bool has_local_reply = false;
  for (const AttestationRelay::Reply& reply : relay.take_replies(now)) {
    if (reply.connection == kLocalConnection) {
      agent.handle_local_attestations(reply.attestations);
      has_local_reply = true;
    } else {
      transport_.send(reply.connection, encode_message(reply.attestations));
    }
  }
  return has_local_reply ? now : relay.get_deadline();
}

void WitnessServer::relay_position_query(const AllianceAgent& agent, const PositionQuery& query) {
  for (const auto& [connection, client] : clients_) {
    if (client.agent == &agent && std::ranges::count(query.routers, client.key) > 0)
      transport_.send(connection, encode_message(query));
  }
}

void WitnessServer::request_states(BootTime now) {
  std::vector<std::pair<BootTime, ConnectionId>> candidates;
  for (const auto& [connection, client] : clients_) {
    if (client.is_on_standby && client.agent->is_registry_overdue())
      candidates.emplace_back(client.state_request_time, connection);
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), kMaxStateRequestCount));
  for (const auto& [time, connection] : candidates) {
    Client& client = *clients_.find(connection);
    client.state_request_time = now;
    client.agent->get_subscription().send_watch(connection);
  }
}

bool WitnessServer::check_version(ConnectionId connection, const Client& client) {
  const ProtocolVersion version =
      client.agent->get_subscription().get_state()->state.active_version;
  if (client.supported_version >= version) return true;
  transport_.send(connection, encode_message(VersionRefusal{.active_version = version}));
  return false;
}

void WitnessServer::deny_access(ConnectionId connection) {
  transport_.send(connection, encode_message(AccessDenied{}));
  clients_.close(connection);
}

void WitnessServer::set_grant_notice(const AllianceAgent& agent, GrantNotice notice) {
  notice_agent_ = &agent;
  notice_ = std::move(notice);
}

BootTime WitnessServer::poll(BootTime now) {
  BootTime deadline = BootTime::max();
  for (AllianceAgent& agent : agents_) {
    deadline = std::min(deadline, poll_relay(agent, now));
    for (const PositionQuery& query : agent.take_position_queries())
      relay_position_query(agent, query);
  }
  clients_.serve_clients(now, [this](ConnectionId connection, Client& client) {
    if (client.agent == nullptr) return true;
    if (!client.agent->is_authorized(client.key) || !check_version(connection, client))
      return false;
    if (client.agent == notice_agent_ && client.sent_notice != notice_) {
      client.sent_notice = notice_;
      transport_.send(connection, encode_message(notice_));
    }
    if (!client.is_on_standby)
      client.agent->get_subscription().get_publisher().send_update(connection, client.feed);
    return true;
  });
  if (now >= next_state_request_time_) {
    request_states(now);
    next_state_request_time_ = now + kStateRequestInterval;
  }
  return deadline;
}

}  // namespace zanmere
