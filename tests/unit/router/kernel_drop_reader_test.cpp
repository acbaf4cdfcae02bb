#include "router/telemetry/kernel_drop_reader.h"

#include "unit/gateway/kernel_fixture.h"

namespace zanmere::gateway {
namespace {

using KernelDropReaderTest = KernelFixture;

TEST_F(KernelDropReaderTest, DropsAreSampledOnlyWithAnIntervalAndOverwrittenSamplesAreCounted) {
  std::ignore = publish_rules();
  KernelDropReader drops(*shared);
  const Bytes spoofed_packet = make_packet("10.1.2.1", "10.1.1.1");
  std::vector<FlowSample> flow_samples;
  const auto drop_packets = [&](std::uint32_t interval, std::size_t count) {
    drops.set_sampling_interval(interval);
    for (std::size_t index = 0; index < count; ++index)
      run_program("zanmere_ingress", spoofed_packet, LinkRole::kUpstream, LinkRole::kUpstream);
    flow_samples.clear();
    drops.take_samples(now.wall, flow_samples);
    return flow_samples.size();
  };

  EXPECT_EQ(drop_packets(0, 10), 0);
  // The standard deviation is 19.
  EXPECT_NEAR(drop_packets(10, 4000), 400, 130);
  ASSERT_EQ(drop_packets(1, bpf::kDropSampleCount + 7), bpf::kDropSampleCount);

  EXPECT_EQ(drops.get_lost_count(), 7);
  const FlowSample& sample = flow_samples.back();
  EXPECT_EQ(Bytes(sample.header.begin(), sample.header.begin() + sample.header_size),
            spoofed_packet);
  EXPECT_EQ(sample.find_drop_reason(), DropReason::kMissingTag);
  EXPECT_EQ(sample.input, offset_interface(FlowInterface::kFirstLink, 2));
  DropTotals totals;
  drops.add_drop_totals(totals);
  const auto index = static_cast<std::size_t>(DropReason::kMissingTag);
  EXPECT_EQ(totals.byte_counts[index], totals.packet_counts[index] * spoofed_packet.size());
}

}  // namespace
}  // namespace zanmere::gateway
