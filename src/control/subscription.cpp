#include "control/subscription.h"

#include <algorithm>

#include "alliance/ancestry.h"
#include "alliance/state_encoding.h"
#include "base/error.h"
#include "lease/lease.h"
#include "lease/witnesses.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRetryDelay = 50ms;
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

void Subscription::update_grant_notice() {
  if (std::exchange(is_grant_notice_current_, true)) return;
  std::vector<GrantNotice> notices;
  for (const Server& server : servers_) {
    if (server.is_witness)
      notices.push_back(server.session ? server.session->grant_notice : GrantNotice());
  }
  grant_notice_ = find_majority_notice(notices);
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

void Subscription::close_connections() {
  for (Server& server : servers_) close_session(server);
}

Subscription::Server* Subscription::find_server(ConnectionId connection) {
  for (Server& server : servers_) {
    if (server.session && server.session->connection == connection) return &server;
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

}  // namespace zanmere
