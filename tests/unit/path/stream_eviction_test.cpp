#include <gtest/gtest.h>

#include "path/stream/incoming_streams.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

TEST(StreamEvictionTest, StreamOfAClockThatWasAheadBlocksOnlyItsOwnReplays) {
  IncomingStreams streams;
  const auto accept_datagram = [&](std::uint64_t stream_id, Duration time) {
    const WallTime now(1'800'000'000s + time);
    const TagHeader header{.timestamp_ns = now.time_since_epoch().count(), .stream_id = stream_id};
    IncomingStream* stream = streams.open_stream(header, now);
    return stream != nullptr && stream->accept_datagram(header, {});
  };
  ASSERT_TRUE(accept_datagram(1, 1h));
  ASSERT_TRUE(accept_datagram(2, 1h + 2s));

  for (int stream_id = 3; stream_id < 100; ++stream_id)
    ASSERT_TRUE(accept_datagram(stream_id, stream_id * 2s));

  EXPECT_FALSE(accept_datagram(1, 1h));
  EXPECT_FALSE(accept_datagram(3, 6s));
}

}  // namespace
}  // namespace zanmere
