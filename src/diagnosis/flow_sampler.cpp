#include "diagnosis/flow_sampler.h"

#include <boost/lockfree/spsc_queue.hpp>

#include "diagnosis/drop_summary.h"

namespace zanmere {

struct FlowSampler::Queue {
  boost::lockfree::spsc_queue<FlowSample> samples{kQueueCapacity};
};

FlowSampler::FlowSampler() = default;
FlowSampler::~FlowSampler() = default;

std::size_t FlowSampler::draw_gap(std::uint32_t interval) noexcept {
  drawn_interval_ = interval;
  return interval == 0 ? UINT32_MAX : 1 + mix_bits(++draw_count_) % (2 * interval - 1);
}

void FlowSampler::record_sample(WallTime time, FlowInterface input, FlowInterface output,
                                ByteView bytes) noexcept {
  FlowSample sample{time, input, output, static_cast<std::uint32_t>(bytes.size())};
  sample.set_header(skip_tag_header(bytes));
  if (!queue_->samples.push(sample)) lost_count_.add(1);
}

void FlowSampler::set_interval(std::uint32_t interval) {
  if (interval != 0 && !queue_) queue_ = std::make_unique<Queue>();
  interval_.store(interval, std::memory_order_release);
}

void FlowSampler::take_samples(std::size_t max_count, std::vector<FlowSample>& samples) {
  if (!queue_) return;
  const std::size_t old_count = samples.size();
  samples.resize(old_count + std::min(max_count, queue_->samples.read_available()));
  queue_->samples.pop(samples.data() + old_count, samples.size() - old_count);
}

}  // namespace zanmere
