#include "control/attachment.h"

#include <algorithm>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// How long the registry has to answer, after a start and after its last renewal, before the
/// witnesses are asked. The second value spares them during an ordinary election.
constexpr Duration kStartupRegistryTimeout = 1s;
constexpr Duration kRegistryTimeout = 2 * kLeaseRenewalInterval;

}  // namespace

Attachment::Attachment(const PublicKey& own_key, const AttachmentConfig& config,
                       Transport& transport, Enforcer& enforcer, std::uint64_t random_seed)
    : own_key_(own_key),
      side_(config.side),
      subscription_(
          own_key, config.descriptor, transport,
          [this, &enforcer](const SignedStatePointer& state) {
            enforcer.install_state(side_, state);
            roles_.clear();
          },
          random_seed) {
  if (config.stored_state) subscription_.adopt_state(config.stored_state);
}

BootTime Attachment::poll(Instant now) {
  if (!start_time_) start_time_ = now.boot;
  const auto read_time = subscription_.get_read_time();
  const BootTime fallback_time =
      read_time ? *read_time + kRegistryTimeout : *start_time_ + kStartupRegistryTimeout;
  const bool is_registry_overdue = now.boot >= fallback_time;
  const auto leader_offset = subscription_.get_leader_clock_offset();
  const bool is_clock_disputed =
      leader_offset && !are_clocks_close(*leader_offset, now.get_wall_offset());
  const BootTime deadline = subscription_.poll(
      now.boot, !subscription_.is_revoked() && (is_registry_overdue || is_clock_disputed));

  const auto extend_lease = [&](std::optional<BootTime> start, LeaseSource source) {
    if (!start || *start + kLeaseDuration <= lease_deadline_) return;
    lease_deadline_ = *start + kLeaseDuration;
    lease_source_ = source;
  };
  extend_lease(subscription_.get_read_time(), LeaseSource::kRegistry);
  if (is_registry_overdue)
    extend_lease(subscription_.get_attestation_time(now.boot), LeaseSource::kWitnesses);
  if (subscription_.is_revoked()) lease_deadline_ = BootTime::min();
  if (now.boot >= lease_deadline_) lease_source_ = LeaseSource::kNone;
  return is_registry_overdue ? deadline : std::min(deadline, fallback_time);
}

AttachmentStatus Attachment::get_status() const {
  return {.side = side_,
          .alliance_name = subscription_.get_descriptor().name,
          .state = subscription_.get_state(),
          .lease_deadline = lease_deadline_,
          .lease_source = lease_source_,
          .is_registry_connected = subscription_.get_leader_connection().has_value(),
          .is_attesting = get_attested_version().has_value(),
          .is_removed = subscription_.is_revoked(),
          .last_error = subscription_.get_last_error()};
}

bool Attachment::is_authorized(const PublicKey& key) {
  if (roles_.empty() && subscription_.get_state())
    roles_ = list_client_roles(subscription_.get_state()->state);
  return roles_.contains(key);
}

std::optional<Version> Attachment::get_attested_version() const {
  // Before its first linearizable read, the process cannot know what its predecessor acknowledged.
  if (!subscription_.get_read_time()) return std::nullopt;
  const AllianceState& state = subscription_.get_state()->state;
  const bool is_witness = std::ranges::any_of(state.list_witnesses(), [&](const Router* witness) {
    return witness->descriptor.signing_key == own_key_;
  });
  return is_witness ? std::optional(state.version) : std::nullopt;
}

}  // namespace zanmere
