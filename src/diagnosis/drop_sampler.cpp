#include "diagnosis/drop_sampler.h"

#include <algorithm>

namespace zanmere {

void DropSampler::record_sample(DropReason reason, bool is_from_inside, Instant now,
                                ByteView bytes) noexcept {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  const auto index = static_cast<std::size_t>(reason);
  Ring& ring = rings_[index];
  ring.next_time = now.boot + kSampleInterval;
  DropSample& sample =
      samples_[index * kSamplesPerReason + ring.recorded_count++ % kSamplesPerReason];
  sample = {now.wall.time_since_epoch(), static_cast<std::uint32_t>(bytes.size()), reason,
            is_from_inside};
  std::copy_n(bytes.begin(), sample.get_bytes().size(), sample.buffer.begin());
}

void DropSampler::append_samples(std::vector<DropSample>& output) const {
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < rings_.size(); ++index) {
    std::copy_n(&samples_[index * kSamplesPerReason],
                std::min(rings_[index].recorded_count, kSamplesPerReason),
                std::back_inserter(output));
  }
}

}  // namespace zanmere
