// How a subscription requests leases, and what their replies prove (see subscription.h).

#include <algorithm>

#include "alliance/ancestry.h"
#include "alliance/state_encoding.h"
#include "base/error.h"
#include "base/search.h"
#include "control/subscription.h"
#include "lease/lease.h"

namespace zanmere {

/// Older evidence would give a lease that has already ended.
constexpr std::size_t kMaxPendingEvidenceCount = kLeaseDuration / kBorderRenewalInterval;

void Subscription::handle_lease_reply(Server& server, Session& session, const LeaseReply& reply,
                                      BootTime now) {
  if (!session.request || session.request->nonce != reply.nonce)
    throw InputError("a lease reply has an unknown nonce");
  const BootTime request_time = session.request->time;
  const bool predates_revocation = session.request->predates_revocation;
  session.request.reset();
  server.retry_delay = {};
  session.repeated_time_end = reply.repeated_time_end;
  const Duration round_trip_time = now - request_time;
  if (round_trip_time <= kSlowReplyTime) {
    session.clock_offset = Instant{now - round_trip_time / 2, reply.time}.get_wall_offset();
  } else if (!session.clock_offset) {
    session.request_time = BootTime::min();
  }
  const auto version = reply.version || server.is_witness ? reply.version : reply.applied_version;
  if (version && !predates_revocation)
    append_bounded(session.pending_evidence, {*version, request_time, reply.version.has_value()},
                   kMaxPendingEvidenceCount);
  session.is_verified_replica = version && !server.is_witness;
  const bool was_leader = std::exchange(session.is_leader, reply.version && !server.is_witness);
  if (!session.is_leader) return;
  leader_change_count_ += !was_leader;
  for (Server& other : servers_) {
    if (other.session && &other != &server) other.session->is_leader = false;
    // The lease needs a follower too.
    if (!was_leader && !other.is_witness)
      other.retry_time = std::min(other.retry_time, now + kMaxRetryDelay);
  }
}

void Subscription::handle_revocation(Server& sender, const Revocation& revocation) {
  // A deposed leader may not know that the router has been added again.
  const Version state_version = publisher_.get_certificate().version;
  if (revocation.version < state_version) return;
  replica_evidence_.discard_revocations_before(state_version);
  replica_evidence_.record_revocation(sender.address.key, revocation);
  sender.session->revocation_version = revocation.version;
  if (!is_revoked()) return;
  for (Server& server : servers_) {
    if (!server.session) continue;
    server.session->pending_evidence.clear();
    if (server.session->request) server.session->request->predates_revocation = true;
    if (const auto version = std::exchange(server.session->revocation_version, {}))
      transport_.send(server.session->connection, encode_message(Acknowledgement{*version}));
  }
}

void Subscription::apply_evidence() {
  const auto is_applied = [this](const Evidence& evidence) {
    return evidence.version <= publisher_.get_certificate().version;
  };
  for (Server& server : servers_) {
    if (!server.session) continue;
    for (const Evidence& evidence : server.session->pending_evidence)
      if (is_applied(evidence)) apply_evidence(server, evidence);
    std::erase_if(server.session->pending_evidence, is_applied);
  }
}

void Subscription::apply_evidence(Server& server, const Evidence& evidence) {
  if (server.is_witness) {
    const AllianceState& state = get_state_or_empty(get_state().get()).state;
    if (!diverges_from(state, server.session->witness_position))
      server.session->attestation_time = evidence.time;
  } else if (evidence.version.incarnation == descriptor_.version.incarnation) {
    const auto previous_time = get_read_time();
    replica_evidence_.record_reply(server.address.key, evidence.time, evidence.is_read);
    if (get_read_time() > previous_time) last_error_.clear();
  }
}

std::vector<WitnessConnection> Subscription::list_witness_connections() const {
  std::vector<WitnessConnection> connections;
  for (const Server& server : servers_) {
    const std::optional<Session>& session = server.session;
    if (server.is_witness && session && session->feed.version)
      connections.push_back({server.address.key, session->connection, session->attestation_time});
  }
  return connections;
}

BootTime Subscription::get_next_request_time(const Server& server) const {
  const BootTime last_time = server.session->request_time;
  if (last_time == BootTime::min()) return last_time;
  Duration interval = mode_.renewal_interval;
  if (const auto& intervals = mode_.backoff_intervals; intervals && find_leader() == nullptr)
    interval = server.is_witness ? intervals->witness : intervals->replica;
  return schedule_.get_next_time(last_time, schedule_offset_, interval);
}

void Subscription::send_lease_request(Session& session, bool has_leader, BootTime now) {
  // A follower that becomes the leader must not send a whole state to a node that has it.
  const Version version = publisher_.get_certificate().version;
  if (has_leader && !session.is_leader &&
      std::exchange(session.announced_version, version) != version)
    send_watch(session.connection);
  session.request = {++last_nonce_, now, now + kKeepAliveInterval};
  session.request_time = now;
  LeaseRequest request{last_nonce_, has_leader};
  if (mode_.wall_offset) request.time = WallTime(now.time_since_epoch() + *mode_.wall_offset);
  transport_.send(session.connection, encode_message(request));
}

BootTime Subscription::poll_server(Server& server, bool has_leader, BootTime now) {
  if (!open_session(server, now)) return server.retry_time;
  Session& session = *server.session;
  if (!std::exchange(session.is_watching, true)) {
    session.feed = {};
    send_watch(session.connection);
  }
  if (server.is_witness) publisher_.send_update(session.connection, session.feed);
  if (!session.request) {
    if (const BootTime time = get_next_request_time(server); now < time) return time;
    send_lease_request(session, has_leader, now);
  }
  Request& request = *session.request;
  if (now < request.time + kSlowReplyTime) return request.time + kSlowReplyTime;
  if (now < request.keep_alive_time) return request.keep_alive_time;
  // On a slow link, the reply can wait longer than the timeout behind a large state.
  if (now >= request.time + kUnresponsiveTimeout &&
      transport_.get_pending_input_size(session.connection) == 0) {
    fail_session(server, "a lease request timed out", now);
    return now;
  }
  record_error(server, "a lease request is unanswered");
  session.is_leader = false;
  session.clock_offset.reset();
  send_watch(session.connection);
  request.keep_alive_time = now + 2 * kKeepAliveInterval;
  return request.keep_alive_time;
}

void Subscription::request_read() {
  for (Server& server : servers_) {
    if (server.session) server.session->request_time = BootTime::min();
  }
}

const Subscription::Session* Subscription::find_leader() const {
  for (const Server& server : servers_) {
    if (server.session && server.session->is_leader) return &*server.session;
  }
  return nullptr;
}

const Subscription::Server* Subscription::find_follower(BootTime now) const {
  const auto is_slow = [&](const auto& pending) { return now >= pending.time + kSlowReplyTime; };
  for (const Server& server : servers_) {
    const std::optional<Session>& session = server.session;
    if (session && session->is_verified_replica && !session->is_leader &&
        !(session->request && is_slow(*session->request)) &&
        std::ranges::none_of(session->pending_evidence, is_slow))
      return &server;
  }
  return nullptr;
}

std::array<ClockGroup, 2> Subscription::list_clock_groups() const {
  std::array<ClockGroup, 2> groups;
  for (const Server& server : servers_) {
    if (server.session && server.session->clock_offset)
      groups[server.is_witness ? 1 : 0].emplace(server.address.key, *server.session->clock_offset);
  }
  return groups;
}

WallTime Subscription::find_repeated_time_end(Duration reference_offset) const {
  WallTime end;
  for (const Server& server : servers_) {
    const std::optional<Session>& session = server.session;
    if (session && session->clock_offset &&
        are_clocks_close(*session->clock_offset, reference_offset))
      end = std::max(end, session->repeated_time_end);
  }
  return end;
}

}  // namespace zanmere
