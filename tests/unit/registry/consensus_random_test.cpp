#include <gtest/gtest.h>

#include "unit/registry/consensus_group.h"

namespace zanmere::consensus {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kScheduleCount = 200;
constexpr int kStepCount = 400;

class RandomSchedule : TestGroup {
 public:
  using TestGroup::TestGroup;

  /// A restart then also loses the write in progress.
  void delay_writes() {
    choose_write_time = [&](std::size_t) {
      return 1ms * (random() % (random() % 8 == 0 ? 2000 : 30));
    };
  }

  /// One replica is then isolated in most steps, often for long enough that the others form a
  /// pair. A few messages outlast a pair.
  void enable_pairs() {
    may_pair = true;
    max_delay_ms_ = 70'000;
    max_step_ms_ = 6'000;
  }
  /// Returns the number of steps in which a replica had passed the gate without the isolated one.
  [[nodiscard]] std::size_t get_paired_restart_count() const { return paired_restart_count_; }

  /// Returns the number of commands that were committed during the faults.
  std::size_t run_faults() {
    start_new_group();
    duplication_probability = 0.05;
    choose_delay = [&] { return 1ms * (1 + random() % (random() % 20 == 0 ? max_delay_ms_ : 20)); };
    is_deliverable = [&](const Envelope& envelope) {
      if (envelope.sender == isolated_slot_ || envelope.receiver == isolated_slot_) return false;
      return !is_cut_[envelope.sender][envelope.receiver] && random() % 20 != 0;
    };
    for (int step = 0; step < kStepCount; ++step) {
      change_fault(nodes[random() % kReplicaCount]);
      if (may_pair) change_isolation();
      for (Node& node : nodes) {
        if (get_status(node.slot).is_leader) submit_requests(node.slot);
      }
      run_for(1ms * (random() % (random() % 2 == 0 ? 30 : max_step_ms_)));
    }
    return committed_state.size();
  }

  /// Changes a fault at the moments at which a pair's message is sent, and delivers some of those
  /// messages only after later faults. Returns the number of restarts under a promise.
  std::size_t run_pair_faults() {
    may_pair = true;
    start_new_group();
    is_deliverable = [&](const Envelope& envelope) {
      if (is_cut_[envelope.sender][envelope.receiver]) return false;
      if (!concerns_pair(envelope.message) || random() % 8 != 0) return true;
      is_step_interrupted_ = true;
      if (random() % 2 == 0) return true;
      withheld_messages_.push_back(envelope);
      return false;
    };
    std::size_t restart_count = 0;
    for (int step = 0; step < kStepCount; ++step) {
      const std::size_t slot = random() % kReplicaCount;
      if (random() % 4 == 0) backups_[slot] = nodes[slot].store.log;
      if (random() % 2 == 0) change_links();
      for (const Node& node : nodes) {
        const auto promising_slot = get_status(node.slot).promising_slot;
        if (!promising_slot || random() % 3 != 0) continue;
        restart_with_any_disk(*promising_slot);
        ++restart_count;
      }
      if (random() % 8 == 0) restart_with_any_disk(slot);
      while (!withheld_messages_.empty() && random() % 2 == 0) {
        std::swap(withheld_messages_.back(),
                  withheld_messages_[random() % withheld_messages_.size()]);
        const Envelope envelope = withheld_messages_.back();
        withheld_messages_.pop_back();
        inject_message(envelope);
      }
      run_pair_step();
    }
    return restart_count;
  }

  void expect_convergence() {
    restore_network();
    choose_delay = [] { return 1ms; };
    for (Node& node : nodes) repair_node(node);
    run_for(may_pair ? 15s + 1ms * max_delay_ms_ : 15s);
    const std::string expected_state = committed_state + "end";
    propose_command(wait_for_leader(), "end");
    EXPECT_TRUE(wait_for_state(expected_state));
    for (const Node& node : nodes) EXPECT_EQ(read_archive(node.slot), expected_state);
  }

 private:
  static bool concerns_pair(const PeerMessage& message) {
    const auto* reply = std::get_if<GateReply>(&message.body);
    return (reply != nullptr && reply->holds_promise) ||
           std::holds_alternative<PairPromise>(message.body) ||
           std::holds_alternative<ReleaseRequest>(message.body) ||
           std::holds_alternative<ReleaseReply>(message.body);
  }

  /// Isolates one replica, cuts one pair apart, or cuts random directions.
  void change_links() {
    const std::size_t pattern = random() % 6;
    const std::size_t slot = random() % kReplicaCount;
    for (std::size_t sender = 0; sender < kReplicaCount; ++sender) {
      for (const std::size_t receiver : get_peer_slots(sender)) {
        const bool has_slot = sender == slot || receiver == slot;
        is_cut_[sender][receiver] =
            pattern < 4 ? has_slot : (pattern == 4 ? !has_slot : random() % 3 == 0);
      }
    }
  }

  void restart_with_any_disk(std::size_t slot) {
    if (random() % 4 == 0) return start_replica(slot);
    replace_disk(slot, random() % 3 == 0 ? DiskImage() : backups_[slot]);
  }

  void run_pair_step() {
    constexpr std::array kDurations{2ms, 300ms, 3'000ms, 6'000ms, 33'000ms, 33'000ms};
    const BootTime end_time = now + kDurations[random() % kDurations.size()];
    for (is_step_interrupted_ = false; now < end_time && !is_step_interrupted_;) {
      for (const Node& node : nodes) {
        if (get_status(node.slot).is_leader) submit_requests(node.slot);
      }
      run_until([&] { return is_step_interrupted_; }, std::min<Duration>(end_time - now, 3s));
    }
  }

  void submit_requests(std::size_t slot) {
    request_read(slot);
    for (auto count = random() % 4; count > 0; --count) {
      propose_command(slot, std::string(1, static_cast<char>(random())));
    }
  }

  void change_isolation() {
    for (const Node& node : nodes) {
      if (get_status(node.slot).is_gated) {
        was_gated_[node.slot] = node.consensus && node.slot != isolated_slot_;
      } else if (was_gated_[node.slot]) {
        was_gated_[node.slot] = false;
        paired_restart_count_ += isolated_slot_ < kReplicaCount;
      }
    }
    if (random() % (isolated_slot_ < kReplicaCount ? 20 : 5) != 0) return;
    isolated_slot_ = random() % (2 * kReplicaCount);
    was_gated_ = {};
    // A pair forms only if neither of its replicas restarts meanwhile.
    if (isolated_slot_ >= kReplicaCount || random() % 4 == 0) return;
    for (Node& node : nodes) repair_node(node);
    const std::size_t slot = std::exchange(isolated_slot_, kReplicaCount);
    run_for(1ms * (random() % 8'000));
    isolated_slot_ = slot;
    run_for(1ms * (28'000 + random() % 8'000));
  }

  void repair_node(Node& node) {
    node.is_paused = false;
    node.store.is_full = false;
    is_cut_[node.slot] = {};
    if (!node.consensus) start_replica(node.slot);
  }

  /// Does nothing while another disk is faulty, which it is until its replica has caught up.
  void replace_disk(std::size_t slot, const DiskImage& log) {
    if (slot != faulty_slot_ && nodes[faulty_slot_].state.size() < healthy_state_size_) return;
    faulty_slot_ = slot;
    // Entries that are not yet committed may still be, by acknowledgements that are in transit.
    healthy_state_size_ = committed_state.size() + 1;
    for (const Node& node : nodes) healthy_state_size_ += node.store.log.entries.size();
    restart_with_log(slot, log);
  }

  void change_fault(Node& node) {
    const std::function<void()> faults[] = {
        [&] { stop_replica(node.slot); },
        [&] { start_replica(node.slot); },
        [&] { node.is_paused = true; },
        [&] { node.store.is_full = true; },
        [&] { is_cut_[node.slot][get_peer_slots(node.slot)[random() % 2]] = true; },
        [&] { is_cut_[node.slot].fill(true); },
        [&] { backups_[node.slot] = node.store.log; },
        [&] { replace_disk(node.slot, backups_[node.slot]); },
        [&] { replace_disk(node.slot, {}); },
    };
    if (node.consensus && random() % 8 == 0) node.consensus->request_snapshot();
    random() % 4 == 0 ? faults[random() % std::size(faults)]() : repair_node(node);
  }

  std::array<std::array<bool, kReplicaCount>, kReplicaCount> is_cut_{};
  std::array<DiskImage, kReplicaCount> backups_;
  std::size_t faulty_slot_ = 0;
  std::size_t healthy_state_size_ = 0;
  std::uint64_t max_delay_ms_ = 4'000;
  std::uint64_t max_step_ms_ = 1'500;
  /// No replica is isolated from `kReplicaCount` on.
  std::size_t isolated_slot_ = kReplicaCount;
  std::array<bool, kReplicaCount> was_gated_{};
  std::size_t paired_restart_count_ = 0;
  std::vector<Envelope> withheld_messages_;
  bool is_step_interrupted_ = false;
};

/// The parameter says whether writes take time.
class ConsensusRandomTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Disks, ConsensusRandomTest, testing::Bool());

TEST_P(ConsensusRandomTest, LosesNothingAndConvergesUnderRandomFaults) {
  std::size_t command_count = 0;
  for (std::uint64_t random_seed = 0; random_seed < kScheduleCount && !HasFailure();
       ++random_seed) {
    SCOPED_TRACE("seed=" + std::to_string(random_seed));
    RandomSchedule schedule(random_seed);
    if (GetParam()) schedule.delay_writes();
    EXPECT_NO_THROW(command_count += schedule.run_faults());
    EXPECT_NO_THROW(schedule.expect_convergence());
  }
  EXPECT_GT(command_count, 50 * kScheduleCount);
}

TEST_P(ConsensusRandomTest, LosesNothingWhilePairsFormAndEnd) {
  constexpr std::uint64_t kPairScheduleCount = 20;
  const std::uint64_t first_seed = kPairScheduleCount * GTEST_FLAG_GET(random_seed);
  std::size_t paired_restart_count = 0;
  for (std::uint64_t index = 0; index < kPairScheduleCount && !HasFailure(); ++index) {
    SCOPED_TRACE("seed=" + std::to_string(first_seed + index));
    RandomSchedule schedule(first_seed + index);
    schedule.enable_pairs();
    if (GetParam()) schedule.delay_writes();
    EXPECT_NO_THROW(schedule.run_faults());
    EXPECT_NO_THROW(schedule.expect_convergence());
    paired_restart_count += schedule.get_paired_restart_count();
  }
  EXPECT_GT(paired_restart_count, kPairScheduleCount / 2);
}

TEST_P(ConsensusRandomTest, LosesNothingUnderFaultsAtEachMessageOfAPair) {
  constexpr std::uint64_t kPairScheduleCount = 5;
  const std::uint64_t first_seed = kPairScheduleCount * GTEST_FLAG_GET(random_seed);
  std::size_t restart_count = 0;
  for (std::uint64_t index = 0; index < kPairScheduleCount && !HasFailure(); ++index) {
    SCOPED_TRACE("seed=" + std::to_string(first_seed + index));
    RandomSchedule schedule(first_seed + index);
    if (GetParam()) schedule.delay_writes();
    EXPECT_NO_THROW(restart_count += schedule.run_pair_faults());
    EXPECT_NO_THROW(schedule.expect_convergence());
  }
  EXPECT_GT(restart_count, 5 * kPairScheduleCount);
}

}  // namespace
}  // namespace zanmere::consensus
