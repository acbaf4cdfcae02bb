#pragma once

#include <cstdint>
#include <string>

#include "alliance/ledger.h"
#include "alliance/transport.h"
#include "registry/consensus/consensus.h"

namespace zanmere {

struct ReplicaStatus {
  ConsensusStatus consensus;
  /// Why the replica is not ready; empty once it has passed the gate and knows a leader.
  std::string unready_reason;
  std::size_t watcher_count = 0;
  bool is_parent_connected = false;
};

/// A registry replica's logic. It is deterministic, and its only I/O is through `Transport` and
/// `LogStore`.
class Replica final : public ControlNode {
 public:
  /// Throws `InputError` unless `descriptor` lists `key`. The references must outlive the replica.
  Replica(const AllianceDescriptor& descriptor, const SigningKey& key, LogStore& store,
          Transport& transport, const Secret& random_seed);
  ~Replica() override;

  void handle_accept(ConnectionId connection, const PublicKey& key, Instant now) override;
  void handle_message(ConnectionId connection, ByteView message, Instant now) override;
  void handle_close(ConnectionId connection, Instant now) override;
  BootTime poll(Instant now) override;

  [[nodiscard]] ReplicaStatus get_status() const;
  /// Returns the applied ledger, which may be stale. Its version is zero before the first snapshot.
  [[nodiscard]] const Ledger& get_ledger() const;
};

}  // namespace zanmere
