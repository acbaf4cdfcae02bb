#pragma once

#include <functional>
#include <map>
#include <random>

#include "registry/consensus/archive.h"
#include "registry/consensus/consensus.h"
#include "registry/consensus/group.h"
#include "registry/consensus/peer_messages.h"
#include "support/memory_log_store.h"

namespace zanmere::consensus {

struct Envelope {
  std::size_t sender = 0;
  std::size_t receiver = 0;
  PeerMessage message;
};

/// Three replicas in simulated time. Their state machine concatenates the commands and archives
/// each. The test fails whenever two replicas diverge, a read is stale or a term has two leaders.
class TestGroup {
 public:
  struct Node final : ConsensusHost {
    TestGroup* group = nullptr;
    std::size_t slot = 0;
    MemoryLogStore store;
    /// Absent while the replica is stopped.
    std::optional<Consensus> consensus;
    bool is_paused = false;
    BootTime deadline;
    /// The write in progress, and when it completes.
    WriteTask write;
    BootTime write_time = BootTime::max();
    /// The replica is busy with a command until this time.
    BootTime stall_end_time;
    BootTime next_hello_time;
    std::string state;
    bool has_usable_state = true;
    /// For each pending read, the size of the longest state when it was requested.
    std::map<std::uint64_t, std::size_t> pending_reads;

    void send_to_replica(std::size_t receiver, Bytes message) override;
    void apply_command(ByteView command, Archive& archive) override;
    Bytes save_snapshot() override;
    [[nodiscard]] bool is_snapshot_usable() const override { return has_usable_state; }
    [[nodiscard]] bool may_pair() const override { return group->may_pair; }
    void restore_snapshot(ByteView snapshot) override;
    void complete_reads(std::uint64_t read_id) override;
  };

  explicit TestGroup(std::uint64_t random_seed = 0);

  /// Creates the group with an empty state in all three stores, and starts the replicas.
  void start_new_group();
  void start_replica(std::size_t slot);
  /// Loses the write in progress.
  void stop_replica(std::size_t slot);
  void restart_with_log(std::size_t slot, DiskImage log);

  void propose_command(std::size_t slot, std::string_view command);
  void request_read(std::size_t slot);
  /// Hands `envelope` to its receiver at once, whatever `is_deliverable` says.
  void inject_message(const Envelope& envelope);
  void isolate_replica(std::size_t slot);
  void restore_network();

  void run_for(Duration duration);
  /// Returns whether `condition` became true before `timeout`.
  bool run_until(const std::function<bool()>& condition,
                 Duration timeout = std::chrono::seconds(20));
  /// Returns the leader of the highest term.
  [[nodiscard]] std::optional<std::size_t> find_leader() const;
  /// Throws unless a replica other than `previous_leader` comes to lead.
  std::size_t wait_for_leader(std::optional<std::size_t> previous_leader = std::nullopt);
  /// Returns whether every running replica comes to have `expected_state`.
  bool wait_for_state(std::string_view expected_state);
  /// Returns the concatenated values of the archive.
  [[nodiscard]] std::string read_archive(std::size_t slot) const;
  [[nodiscard]] ConsensusStatus get_status(std::size_t slot) const;

  std::array<Node, kReplicaCount> nodes;
  std::mt19937_64 random;
  BootTime now{std::chrono::seconds(1)};
  /// The longest state that any replica has had.
  std::string committed_state;
  /// Sees every message that is sent.
  std::function<bool(const Envelope&)> is_deliverable;
  std::function<Duration()> choose_delay = [] { return std::chrono::milliseconds(1); };
  std::function<Duration(std::size_t slot)> choose_write_time = [](std::size_t) {
    return Duration();
  };
  std::function<Duration(std::size_t slot, ByteView command)> choose_stall =
      [](std::size_t, ByteView) { return Duration(); };
  double duplication_probability = 0;
  /// Allows pair promises, and makes each replica contact both others every 2 s.
  bool may_pair = false;

 private:
  void poll_node(Node& node);
  void send_hellos(Node& node);
  void check_state(const std::string& state);

  std::multimap<BootTime, Envelope> messages_;
  std::map<std::uint64_t, std::size_t> leader_by_term_;
};

}  // namespace zanmere::consensus
