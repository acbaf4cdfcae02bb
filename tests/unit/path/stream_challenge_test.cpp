#include "path/stream/stream_challenge.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

TEST(StreamChallengeTest, ResponseCoversOnlyLaterDatagramsOfItsChannelAndNonce) {
  constexpr std::uint64_t kNonce = 7;
  constexpr std::int64_t kClassOffset = 3 << 20;
  const auto make_header = [](std::int64_t offset, std::uint32_t sequence, int worker_count = 2) {
    return TagHeader{.stream_id = make_stream_id(1, worker_count, kStreamNumberMask - 5 + offset),
                     .sequence = sequence};
  };
  StreamChallenge challenge;
  EXPECT_FALSE(challenge.follows_response(make_header(0, 101), kNonce));

  challenge.record_response(make_header(0, 100, 0), kNonce);
  challenge.record_response(make_header(0, 200), kNonce);

  for (const std::int64_t offset : {0L, kClassOffset}) {
    EXPECT_TRUE(challenge.follows_response(make_header(offset, 101), kNonce));
    EXPECT_FALSE(challenge.follows_response(make_header(offset, 99), kNonce));
    EXPECT_FALSE(challenge.follows_response(make_header(offset, 101), kNonce + 1));
    // The stream before a wrap of the sequence number, and that of an earlier channel.
    EXPECT_FALSE(challenge.follows_response(make_header(offset - 1, 101), kNonce));
    EXPECT_FALSE(challenge.follows_response(make_header(offset - (1 << 24), 101), kNonce));
  }
}

}  // namespace
}  // namespace zanmere
