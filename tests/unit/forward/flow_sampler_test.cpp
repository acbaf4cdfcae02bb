#include "diagnosis/flow_sampler.h"

#include <gmock/gmock.h>

namespace zanmere {
namespace {

TEST(FlowSamplerTest, SamplesEachPositionOfAPeriodicPatternAlikeInGroupsOfAnySize) {
  constexpr std::size_t kInterval = 16;
  constexpr std::size_t kSamplesPerPosition = 2'000;
  FlowSampler sampler;
  sampler.set_interval(kInterval);
  std::array<std::size_t, kInterval> counts{};
  std::size_t position = 0;
  for (std::size_t size = 0; position < kInterval * kInterval * kSamplesPerPosition; ++size) {
    sampler.select_packets(size % 65, [&](std::size_t index) {
      EXPECT_LT(index, size % 65);
      ++counts[(position + index) % kInterval];
    });
    position += size % 65;
  }

  for (const std::size_t count : counts) EXPECT_NEAR(count, kSamplesPerPosition, 200);
}

TEST(FlowSamplerTest, NewIntervalAppliesAtOnceAndAFullQueueCountsLostSamples) {
  FlowSampler sampler;
  const Bytes packet(1500, 0x45);
  const auto offer_packets = [&](std::uint32_t interval, std::size_t count) {
    sampler.set_interval(interval);
    for (std::size_t index = 0; index < count; ++index) {
      sampler.offer_packet(
          {}, [] { return FlowInterface::kOutside; }, FlowInterface::kInside, packet);
    }
    std::vector<FlowSample> samples;
    sampler.take_samples(SIZE_MAX, samples);
    return samples;
  };

  EXPECT_THAT(offer_packets(0, 100), testing::IsEmpty());
  EXPECT_THAT(offer_packets(FlowSampler::kMaxInterval, 100), testing::IsEmpty());
  const std::vector<FlowSample> samples = offer_packets(1, FlowSampler::kQueueCapacity + 5);
  ASSERT_EQ(samples.size(), FlowSampler::kQueueCapacity);
  EXPECT_EQ(sampler.get_lost_count(), 5);
  EXPECT_EQ(samples.back().size, packet.size());
  EXPECT_EQ(samples.back().header_size, FlowSample::kMaxHeaderSize);
  EXPECT_THAT(offer_packets(0, 100), testing::IsEmpty());
}

}  // namespace
}  // namespace zanmere
