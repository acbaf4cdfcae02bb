#pragma once

#include <map>
#include <string>

#include "alliance/access.h"
#include "alliance/lease.h"
#include "control/subscription.h"

namespace zanmere {

/// The packet path, as the control logic sees it.
class Enforcer {
 public:
  virtual ~Enforcer() = default;

  /// Returns once no worker uses an older state of that side. Versions only increase.
  virtual void install_state(Side side, const SignedStatePointer& state) = 0;
  virtual void set_authorization(const Authorization& authorization) = 0;
};

struct AttachmentConfig {
  Side side = Side::kUpper;
  AllianceDescriptor descriptor;
  /// The copy from the router's disk, or null. It is only a cache: any age is safe.
  SignedStatePointer stored_state;
};

enum class LeaseSource : std::uint8_t { kNone, kRegistry, kWitnesses };

struct AttachmentStatus {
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

/// A router's relation to one alliance: its state and its lease.
class Attachment {
 public:
  Attachment(const PublicKey& own_key, const AttachmentConfig& config, Transport& transport,
             Enforcer& enforcer, std::uint64_t random_seed);
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;

  /// Renews the lease and returns the time of the next timeout.
  BootTime poll(Instant now);

  [[nodiscard]] Subscription& get_subscription() { return subscription_; }
  [[nodiscard]] AttachmentStatus get_status() const;
  /// Returns whether the current state lets the holder of `key` read it.
  [[nodiscard]] bool is_authorized(const PublicKey& key);
  /// Returns the version that this router may attest as a witness.
  [[nodiscard]] std::optional<Version> get_attested_version() const;

 private:
  PublicKey own_key_;
  Side side_;
  Subscription subscription_;
  /// Built from the current state when first needed, which is never on a member router.
  std::map<PublicKey, ClientRole> roles_;
  std::optional<BootTime> start_time_;
  BootTime lease_deadline_ = BootTime::min();
  LeaseSource lease_source_ = LeaseSource::kNone;
};

}  // namespace zanmere
