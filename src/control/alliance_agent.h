#pragma once

#include <map>
#include <string>

#include "alliance/access.h"
#include "control/attestation_collector.h"
#include "control/subscription.h"
#include "lease/lease.h"
#include "lease/offer_deadlines.h"

namespace zanmere {

/// The packet path, as the control logic sees it.
class Enforcer {
 public:
  virtual ~Enforcer() = default;

  /// Returns once no worker uses an older state of that side. Versions only increase.
  virtual void install_state(Side side, const SignedStatePointer& state) = 0;
  virtual void set_authorization(const Authorization& authorization) = 0;
  /// Returns whether the datagrams of peers arrive, which a firewall can prevent.
  [[nodiscard]] virtual bool is_reachable() const { return true; }
  /// Returns at most `kMaxUnlistedPrefixCount` entries.
  [[nodiscard]] virtual std::vector<UnlistedTraffic> list_unlisted_traffic() { return {}; }
  [[nodiscard]] virtual RouterHealth get_health() { return {}; }
};

struct AllianceAgentConfig {
  Side side = Side::kUpper;
  AllianceDescriptor descriptor;
  /// The copy from the router's disk, or null. It is only a cache: any age is safe.
  SignedStatePointer stored_state;
};

enum class LeaseSource : std::uint8_t { kNone, kRegistry, kWitnesses };

struct AllianceAgentStatus {
  Side side = Side::kUpper;
  std::string alliance_name;
  /// Null until the router has a state.
  SignedStatePointer state;
  BootTime lease_deadline = BootTime::min();
  LeaseSource lease_source = LeaseSource::kNone;
  bool is_registry_connected = false;
  /// Whether the router is a witness that may attest.
  bool is_attesting = false;
  bool is_removed = false;
  /// The most recent reason why a server was of no use; empty after a renewal by the registry.
  std::string last_error;
};

/// A router's relation to one alliance: its state, its lease and its work as a witness.
class AllianceAgent {
 public:
  AllianceAgent(const SigningKey& own_key, const AllianceAgentConfig& config,
                Duration renewal_interval, Transport& transport, Enforcer& enforcer,
                std::uint64_t random_seed);
  AllianceAgent(const AllianceAgent&) = delete;
  AllianceAgent& operator=(const AllianceAgent&) = delete;

  /// Renews the lease and returns the time of the next timeout. With `needs_every_clock`, it asks
  /// every replica and witness server.
  BootTime poll(Instant now, bool needs_every_clock);

  [[nodiscard]] Subscription& get_subscription() { return subscription_; }
  [[nodiscard]] OfferDeadlines& get_offer_deadlines() { return offer_deadlines_; }
  [[nodiscard]] Side get_side() const { return side_; }
  [[nodiscard]] AllianceAgentStatus get_status() const;
  /// Returns whether the current state lets the holder of `key` read it.
  [[nodiscard]] bool is_authorized(const PublicKey& key);
  [[nodiscard]] bool has_fresh_lease(Instant now) const {
    return !Authorization{lease_deadline_}.is_renewal_overdue(now);
  }
  /// Returns the witness of the current state that has `key`, or null.
  [[nodiscard]] const Witness* find_witness(const PublicKey& key) const;
  /// Returns the version that this router attests to `requester`, and records that for the leader.
  [[nodiscard]] std::optional<Version> attest_version(const PublicKey& requester, BootTime now);
  /// Returns and forgets this router's request to the clients of its own witness server.
  [[nodiscard]] std::optional<AttestationRequest> take_local_request() {
    return std::exchange(local_request_, {});
  }
  /// Ignores an attestation that answers no such request.
  void handle_local_attestation(const Attestation& attestation) {
    collector_.handle_attestation(kLocalConnection, attestation);
  }
  void handle_local_attestations(const SharedAttestations& shared) {
    collector_.handle_attestations(kLocalConnection, shared);
  }
  [[nodiscard]] bool is_registry_overdue() const { return is_registry_overdue_; }
  /// Answers `query` if it lists this router, and queues it for the router's own witness server.
  void handle_position_query(ConnectionId connection, const PositionQuery& query, BootTime now);
  /// Returns `report` to those that have asked for it. Throws `InputError` if it is forged.
  void relay_position_report(const PositionReport& report);
  [[nodiscard]] std::vector<PositionQuery> take_position_queries() {
    return std::exchange(local_queries_, {});
  }

 private:
  /// A new process does not know what its predecessor acknowledged. Its first lease shows that it
  /// has every revision that was confirmed when it started.
  [[nodiscard]] bool may_attest() const {
    return lease_deadline_ != BootTime::min() && !subscription_.is_revoked();
  }
  /// The `Subscription::MessageHandler`.
  bool handle_witness_message(ConnectionId connection, const Message& message, BootTime now);
  /// Throws `InputError` if `shared` has too many requests.
  void attest_to_all(ConnectionId connection, const SharedAttestationRequest& shared, BootTime now);
  void report_position(ConnectionId connection, const PositionQuery& query);
  /// The registry has been overdue since `start_time`. Returns the time of the next timeout.
  BootTime ask_witnesses(BootTime start_time, BootTime now);
  void extend_lease(std::optional<BootTime> start_time, LeaseSource source);

  SigningKey own_key_;
  Side side_;
  Duration renewal_interval_;
  Transport& transport_;
  Enforcer& enforcer_;
  AttestationCollector collector_;
  std::optional<AttestationRequest> local_request_;
  std::uint64_t process_id_;
  /// With the connection on which each has arrived.
  PendingPositionQueries<ConnectionId> relayed_queries_;
  std::vector<PositionQuery> local_queries_;
  bool is_registry_overdue_ = false;
  /// When this router last attested to each other one.
  GrantTimes attestations_;
  OfferDeadlines offer_deadlines_{/*is_border=*/renewal_interval_ == kBorderRenewalInterval};
  Subscription subscription_;
  /// Built from the current state when first needed, which is never on a member router.
  std::map<PublicKey, ClientRole> roles_;
  std::optional<BootTime> start_time_;
  BootTime lease_deadline_ = BootTime::min();
  LeaseSource lease_source_ = LeaseSource::kNone;
};

}  // namespace zanmere
