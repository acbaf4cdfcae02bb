// An attacker drops, delays and replays datagrams, while routers hang and restart.

#include <gtest/gtest.h>

#include "simulation/paths/path_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

constexpr std::size_t kLastStage = kStageCount - 1;
constexpr Duration kInterval = 3ms;
constexpr Duration kMaxReplayDelay = 2400ms;
/// A router is unready for this long after its start.
constexpr Duration kStartDuration = 3s;
/// From this parameter on, the attack spares the last member's routers, one of its borders, and
/// their links. Those routers then stay ready, and must deliver no second copy.
constexpr int kFirstSparingMember = 8;
/// From this parameter on, it spares those routers and one router of every other stage.
constexpr int kFirstSparingPath = 16;

class AttackTest : public testing::TestWithParam<int> {
 protected:
  static bool is_spared(const PathRouter& router) {
    if (GetParam() < kFirstSparingMember) return false;
    if (router.stage == kLastStage) return true;
    return GetParam() >= kFirstSparingPath ? router.index == 0
                                           : router.stage == kLastStage - 1 && router.index == 2;
  }

  /// Attacks a quarter of the combinations of sender, receiver and kind of datagram.
  void attack_datagram(Transmission& sent, std::uint64_t selection) {
    const std::uint64_t choice =
        mix_bits(selection + 64 * sent.sender.inputs.signing_key[0] +
                 2 * sent.datagram.destination.port + sent.datagram.has_packets());
    if (choice % 4 != 0 || (is_spared(sent.sender) && is_spared(sent.receiver))) return;
    if (scheduler_.draw_boolean(choice / 4 % 3 * 50)) {
      sent.delays.clear();
      if (sent.sender.stage == kLastStage && sent.receiver.stage == kLastStage) {
        for (const std::size_t index : {sent.sender.index, sent.receiver.index})
          network_.allow_copies(network_.get_router(kLastStage, index), {});
      }
    }
    if (scheduler_.draw_boolean(choice / 16 % 3 * 40))
      sent.delays.push_back(scheduler_.draw_duration(0s, kMaxReplayDelay));
  }

  void restart_or_pause_router(PathRouter& router) {
    if (is_spared(router)) return;
    if (scheduler_.draw_boolean(25)) {
      network_.start_router(router);
      network_.allow_copies(router, kStartDuration);
    } else {
      const Duration duration = scheduler_.draw_duration(0s, 1500ms);
      router.paused_until = scheduler_.get_time() + duration;
      network_.allow_copies(router, duration);
    }
  }

  PathNetwork network_{
      100 * take_random_seed() + GetParam(),
      {.router_counts = {1, 3, 2, 2, 3, 2 + GetParam() % 2U}, .max_worker_count = 3}};
  Scheduler& scheduler_ = network_.scheduler;
};

TEST_P(AttackTest, DroppingDelayingAndReplayingDuplicatesNothing) {
  scheduler_.run_for(4s);
  for (int round = 0; round < 16; ++round) {
    network_.faults.resize(
        std::min<std::size_t>(network_.faults.size(), scheduler_.draw_number(3)));
    network_.faults.emplace_back([this, selection = scheduler_.draw_number()](Transmission& sent) {
      attack_datagram(sent, selection);
    });
    restart_or_pause_router(
        GetParam() >= kFirstSparingMember ? network_.routers[scheduler_.draw_number(10)]
        : scheduler_.draw_boolean(40)     ? network_.get_router(kLastStage, round % 2)
                                          : scheduler_.draw_element(network_.routers));
    network_.send_traffic(scheduler_.draw_duration(100ms, 1500ms), kInterval);
  }
  const std::size_t lost_count = network_.count_lost_packets();
  // Without a spared path, the attack can cut all paths, and restart the first member's router.
  EXPECT_LT(lost_count, network_.packets.size() / (GetParam() >= kFirstSparingPath ? 100 : 3))
      << network_.describe_drops();
  EXPECT_GT(network_.sum_counters(&ForwardingCounters::duplicate_count), 0);

  network_.faults.clear();
  scheduler_.run_for(kMaxReplayDelay);
  network_.send_traffic(1s, kInterval);
  EXPECT_EQ(network_.count_lost_packets(), lost_count)
      << "packets are lost after the attack" << network_.describe_drops();
}

INSTANTIATE_TEST_SUITE_P(Recovery, AttackTest, testing::Range(0, 20));

}  // namespace
}  // namespace zanmere::simulation
