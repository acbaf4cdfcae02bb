#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace zanmere {

class Archive;
class LogStore;
struct ArchiveEnd;
struct ArchiveRecord;

/// The replicated state machine and the network, as consensus sees them. No method may call back
/// into `Consensus`.
class ConsensusHost {
 public:
  virtual ~ConsensusHost() = default;

  /// The message may be lost, delayed, duplicated or reordered.
  virtual void send_to_replica(std::size_t slot, Bytes message) = 0;
  /// Returns whether a large message to `slot` is still in transit.
  [[nodiscard]] virtual bool is_sending_to_replica(std::size_t /*slot*/) const { return false; }
  /// Applies a committed command. Commands arrive once each, in log order. What the host appends
  /// to `archive` is replicated with the snapshots, but is no part of them.
  virtual void apply_command(ByteView command, Archive& archive) = 0;
  /// While this is false, the replica resigns and does not campaign. It still votes.
  [[nodiscard]] virtual bool may_lead() const { return true; }
  /// Whether the applied state allows new pair promises: `kPairPromiseVersion` is active, and no
  /// replacement of a replica is pending.
  [[nodiscard]] virtual bool may_pair() const { return false; }
  virtual Bytes save_snapshot() = 0;
  /// While this is false, a follower could not use a snapshot, so the log is kept.
  [[nodiscard]] virtual bool is_snapshot_usable() const { return true; }
  /// Throws `InputError` unless `record`, which is from a peer, can follow `end`.
  virtual void verify_record(const ArchiveRecord& /*record*/, const ArchiveEnd& /*end*/) const {}
  /// Returns what is to be stored and restored for a snapshot from a peer, whose records would stop
  /// at `end`. Throws `InputError` to refuse it.
  virtual Bytes import_snapshot(ByteView snapshot, const ArchiveEnd& /*end*/) {
    return {snapshot.begin(), snapshot.end()};
  }
  /// Replaces the state machine. It is called before the first command, because a group starts
  /// from a snapshot; with a snapshot on disk, during the first `poll`, inside the restart gate.
  virtual void restore_snapshot(ByteView snapshot) = 0;
  /// Every command that was committed before any read up to `read_id` was requested is applied.
  virtual void complete_reads(std::uint64_t read_id) = 0;
};

struct ConsensusStatus {
  /// True once this replica leads and has applied every entry of earlier terms.
  bool is_leader = false;
  /// True while the restart gate keeps the replica from voting.
  bool is_gated = true;
  std::optional<std::size_t> leader_slot;
  /// The replica that has promised to this one, and can thus restart while the third is absent.
  std::optional<std::size_t> promising_slot;
  /// The replica that must release this one's promise before this one accepts the third again.
  std::optional<std::size_t> release_slot;
  std::uint64_t term = 0;
  std::uint64_t commit_index = 0;
  /// The term of the last applied entry.
  std::uint64_t applied_term = 0;
  /// A leader has applied all of its proposals so far once `commit_index` reaches this.
  std::uint64_t proposed_index = 0;
  /// Why the log cannot be written, such as a full disk; empty while it can.
  std::string storage_error;
  /// The longest recent write, and the timeout that the stalls of the three replicas call for.
  Duration write_time{};
  Duration election_timeout{};
};

/// One replica of a Raft group of three, behind the restart gate. It is deterministic, and its only
/// I/O is through `LogStore` and `ConsensusHost`.
class Consensus {
 public:
  /// Does not call `host`. `random_seed` must differ between starts of a process.
  /// Throws `StorageError` if `store` cannot be read.
  Consensus(std::size_t slot, LogStore& store, ConsensusHost& host, std::uint64_t random_seed);
  ~Consensus();

  /// Throws `InputError` if `message` is malformed.
  void handle_message(std::size_t sender_slot, ByteView message, BootTime now);
  /// More of an incomplete message has arrived. The sender's heartbeats wait behind that message,
  /// so this counts as one.
  void handle_partial_message(std::size_t sender_slot, BootTime now);
  /// The replica in `sender_slot` runs. The host must learn that every few seconds, because two
  /// followers exchange no consensus message.
  void record_contact(std::size_t sender_slot, BootTime now);
  /// The replica in `slot` has been replaced. Its votes and acknowledgements count again once this
  /// replica has passed the restart gate anew, so that a slot never acts twice in one term. The
  /// host must have told the third replica of the replacement before it sends it any further
  /// message.
  void forget_replica(std::size_t slot);

  /// Queues a command for the next `poll`. It may be lost if the replica stops leading.
  void propose_command(Bytes command);
  /// The host is about to process `size` bytes. If that takes long, the peers are told to wait.
  void announce_work(std::size_t size);
  /// Queues a linearizable read for the next `poll` and returns its identifier, which increases.
  /// The caller abandons it when `term` changes or `is_leader` becomes false.
  std::uint64_t request_read();
  /// Makes the next `poll` store a snapshot. Inside the restart gate only the snapshot is applied,
  /// so it must include any command that changes which replicas the gate has to ask.
  void request_snapshot();

  /// Writes the queued commands as one batch, starts the queued reads as one round, handles
  /// timeouts, and returns the time of the next timeout. Call it also when a write of the store has
  /// completed.
  BootTime poll(BootTime now);

  [[nodiscard]] ConsensusStatus get_status() const;
  /// Returns the index up to which the follower in `slot` has stored this leader's log.
  [[nodiscard]] std::uint64_t get_match_index(std::size_t slot) const;
  [[nodiscard]] const Archive& get_archive() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zanmere
