#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "alliance/lease.h"
#include "alliance/signed_state.h"
#include "alliance/transport.h"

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

/// A router's control logic: it follows the states of its one or two alliances, renews their
/// leases, checks the wall clock and serves as a witness.
class RouterAgent final : public ControlNode {
 public:
  /// Installs the stored states. `transport` and `enforcer` must outlive the agent.
  RouterAgent(const PublicKey& signing_key, const std::vector<AttachmentConfig>& attachments,
              Transport& transport, Enforcer& enforcer, std::uint64_t random_seed);
  ~RouterAgent() override;

  void handle_accept(ConnectionId connection, const PublicKey& key, Instant now) override;
  void handle_message(ConnectionId connection, ByteView message, Instant now) override;
  void handle_close(ConnectionId connection, Instant now) override;
  BootTime poll(Instant now) override;

  [[nodiscard]] std::vector<AttachmentStatus> get_status() const;
};

}  // namespace zanmere
