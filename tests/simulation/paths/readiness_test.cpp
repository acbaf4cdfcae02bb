#include <gtest/gtest.h>

#include "simulation/paths/path_network.h"

namespace zanmere::simulation {
namespace {

/// Returns why a border is not ready after its only member has lost its input for `duration`.
std::string_view find_unready_reason(bool are_polls_delivered, Duration duration) {
  PathNetwork network(0, {.max_clock_error = {}});
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 1ms);
  network.faults.emplace_back([&](Transmission& sent) {
    const bool bypasses_queue =
        load_tag_header(sent.datagram.bytes).type == DatagramType::kAcknowledgement;
    if (&sent.receiver == &network.routers.back() && !(are_polls_delivered && bypasses_queue))
      sent.delays.clear();
  });
  network.send_traffic(duration, 1ms);
  const PathRouter& border = network.get_router(kStageCount - 2, 0);
  return border.snapshot.get_unready_reason(network.read_clock(border));
}

TEST(ReadinessTest, BorderStaysReadyWhileTheDataQueueOfItsOnlyMemberOverflows) {
  for (const Duration duration : {2s, 3s, 8s})
    EXPECT_EQ(find_unready_reason(/*are_polls_delivered=*/true, duration), "");
}

TEST(ReadinessTest, BorderThatCannotReachItsOnlyMemberIsNotReady) {
  for (const Duration duration : {2s, 3s, 8s}) {
    EXPECT_EQ(find_unready_reason(/*are_polls_delivered=*/false, duration),
              "no peer on the lower side answers");
  }
}

/// Counts the checks at which a border is not ready, while the input of its only member takes
/// `get_delay(time since the start)`.
unsigned count_unready_checks(const std::function<Duration(Duration)>& get_delay) {
  PathNetwork network(0, {.max_clock_error = {}});
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 1ms);
  const Duration start_time = network.scheduler.get_time();
  network.faults.emplace_back([&](Transmission& sent) {
    if (&sent.receiver != &network.routers.back()) return;
    sent.delays = {get_delay(network.scheduler.get_time() - start_time)};
    // The data queue overflows, and only polls and acknowledgements bypass it.
    if (load_tag_header(sent.datagram.bytes).type != DatagramType::kAcknowledgement &&
        network.scheduler.get_time() > start_time + 4s)
      sent.delays.clear();
  });
  const PathRouter& border = network.get_router(kStageCount - 2, 0);
  unsigned count = 0;
  while (network.scheduler.get_time() < start_time + 12s) {
    network.send_traffic(50ms, 2ms);
    count += !border.snapshot.get_unready_reason(network.read_clock(border)).empty();
  }
  return count;
}

TEST(ReadinessTest, BorderStaysReadyWhileItsOnlyMemberAnswersEachPollLate) {
  EXPECT_EQ(
      count_unready_checks([](Duration time) { return std::min<Duration>(time / 6, 1400ms); }), 0);
}

TEST(ReadinessTest, BorderStaysReadyWhileItsStarvedMemberSendsButAnswersNothingForASecond) {
  // The member reads its input at intervals of 200 ms, and later of 1.4 s.
  const auto get_delay = [](Duration time) {
    const Duration interval = time < 4s ? 200ms : 1400ms;
    return interval - time % interval;
  };
  EXPECT_EQ(count_unready_checks(get_delay), 0);
}

TEST(ReadinessTest, LateAnswersDoNotMakeIdleMembersProbeEachOtherContinually) {
  constexpr std::size_t kOtherMemberCount = 30;
  for (const ProtocolVersion version : {kProtocolVersion4, kNewestVersion}) {
    SCOPED_TRACE(+version);
    PathNetwork network(0, {.other_member_count = kOtherMemberCount, .active_version = version});
    network.scheduler.run_for(10s);
    std::size_t datagram_count = 0;
    network.faults.emplace_back([&](Transmission& sent) {
      // All hosts are overloaded, so each datagram waits for its receiver's CPU.
      sent.delays = {network.scheduler.draw_duration(200ms, 3s)};
      datagram_count += sent.sender.stage == 0;
    });
    network.scheduler.run_for(60s);
    EXPECT_LT(datagram_count / 60 / (kOtherMemberCount + 1), 30U) << "datagrams/s of each member";
  }
}

}  // namespace
}  // namespace zanmere::simulation
