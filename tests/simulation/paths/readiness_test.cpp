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

}  // namespace
}  // namespace zanmere::simulation
