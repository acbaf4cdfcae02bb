#include "path/stream/outgoing_stream.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Sends and acknowledges one datagram per millisecond for 2 s. Returns how many are still kept
/// after a stale acknowledgement, whose `retention_time` of 0 must have no effect.
std::size_t count_kept_datagrams(std::uint8_t retention_time) {
  BlockPool pool(1 << 24);
  OutgoingStream stream(0, MtuSearch(Family::kIpv4, 1500));
  const Bytes blocks(8, 0xff);
  for (BootTime now; now < BootTime(2s); now += 1ms) {
    const std::uint32_t position = stream.get_next_position();
    stream.reserve_datagrams();
    SentDatagram& datagram = stream.add_datagram(now, 104, 0);
    datagram.packet_data = pool.allocate_bytes(64).data;
    datagram.packet_count = 1;
    const AcknowledgementHeader header{
        .block_count = 1, .highest_sequence = position, .retention_time = retention_time};
    EXPECT_TRUE(stream.apply_acknowledgement({header, blocks}, now, pool));
  }
  EXPECT_TRUE(stream.apply_acknowledgement({{.block_count = 1}, blocks}, BootTime(2s), pool));
  std::size_t count = 0;
  stream.take_acknowledged_packets(BootTime::max(), [&](const PooledBytes&, BootTime) { ++count; });
  return count;
}

TEST(OutgoingStreamTest, KeepsAcknowledgedPacketsForThePeersRetentionTime) {
  EXPECT_EQ(count_kept_datagrams(0), 0);
  EXPECT_EQ(count_kept_datagrams(10), 40);
  EXPECT_EQ(count_kept_datagrams(UINT8_MAX), 1020);
}

}  // namespace
}  // namespace zanmere
