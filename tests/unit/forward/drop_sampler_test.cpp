#include "diagnosis/drop_sampler.h"

#include <gmock/gmock.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class DropSamplerTest : public testing::Test {
 protected:
  void offer_sample(DropReason reason, Duration time, std::size_t size) {
    sampler.offer_sample(reason, false, {BootTime(time), WallTime(time)}, Bytes(size, 7));
  }

  [[nodiscard]] std::vector<DropSample> get_samples() const {
    std::vector<DropSample> samples;
    sampler.append_samples(samples);
    std::ranges::sort(samples, {}, &DropSample::time_since_epoch);
    return samples;
  }

  DropSampler sampler;
};

TEST_F(DropSamplerTest, LimitsTheRateAndTheSize) {
  offer_sample(DropReason::kReplay, 0ms, 0);
  offer_sample(DropReason::kReplay, DropSampler::kSampleInterval - 1ns, 1);
  offer_sample(DropReason::kReplay, DropSampler::kSampleInterval, 1500);

  const auto samples = get_samples();

  ASSERT_EQ(samples.size(), 2);
  EXPECT_TRUE(samples[0].get_bytes().empty());
  EXPECT_EQ(samples[1].original_size, 1500);
  EXPECT_TRUE(std::ranges::equal(samples[1].get_bytes(), Bytes(128, 7)));
}

TEST_F(DropSamplerTest, FloodReplacesOnlySamplesOfItsOwnReason) {
  offer_sample(DropReason::kReplay, 0s, 1);
  for (Duration time = 1s; time <= 100s; time += 1s) offer_sample(DropReason::kMissingTag, time, 1);

  const auto samples = get_samples();

  ASSERT_EQ(samples.size(), 1 + DropSampler::kSamplesPerReason);
  EXPECT_EQ(samples.front().reason, DropReason::kReplay);
  EXPECT_EQ(samples.back().time_since_epoch, 100s);
}

}  // namespace
}  // namespace zanmere
