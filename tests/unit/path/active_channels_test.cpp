#include "path/stream/active_channels.h"

#include <gmock/gmock.h>

#include <deque>

#include "path/neighbor.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class ActiveChannelsTest : public testing::Test {
 protected:
  static constexpr std::size_t kCount = 2 * ActiveChannels::kMaxCachedCount;
  static constexpr BootTime kStart{1s};
  static constexpr BootTime kLater = kStart + 20ms;

  ActiveChannelsTest() {
    for (std::size_t index = 0; index < kCount; ++index)
      active.add_channel(channels.emplace_back(neighbor, index, 0, MtuSearch(Family::kIpv4, 1500)),
                         kLater);
    poll_channels(kStart);
  }

  /// Returns the worker indexes of the polled channels.
  std::vector<int> poll_channels(BootTime now, BootTime next_deadline = kLater) {
    std::vector<int> indexes;
    deadline = active.poll_channels(now, [&](const Channel& channel) {
      indexes.push_back(channel.peer_worker_index);
      return next_deadline;
    });
    return indexes;
  }

  Neighbor neighbor;
  std::deque<Channel> channels;
  ActiveChannels active;
  BootTime deadline;
};

TEST_F(ActiveChannelsTest, PollsOnlyDueChannelsBetweenFullPolls) {
  active.add_channel(channels[7], kStart + 1ms);
  active.add_channel(channels[9], kStart + 2ms);

  EXPECT_THAT(poll_channels(kStart + 1ms), ElementsAre(7));
  EXPECT_EQ(deadline, kStart + 2ms);
  EXPECT_THAT(poll_channels(kStart + 2ms), ElementsAre(9));
  EXPECT_EQ(deadline, kLater);
  EXPECT_EQ(poll_channels(kStart + ActiveChannels::kFullPollInterval).size(), kCount);
}

TEST_F(ActiveChannelsTest, ChannelKeepsItsDeadlineWhenAnotherIsRemoved) {
  active.add_channel(channels[0], kStart);
  active.add_channel(channels.back(), kStart + 1ms);

  EXPECT_THAT(poll_channels(kStart, BootTime::max()), ElementsAre(0));
  EXPECT_EQ(active.get_channels().size(), kCount - 1);
  active.add_channel(channels[0], kStart + 1ms);
  EXPECT_THAT(poll_channels(kStart + 1ms), ElementsAre(kCount - 1, 0));
}

TEST_F(ActiveChannelsTest, EachPollCoversAShortList) {
  for (std::size_t index = ActiveChannels::kMaxCachedCount; index < kCount; ++index)
    active.remove_channel(channels[index]);

  EXPECT_EQ(poll_channels(kStart).size(), ActiveChannels::kMaxCachedCount);
}

}  // namespace
}  // namespace zanmere
