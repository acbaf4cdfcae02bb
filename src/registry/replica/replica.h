#pragma once

#include <cstdint>
#include <string>

#include "control/client_table.h"
#include "registry/replica/replica_mesh.h"
#include "registry/services/position_probe.h"
#include "registry/services/receipt_service.h"
#include "registry/services/report_service.h"
#include "registry/services/request_service.h"
#include "registry/services/transition_driver.h"
#include "registry/services/watch_service.h"

namespace zanmere {

constexpr KeyLimits kAdministratorKeyLimits{.max_connection_count = 2048};

struct ReplicaStatus {
  ConsensusStatus consensus;
  /// Why the replica is not ready; empty once it has passed the gate and knows a leader.
  std::string unready_reason;
  bool is_parent_connected = false;
};

/// A registry replica's logic. It is deterministic, and its only I/O is through `Transport` and
/// `LogStore`.
class Replica final : public ControlNode, private ConsensusHost {
 public:
  /// Throws `InputError` unless `descriptor` lists `key`. The references must outlive the replica.
  Replica(const AllianceDescriptor& descriptor, const SigningKey& key, LogStore& store,
          Transport& transport, const Secret& random_seed);

  void handle_accept(ConnectionId connection, const PublicKey& key, Instant now) override;
  void handle_message(ConnectionId connection, ByteView message, Instant now) override;
  void handle_close(ConnectionId connection, Instant now) override;
  BootTime poll(Instant now) override;

  /// Like `handle_accept`, but also takes another replica's key for that of a client.
  void accept_client(ConnectionId connection, const PublicKey& key, Instant now);

  /// Call it before the first `poll`, with the highest time that earlier processes can have
  /// reached.
  void set_previous_time(WallTime time) { context_.clock_history = ReplicaClockHistory(time); }
  [[nodiscard]] const ReplicaClockHistory& get_clock_history() const {
    return context_.clock_history;
  }

  [[nodiscard]] ReplicaStatus get_status() const;
  [[nodiscard]] bool is_ready() const { return context_.is_ready; }
  [[nodiscard]] bool has_forked() const { return context_.has_forked; }
  /// Returns why this replica must take no further part in its group, or an empty string.
  [[nodiscard]] std::string get_retirement_reason() const;
  /// Returns the version that each watching client has acknowledged, by signing key.
  [[nodiscard]] std::map<PublicKey, Version> list_watchers() const;
  /// Returns the applied ledger, which may be stale. Its version is zero before the first snapshot.
  [[nodiscard]] const Ledger& get_ledger() const { return context_.ledger; }
  [[nodiscard]] const Certifier& get_certifier() const { return certifier_; }
  [[nodiscard]] const Archive& get_archive() const { return consensus_.get_archive(); }

 private:
  struct Session {
    /// Absent once the key is no longer registered.
    std::optional<ClientRole> role;
    /// The key was neither registered nor revoked when it connected, so its messages are ignored.
    bool is_unknown = false;
    bool is_revocation_sent = false;
    /// The read that precedes a leader's `AccessDenied`.
    std::optional<std::uint64_t> denial_read_id;
    WatchSession watch;
    RequestSession request;
    ReceiptSession receipt;
    ReachabilityProbe::Session probe = 0;
    UsageProbe::Session usage = 0;
    TrafficProbe::Session traffic = 0;
    HealthProbe::Session health = 0;
    PositionProbe::Session position = 0;
  };
  using Client = ClientTable<Session>::Client;

  /// What the stored snapshot must not lag behind.
  struct SnapshotEssentials {
    ReplicaSet applied_replicas;
    ReplicaSet trusted_replicas;
    bool is_verified;
    ProtocolVersion active_version;

    bool operator==(const SnapshotEssentials&) const = default;
  };

  void send_to_replica(std::size_t slot, Bytes message) override;
  [[nodiscard]] bool is_sending_to_replica(std::size_t slot) const override {
    return mesh_.is_sending_to_replica(slot);
  }
  void apply_command(ByteView command, Archive& archive) override;
  [[nodiscard]] bool may_lead() const override { return !certifier_.is_contradicted(); }
  [[nodiscard]] bool may_pair() const override;
  Bytes save_snapshot() override;
  [[nodiscard]] bool is_snapshot_usable() const override;
  void verify_record(const ArchiveRecord& record, const ArchiveEnd& end) const override;
  Bytes import_snapshot(ByteView snapshot, const ArchiveEnd& end) override;
  void restore_snapshot(ByteView snapshot) override;
  void complete_reads(std::uint64_t read_id) override;

  BootTime poll_services(Instant now);
  [[nodiscard]] std::size_t count_requests() const;
  [[nodiscard]] std::string get_unready_reason() const;
  [[nodiscard]] std::optional<Revocation> find_revocation(const PublicKey& key) const;
  void dispatch_message(ConnectionId connection, Client& client, ByteView bytes, Instant now);
  void apply_proposal(const Proposal& proposal, Archive& archive);
  /// Signs what consensus has applied, and follows the certified replicas.
  void update_certificates();
  /// Returns the time of the next timeout.
  BootTime propose_certificates(BootTime now);
  void update_roles();
  void update_leadership();
  /// These return false if the connection is to be closed.
  bool serve_client(ConnectionId connection, Client& client, Instant now);
  bool deny_access(ConnectionId connection, Client& client);
  /// With an empty or old disk, both other replicas that this one knows may have been replaced.
  [[nodiscard]] bool may_lack_peers() const {
    return context_.ledger.state.version == Version{} || consensus_.get_status().is_gated;
  }
  /// Returns false unless `bytes` is a `Succession` that the replica has now followed or passed.
  bool follow_succession(ByteView bytes);
  /// Tells a node that gets no state which replicas have been replaced, if any.
  void send_successions(ConnectionId connection);

  PublicKey own_key_;
  std::size_t slot_;
  Consensus consensus_;
  Certifier certifier_;
  ReplicaContext context_;
  ReplicaMesh mesh_;
  ReachabilityProbe probe_;
  UsageProbe usage_;
  PositionProbe position_probe_;
  ParentLink parent_;
  WatchService watches_;
  ReportService reports_;
  RequestService requests_;
  TransitionDriver transitions_;
  ClientTable<Session> clients_;
  /// A random number. A term can recur after the loss of disks, but not its sum with this.
  std::uint64_t branch_offset_;
  Version roles_version_;
  std::optional<SnapshotEssentials> snapshot_essentials_;
  /// The version of the newest certificate in the log.
  Version logged_certificate_version_;
  BootTime next_certificate_time_ = BootTime::max();
  std::uint64_t term_ = 0;
  /// Why the next log entry cannot be applied. The replica stays halted until it is upgraded.
  std::string halt_reason_;
};

}  // namespace zanmere
