#pragma once

#include <functional>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "control/attestation_collector.h"
#include "control/messages.h"
#include "control/replica_evidence.h"
#include "control/transfer/offer_queue.h"
#include "control/transfer/state_publisher.h"
#include "lease/clock_reference.h"
#include "lease/renewal_schedule.h"

namespace zanmere {

/// What replaces the renewal interval after a lasting failure of the registry. Each is a multiple
/// of that, and is shorter than the lease, after which a server closes an idle connection.
struct BackoffIntervals {
  /// Between lease requests, while no replica leads. A new leader announces itself.
  Duration replica;
  Duration witness;
  /// The longest delay before a new connection to a server that has failed.
  Duration connection;
};

struct SubscriptionMode {
  /// Sends lease requests to all replicas and witness servers.
  bool needs_every_server = false;
  /// Stays connected to the witness servers too.
  bool uses_witnesses = false;
  /// Probes those connections regularly, because other routers reach this one through them.
  bool is_witness = false;
  Duration renewal_interval = kLeaseRenewalInterval;
  std::optional<BackoffIntervals> backoff_intervals;
  /// The `Instant::get_wall_offset` of a router, whose lease requests carry its time.
  std::optional<Duration> wall_offset;
};

/// Follows one alliance's state and collects evidence that it is current. It asks the leader and
/// one follower; while either fails, every replica; and on request the witnesses. Its connections
/// to the other servers stay open and silent, so that a starved registry causes no handshakes.
class Subscription {
 public:
  /// Called with each newer state before it is acknowledged.
  using StateHandler = std::function<void(const SignedStatePointer&)>;
  /// Sees each message from a server first, and returns whether it has handled it.
  using MessageHandler = std::function<bool(ConnectionId, const Message&, BootTime)>;

  Subscription(const PublicKey& own_key, AllianceDescriptor descriptor, Transport& transport,
               StateHandler state_handler, std::uint64_t random_seed);

  void set_message_handler(MessageHandler handler) { message_handler_ = std::move(handler); }

  /// Adopts an authentic state if it belongs to this alliance and is newer than the current one.
  /// It ignores a state of another history, unless this node is a replica's witness.
  void adopt_state(const SignedStatePointer& state);
  /// Handles `Watch`, `StateOffer`, `StateUpdate`, chunks or their answers on any connection.
  /// Throws `InputError` for another message or an invalid one.
  void exchange_state(const StateSource& peer, StateFeed& feed, const Message& message,
                      BootTime now);
  /// Call it when the connection of a peer in `exchange_state` has closed.
  void remove_state_source(ConnectionId connection) { offers_.remove_source(connection); }
  /// Switches to the replicas of `certificate` if the present ones have signed it.
  void follow_succession(const StateCertificate& certificate);
  /// A registry that has missed the replacement of all replicas of its parent or child has no
  /// connection to that registry. A border then sends the successions of `source` to the leader.
  void relay_successions(const Subscription& source, BootTime now);
  void send_watch(ConnectionId connection, bool has_fresh_lease = false);

  /// These two return false if the subscription does not own `connection`.
  bool handle_message(ConnectionId connection, ByteView bytes, BootTime now);
  bool handle_close(ConnectionId connection, BootTime now);

  BootTime poll(BootTime now, const SubscriptionMode& mode = {});
  /// Acknowledges no confirmation after `revision`, until a later call allows it.
  void set_max_settled_revision(std::optional<Revision> revision) {
    max_settled_revision_ = revision.value_or(UINT64_MAX);
  }
  /// Makes the next `poll` start a linearizable read.
  void request_read();
  void close_connections();

  [[nodiscard]] const AllianceDescriptor& get_descriptor() const { return descriptor_; }
  [[nodiscard]] const SignedStatePointer& get_state() const { return publisher_.get_state(); }
  [[nodiscard]] StatePublisher& get_publisher() { return publisher_; }
  [[nodiscard]] std::optional<ConnectionId> get_leader_connection() const;
  [[nodiscard]] std::optional<ConnectionId> find_witness_connection(const PublicKey& key) const;
  /// Also counts a leader that is elected again.
  [[nodiscard]] std::uint64_t get_leader_change_count() const { return leader_change_count_; }
  [[nodiscard]] const std::string& get_last_error() const {
    return fork_error_.empty() ? last_error_ : fork_error_;
  }
  [[nodiscard]] const std::optional<Revocation>& get_revocation() const {
    return replica_evidence_.get_revocation();
  }
  [[nodiscard]] bool is_revoked() const { return get_revocation().has_value(); }

  /// Returns when a leader last said that it does not know this node's key.
  [[nodiscard]] std::optional<BootTime> get_denial_time() const { return denial_time_; }

  /// Returns a time since which the leader and another replica have had nothing newer than the
  /// state.
  [[nodiscard]] std::optional<BootTime> get_read_time() const {
    return replica_evidence_.get_read_time();
  }
  [[nodiscard]] std::vector<WitnessConnection> list_witness_connections() const;

  /// Returns the clocks of the replicas and those of the witness servers.
  [[nodiscard]] std::array<ClockGroup, 2> list_clock_groups() const;
  /// Returns the latest `LeaseReply::repeated_time_end` of the servers whose clocks are close to
  /// `reference_offset`.
  [[nodiscard]] WallTime find_repeated_time_end(Duration reference_offset) const;
  /// Returns what most witness servers say on their present connections.
  [[nodiscard]] const GrantNotice& get_grant_notice() const { return grant_notice_; }

 private:
  /// A leader that takes longer may have been replaced, and a slower reply is no use as a clock.
  static constexpr Duration kSlowReplyTime = std::chrono::seconds(1);
  /// A client that waits for a reply repeats its `Watch` after this time, and then at twice that,
  /// so that the transport probes the path and the server does not close the connection as idle.
  static constexpr Duration kKeepAliveInterval = std::chrono::seconds(6);
  /// The limit of the delay before a new connection, except while the node backs off.
  static constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);

  struct Request {
    std::uint64_t nonce;
    BootTime time;
    BootTime keep_alive_time;
    /// A late reply must not undo a revocation that the router has acknowledged.
    bool predates_revocation = false;
  };

  /// A server had nothing newer than `version` at some moment after `time`.
  struct Evidence {
    Version version;
    BootTime time;
    /// False for the reply of a follower.
    bool is_read;
  };

  struct Session {
    ConnectionId connection;
    StateFeed feed;
    std::optional<Request> request;
    /// When the last request was sent. With `BootTime::min()`, the next is due at once.
    BootTime request_time = BootTime::min();
    /// Oldest first. Each counts once its version is applied. Replies overtake the chunks of an
    /// update, so a node on a slow link may never have the version of the newest.
    std::vector<Evidence> pending_evidence;
    std::optional<BootTime> attestation_time;
    std::optional<Duration> clock_offset;
    WallTime repeated_time_end;
    GrantNotice grant_notice;
    bool is_leader = false;
    /// Whether the server is a replica whose last reply had a version.
    bool is_verified_replica = false;
    /// A witness server's state, according to its last `Watch`.
    HistoryPosition witness_position;
    /// The node's version in its last `Watch`.
    Version announced_version;
    /// Whether `Watch` has been sent, and no `Standby` after it.
    bool is_watching = false;
    /// When `Standby` was last sent.
    std::optional<BootTime> standby_time;
    /// The version of a `Revocation` that is not yet acknowledged.
    std::optional<Version> revocation_version;
    /// The revision of the last `Confirmation`, and the one that has been acknowledged for it.
    Revision confirmed_revision = 0;
    Revision acknowledged_confirmation = 0;
  };

  struct Server {
    ServerAddress address;
    bool is_witness = false;
    std::optional<Session> session;
    BootTime retry_time = BootTime::min();
    Duration retry_delay{};

    /// Requires `session`.
    [[nodiscard]] StateSource get_source() const {
      using enum StateSource::Kind;
      return {session->connection, address.key, is_witness ? kWitnessServer : kReplica};
    }
  };

  [[nodiscard]] Server* find_server(ConnectionId connection);
  [[nodiscard]] const Session* find_leader() const;
  /// Returns a replica other than the leader that answers promptly, or null.
  [[nodiscard]] const Server* find_follower(BootTime now) const;
  [[nodiscard]] bool is_replica_key(const PublicKey& key) const;
  void update_servers();
  void close_session(Server& server);
  void fail_session(Server& server, std::string_view cause, BootTime now);
  void record_error(const Server& server, std::string_view cause);
  void dispatch_message(Server& server, Session& session, const Message& message, BootTime now);
  void handle_lease_reply(Server& server, Session& session, const LeaseReply& reply, BootTime now);
  void handle_revocation(Server& sender, const Revocation& revocation);
  void send_acknowledgement(ConnectionId connection, Revision confirmed_revision,
                            bool is_delayed = false);
  /// With `is_delayed`, it sends nothing unless it can name a later revision than before.
  void acknowledge_confirmation(Session& session, bool is_delayed);
  void handle_offer(const StateSource& peer, const StateOffer& offer, BootTime now);
  /// Ignores an update that another peer's has made obsolete. Throws `InputError`.
  void adopt_update(const StateUpdate& update);
  BootTime poll_transfers(BootTime now);
  void apply_evidence();
  void apply_evidence(Server& server, const Evidence& evidence);
  void update_grant_notice();
  /// Returns false if the server must not be tried yet.
  bool open_session(Server& server, BootTime now);
  BootTime poll_standby(Server& server, bool is_monitored, BootTime now);
  BootTime poll_server(Server& server, bool has_leader, BootTime now);
  /// All servers are asked at the same moments, which saves wake-ups.
  [[nodiscard]] BootTime get_next_request_time(const Server& server) const;
  void send_lease_request(Session& session, bool has_leader, BootTime now);

  PublicKey own_key_;
  AllianceDescriptor descriptor_;
  Transport& transport_;
  StateHandler state_handler_;
  MessageHandler message_handler_;
  SubscriptionMode mode_;
  std::minstd_rand random_;
  StatePublisher publisher_;
  OfferQueue offers_{transport_};
  std::vector<Server> servers_;
  bool are_servers_current_ = false;
  std::uint64_t last_nonce_;
  std::uint64_t leader_change_count_ = 0;
  Revision max_settled_revision_ = UINT64_MAX;
  /// The clock offset of the last follower, which places the slots of `schedule_`.
  Duration schedule_offset_{};
  BootTime next_succession_relay_time_ = BootTime::min();
  RenewalSchedule schedule_{descriptor_.id, static_cast<std::uint16_t>(random_())};
  ReplicaEvidence replica_evidence_;
  GrantNotice grant_notice_;
  bool is_grant_notice_current_ = true;
  std::optional<BootTime> denial_time_;
  std::string last_error_;
  /// Why the last newer state was ignored; empty if it was adopted.
  std::string fork_error_;
};

}  // namespace zanmere
