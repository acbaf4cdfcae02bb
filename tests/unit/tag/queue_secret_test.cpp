#include "tag/queue_secret.h"

#include <gtest/gtest.h>

#include <set>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr ReceiverNonce kNonce = 0x0102'0304'0506'0708;
constexpr WallTime kEpochStart{1'800'000'000s};

TagHeader make_header(WallTime now, ReceiverNonce nonce = kNonce) {
  return {.timestamp_ns = TimestampMarker(nonce, compute_epoch(now)).mark_timestamp(now)};
}

TEST(QueueSecretTest, MarkedTimestampStaysInItsEpochAndNeverRunsBackwards) {
  for (ReceiverNonce nonce = 1; nonce < 50; ++nonce) {
    WallTime previous;
    for (WallTime now = kEpochStart - 200us; now < kEpochStart + 200us; now += 250ns) {
      const TagHeader header = make_header(now, nonce);

      ASSERT_TRUE(has_queue_secret(header, nonce));
      ASSERT_EQ(compute_epoch(header.get_timestamp()), compute_epoch(now));
      ASSERT_LT(std::chrono::abs(header.get_timestamp() - now), 66us);
      ASSERT_GE(header.get_timestamp(), std::exchange(previous, header.get_timestamp()));
    }
  }
}

TEST(QueueSecretTest, SenderWithoutANonceKeepsItsTimestamp) {
  for (const WallTime now : {kEpochStart, kEpochStart + 12'345ns})
    EXPECT_EQ(make_header(now, kNoNonce).get_timestamp(), now);
}

TEST(QueueSecretTest, ReceiverMatchesEveryValidTimestampAlthoughItUpdatesLate) {
  for (WallTime update_time = kEpochStart; update_time < kEpochStart + 20s; update_time += 100ms) {
    const QueueSecrets secrets = derive_queue_secrets(kNonce, update_time);
    for (const auto offset : {-kTimestampTolerance, 3s + kTimestampTolerance}) {
      const TagHeader header = make_header(update_time + offset);

      ASSERT_TRUE(secrets.matches_datagram(
          {reinterpret_cast<const std::uint8_t*>(&header), sizeof header}));
    }
  }
}

TEST(QueueSecretTest, SecretDiffersBetweenEpochsAndBetweenConsecutiveNonces) {
  std::set<std::uint16_t> secrets;
  for (std::uint64_t index = 0; index < 1000; ++index)
    secrets.insert(derive_queue_secret(kNonce + index / 100, Epoch{180'000'000 + index % 100}));

  EXPECT_GT(secrets.size(), 980);
}

}  // namespace
}  // namespace zanmere
