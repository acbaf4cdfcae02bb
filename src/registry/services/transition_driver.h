#pragma once

#include <map>

#include "registry/replica/replica_context.h"

namespace zanmere {

/// Proposes what only the leader can observe about the address life cycle: the routers' settings,
/// that a member's routers have started or stopped, the switch time of a transfer, and that the
/// packets of an earlier revision have arrived.
class TransitionDriver {
 public:
  explicit TransitionDriver(ReplicaContext& context) : context_(context) {}

  /// Must see every message that a router sends to this replica.
  void observe_message(const PublicKey& router_key, ConnectionId connection, const Message& message,
                       BootTime now);
  /// The same for a router that is no longer registered.
  void observe_revoked_message(const PublicKey& router_key, const Message& message);
  /// Returns the time of the next timeout.
  BootTime poll(std::uint64_t term, Instant now);

 private:
  struct RouterObservation {
    std::optional<RouterReport> report;
    ConnectionId report_connection{};
    /// Whether the rate limit has admitted the present report that the router does not pass.
    bool has_setting_token = false;
    /// The newest `Revocation` that the router has acknowledged.
    Version revocation_version;
    /// The last message of a process that accepts tags.
    BootTime activity_time = BootTime::min();
    /// The router's wall clock minus this replica's boot clock.
    std::optional<Duration> wall_offset;
  };

  [[nodiscard]] RouterObservation get_observation(const Router& router) const;
  [[nodiscard]] bool has_started_router(const Transition& transition) const;
  /// Sets `changed_settings_` to the changes that the rate limit admits.
  void update_changed_settings(BootTime now);
  [[nodiscard]] std::vector<ParticipantId> list_stopped_members(BootTime now) const;
  /// Returns the median of the routers' clocks and this replica's, any one of which may be wrong.
  [[nodiscard]] WallTime estimate_router_time(Instant now) const;

  ReplicaContext& context_;
  /// By signing key, since this replica became the leader.
  std::map<PublicKey, RouterObservation> routers_;
  /// Absent while this replica does not lead.
  std::optional<BootTime> next_trial_check_time_;
  /// The state with which `routers_` has been compared, and the result.
  Version compared_version_;
  std::vector<RouterSetting> changed_settings_;
  RateLimiter<ParticipantId> setting_limiter_;
  /// When to compare again, because `setting_limiter_` has delayed a change.
  BootTime setting_retry_time_ = BootTime::max();
  std::map<TransitionKey, BootTime> grace_deadlines_;
  /// The last proposal and its term, in which it cannot be lost.
  std::pair<std::uint64_t, RecordObservations> proposal_;
  std::uint64_t upgrade_term_ = 0;
};

}  // namespace zanmere
