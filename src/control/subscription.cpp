#include "control/subscription.h"

#include <algorithm>

#include "alliance/ancestry.h"
#include "alliance/state_encoding.h"
#include "base/error.h"
#include "base/search.h"
#include "lease/lease.h"
#include "lease/witnesses.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// A leader that takes longer may have been replaced, and a slower reply is no use as a clock.
constexpr Duration kSlowReplyTime = 1s;
/// A client that waits for a reply repeats its `Watch` after this time, and then at twice that, so
/// that the transport probes the path and the server does not close the connection as idle.
constexpr Duration kKeepAliveInterval = 6s;
constexpr Duration kMinRetryDelay = 50ms;
/// The limit of that delay, except while the node backs off.
constexpr Duration kMaxRetryDelay = 1s;
/// Older evidence would give a lease that has already ended.
constexpr std::size_t kMaxPendingEvidenceCount = kLeaseDuration / kBorderRenewalInterval;
constexpr std::string_view kRemovedMessage = "this router has been removed";

/// Returns between 90% and 100% of `duration`, so that routers do not act in step.
Duration add_jitter(Duration duration, std::minstd_rand& random) {
  return duration - Duration(random() % (duration.count() / 10));
}

}  // namespace

Subscription::Subscription(const PublicKey& own_key, AllianceDescriptor descriptor,
                           Transport& transport, StateHandler state_handler,
                           std::uint64_t random_seed)
    : own_key_(own_key),
      descriptor_(std::move(descriptor)),
      transport_(transport),
      state_handler_(std::move(state_handler)),
      random_(random_seed),
      publisher_(transport),
      last_nonce_(random_seed) {}

void Subscription::adopt_state(const SignedStatePointer& state) {
  const StateCertificate& certificate = state->certificate;
  if (certificate.alliance != descriptor_.id ||
      certificate.version <= publisher_.get_certificate().version)
    return;
  // A replica's witness may have its state from the registry that has lost history.
  if (!is_replica_key(own_key_) &&
      diverges_from(state->state, get_position(publisher_.get_certificate()))) {
    fork_error_ = fmt::format(
        "revision {} does not descend from this node's revision {}, so the registry needs "
        "`registry recover`",
        certificate.version.revision, publisher_.get_certificate().version.revision);
    return;
  }
  fork_error_.clear();
  state_handler_(state);
  const std::optional<RouterLocation> own = state->state.find_router(own_key_);
  const bool is_server =
      own ? own->router->descriptor.control.has_value() : is_replica_key(own_key_);
  publisher_.set_state(state, is_server ? kBorderHistoryLength : 0);
  if (certificate.version >= descriptor_.version) descriptor_ = state->state.get_descriptor();
  are_servers_current_ = false;
}

void Subscription::handle_offer(const StateSource& peer, const StateOffer& offer, BootTime now) {
  const StateCertificate& current = publisher_.get_certificate();
  if (offer.certificate.version > current.version) {
    if (offer.manifest) {
      std::ignore = verify_chain({offer.manifest->successions, offer.certificate}, descriptor_);
    } else if (!is_certified(offer.certificate, descriptor_)) {
      // Only the update can prove a change of the replicas, and a false offer must delay no other.
      return transport_.send(
          peer.connection,
          encode_message(StateRequest{.version = current.version, .digest = current.digest}));
    }
  }
  offers_.insert_offer(peer, offer, now);
}

void Subscription::adopt_update(const StateUpdate& update) {
  const StateCertificate& current = publisher_.get_certificate();
  if (update.certificate.version > current.version &&
      update.base_digest.value_or(current.digest) == current.digest)
    adopt_state(apply_update(update, get_state().get(), descriptor_));
}

BootTime Subscription::poll_transfers(BootTime now) {
  if (offers_.is_idle()) return BootTime::max();
  while (const auto download = offers_.take_complete_download()) {
    try {
      adopt_update(download->chunks.assemble_update());
    } catch (const InputError& error) {
      if (Server* server = find_server(download->connection))
        fail_session(*server, error.what(), now);
    }
    offers_.acknowledge_offers(download->chunks.get_update_id(), publisher_.get_certificate());
  }
  std::vector<StateSource> sources;
  for (const Server& server : servers_) {
    if (server.session) sources.push_back(server.get_source());
  }
  return offers_.poll(publisher_.get_certificate(), sources, now);
}

void Subscription::exchange_state(const StateSource& peer, StateFeed& feed, const Message& message,
                                  BootTime now) {
  const ConnectionId connection = peer.connection;
  if (const auto* watch = std::get_if<Watch>(&message)) {
    feed.record_watch(*watch);
  } else if (const auto* offer = std::get_if<StateOffer>(&message)) {
    feed.record_position(offer->certificate.version, offer->certificate.digest);
    handle_offer(peer, *offer, now);
  } else if (const auto* chunk_request = std::get_if<ChunkRequest>(&message)) {
    publisher_.handle_chunk_request(connection, peer.key, feed, *chunk_request, now);
  } else if (const auto* chunk = std::get_if<ChunkReply>(&message)) {
    offers_.handle_chunk(connection, *chunk, now);
  } else if (const auto* request = std::get_if<StateRequest>(&message)) {
    feed.record_request(request->version, request->digest);
  } else if (const auto* acknowledgement = std::get_if<Acknowledgement>(&message)) {
    feed.record_acknowledgement(acknowledgement->version, acknowledgement->digest);
  } else if (const auto* update = std::get_if<StateUpdate>(&message)) {
    offers_.finish_offer(connection);
    // Another peer may have been faster. The acknowledgement then tells this one the actual base.
    adopt_update(*update);
    feed.record_position(update->certificate.version, update->certificate.digest);
    send_acknowledgement(connection, 0);
  } else {
    throw InputError("unexpected message type {}", message.index());
  }
}

void Subscription::follow_succession(const StateCertificate& certificate) {
  if (!follow_successions(descriptor_, {certificate}).empty()) are_servers_current_ = false;
}

void Subscription::send_watch(ConnectionId connection, bool has_fresh_lease) {
  const StateCertificate current = publisher_.get_certificate();
  transport_.send(connection, encode_message(Watch{.alliance = descriptor_.id,
                                                   .version = current.version,
                                                   .digest = current.digest,
                                                   .has_fresh_lease = has_fresh_lease,
                                                   .release = get_own_release(),
                                                   .certificate = current,
                                                   .accepts_offers = true}));
}

void Subscription::send_acknowledgement(ConnectionId connection, Revision confirmed_revision,
                                        bool is_delayed) {
  const StateCertificate current = publisher_.get_certificate();
  transport_.send(connection,
                  encode_message(Acknowledgement{
                      current.version, confirmed_revision, current.digest, {}, is_delayed}));
}

void Subscription::acknowledge_confirmation(Session& session, bool is_delayed) {
  const Revision revision = std::min(session.confirmed_revision, max_settled_revision_);
  if (is_delayed && revision <= session.acknowledged_confirmation) return;
  session.acknowledged_confirmation = revision;
  send_acknowledgement(session.connection, revision, is_delayed);
}

bool Subscription::handle_message(ConnectionId connection, ByteView bytes, BootTime now) {
  Server* server = find_server(connection);
  if (server == nullptr) return false;
  try {
    if (const auto message = decode_known_message(bytes, kMaxRouterElementCount))
      dispatch_message(*server, *server->session, *message, now);
  } catch (const InputError& error) {
    fail_session(*server, error.what(), now);
  }
  return true;
}

bool Subscription::handle_close(ConnectionId connection, BootTime now) {
  Server* server = find_server(connection);
  if (server != nullptr) fail_session(*server, transport_.describe_failure(), now);
  return server != nullptr;
}

void Subscription::dispatch_message(Server& server, Session& session, const Message& message,
                                    BootTime now) {
  if (message_handler_ && message_handler_(session.connection, message, now)) return;
  if (const auto* reply = std::get_if<LeaseReply>(&message))
    return handle_lease_reply(server, session, *reply, now);
  if (const auto* denial = std::get_if<AccessDenied>(&message)) {
    if (denial->is_leader && !server.is_witness) denial_time_ = now;
    throw InputError("{}", is_revoked() ? kRemovedMessage : "this node's key is not registered");
  }
  if (const auto* refusal = std::get_if<VersionRefusal>(&message))
    throw InputError("{}", describe_unsupported_version(refusal->active_version));
  if (server.is_witness) {
    if (const auto* notice = std::get_if<GrantNotice>(&message)) {
      if (notice->missed_ranges.get_range_count() > kMaxMissedRangeCount)
        throw InputError("a grant notice has over {} ranges", kMaxMissedRangeCount);
      session.grant_notice = *notice;
      is_grant_notice_current_ = false;
      return;
    }
    if (const auto* watch = std::get_if<Watch>(&message); watch != nullptr && watch->certificate)
      session.witness_position = get_position(*watch->certificate);
    exchange_state(server.get_source(), session.feed, message, now);
    // A server that is cut off from the registry also asks its clients on standby.
    if (std::holds_alternative<Watch>(message) || session.feed.is_requested)
      publisher_.send_update(session.connection, session.feed);
    return;
  }

  if (const auto* confirmation = std::get_if<Confirmation>(&message)) {
    session.confirmed_revision = confirmation->revision;
    acknowledge_confirmation(session, /*is_delayed=*/false);
    // Only a leader confirms, so this also announces the winner of an election.
    if (!session.is_leader) session.request_time = BootTime::min();
  } else if (const auto* hello = std::get_if<ReplicaHello>(&message)) {
    validate_chain(hello->chain.successions, hello->chain.newest);
    follow_successions(descriptor_, hello->chain.successions);
    follow_certificate(descriptor_, hello->chain.newest);
    are_servers_current_ = false;
  } else if (std::holds_alternative<Redirect>(message)) {
    session.is_leader = false;
  } else if (const auto* revocation = std::get_if<Revocation>(&message)) {
    handle_revocation(server, *revocation);
    record_error(server, kRemovedMessage);
  } else {
    exchange_state(server.get_source(), session.feed, message, now);
  }
}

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

void Subscription::update_grant_notice() {
  if (std::exchange(is_grant_notice_current_, true)) return;
  std::vector<GrantNotice> notices;
  for (const Server& server : servers_) {
    if (server.is_witness)
      notices.push_back(server.session ? server.session->grant_notice : GrantNotice());
  }
  grant_notice_ = find_majority_notice(notices);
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

BootTime Subscription::poll(BootTime now, const SubscriptionMode& mode) {
  mode_ = mode;
  BootTime deadline = std::min(poll_transfers(now), publisher_.poll(now));
  if (!are_servers_current_) update_servers();
  apply_evidence();
  const Session* leader = find_leader();
  const bool is_leader_responsive =
      leader != nullptr && (!leader->request || now < leader->request->time + kSlowReplyTime);
  const Server* follower = find_follower(now);
  // A follower answers at once, so its clock offset is more exact than the leader's.
  if (follower != nullptr && follower->session->clock_offset)
    schedule_offset_ = *follower->session->clock_offset;
  const bool needs_every_replica = !is_leader_responsive || follower == nullptr;
  const bool has_leader = !mode.needs_every_server && !needs_every_replica;
  for (Server& server : servers_) {
    if (server.session) acknowledge_confirmation(*server.session, /*is_delayed=*/true);
    const bool is_leader = server.session && server.session->is_leader;
    if (mode.needs_every_server || is_leader || &server == follower ||
        (!server.is_witness && needs_every_replica)) {
      deadline = std::min(deadline, poll_server(server, has_leader, now));
    } else if (mode.uses_witnesses || !server.is_witness) {
      deadline =
          std::min(deadline, poll_standby(server, mode.is_witness && server.is_witness, now));
    } else {
      close_session(server);
    }
  }
  update_grant_notice();
  return deadline;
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

bool Subscription::open_session(Server& server, BootTime now) {
  if (server.session || now < server.retry_time) return server.session.has_value();
  server.session = Session{transport_.connect(server.address)};
  if (is_replica_key(server.is_witness ? server.address.key : own_key_)) {
    using enum ReplicaServiceKind;
    transport_.send(server.session->connection,
                    encode_message(SelectService{server.is_witness ? kWitness : kRegistry}));
  }
  return true;
}

bool Subscription::is_replica_key(const PublicKey& key) const {
  return find_replica_slot(descriptor_.replicas, key).has_value();
}

BootTime Subscription::poll_standby(Server& server, bool is_monitored, BootTime now) {
  // The renewals cause enough polls, so most steps here need no deadline.
  if (!open_session(server, now)) return is_monitored ? server.retry_time : BootTime::max();
  Session& session = *server.session;
  // Without lease replies, `clock_offset` would become stale.
  session.clock_offset.reset();
  session.is_verified_replica = false;
  // A replica answers nothing after `Standby`.
  if (session.request && !server.is_witness) return BootTime::max();
  if (std::exchange(session.is_watching, false) || !session.standby_time ||
      (is_monitored && now >= *session.standby_time + kKeepAliveInterval)) {
    transport_.send(session.connection, encode_message(Standby{.alliance = descriptor_.id,
                                                               .release = get_own_release()}));
    session.standby_time = now;
  }
  return BootTime::max();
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

void Subscription::update_servers() {
  std::vector<Server> servers;
  for (const ServerAddress& replica : descriptor_.replicas) servers.push_back({replica});
  if (get_state() || is_replica_key(own_key_)) {
    const AllianceState& state = get_state_or_empty(get_state().get()).state;
    for (const ServerAddress& witness : list_witness_addresses(state, descriptor_.replicas))
      if (witness.key != own_key_) servers.push_back({witness, true});
  }
  for (Server& previous : servers_) {
    const auto server = std::ranges::find_if(servers, [&](const Server& candidate) {
      return candidate.address == previous.address && candidate.is_witness == previous.is_witness;
    });
    if (server != servers.end()) {
      *server = std::move(previous);
    } else {
      close_session(previous);
    }
  }
  servers_ = std::move(servers);
  replica_evidence_.retain_replicas(descriptor_.replicas);
  are_servers_current_ = true;
  is_grant_notice_current_ = false;
}

void Subscription::close_session(Server& server) {
  if (!server.session) return;
  transport_.close(server.session->connection);
  offers_.remove_source(server.session->connection);
  server.session.reset();
  is_grant_notice_current_ = false;
}

void Subscription::fail_session(Server& server, std::string_view cause, BootTime now) {
  if (server.session->is_watching) record_error(server, cause);
  close_session(server);
  const Duration max_delay =
      mode_.backoff_intervals ? mode_.backoff_intervals->connection : kMaxRetryDelay;
  server.retry_delay = is_revoked() ? kLeaseRenewalInterval
                                    : std::clamp(2 * server.retry_delay, kMinRetryDelay, max_delay);
  // The renewal slots spread the routers too, and save each a wake-up.
  server.retry_time = mode_.backoff_intervals && server.retry_delay == max_delay
                          ? schedule_.get_next_time(now, schedule_offset_, max_delay)
                          : now + add_jitter(server.retry_delay, random_);
}

void Subscription::record_error(const Server& server, std::string_view cause) {
  last_error_ = fmt::format("{} {}: {}", server.is_witness ? "witness" : "replica",
                            to_string(server.address.endpoint), cause);
}

void Subscription::request_read() {
  for (Server& server : servers_) {
    if (server.session) server.session->request_time = BootTime::min();
  }
}

void Subscription::close_connections() {
  for (Server& server : servers_) close_session(server);
}

Subscription::Server* Subscription::find_server(ConnectionId connection) {
  for (Server& server : servers_) {
    if (server.session && server.session->connection == connection) return &server;
  }
  return nullptr;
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

std::optional<ConnectionId> Subscription::get_leader_connection() const {
  const Session* leader = find_leader();
  return leader != nullptr ? std::optional(leader->connection) : std::nullopt;
}

std::optional<ConnectionId> Subscription::find_witness_connection(const PublicKey& key) const {
  for (const Server& server : servers_) {
    if (server.is_witness && server.address.key == key && server.session)
      return server.session->connection;
  }
  return std::nullopt;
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
