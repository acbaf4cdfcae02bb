#include "diagnosis/frequency_sketch.h"

namespace zanmere {

void FrequencySketch::clear() noexcept {
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    // Memory that has never been written stays unallocated.
    for (std::size_t way = 0; way < kWayCount && buckets_[index].weights[way] != 0; ++way) {
      store_word(buckets_[index].weights[way], 0);
      store_word(buckets_[index].keys[way], 0);
      store_word(errors_[index][way], 0);
    }
  }
}

std::vector<KeyCount> FrequencySketch::list_counts() const {
  std::vector<KeyCount> counts;
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    for (std::size_t way = 0; way < kWayCount; ++way) {
      // The reverse of the order in which `add_count` writes.
      const std::uint64_t weight = load_word(buckets_[index].weights[way]);
      const std::uint64_t key = load_word(buckets_[index].keys[way]);
      const std::uint64_t error = load_word(errors_[index][way]);
      if (weight > error) counts.push_back({key, weight - error});
    }
  }
  return counts;
}

std::uint64_t FrequencySketch::get_max_error(std::uint64_t key) const noexcept {
  const std::size_t index = select_bucket(key);
  std::uint64_t max_error = 0;
  for (std::size_t way = 0; way < kWayCount; ++way) {
    const bool is_match = load_word(buckets_[index].keys[way]) == key;
    const std::uint64_t error = load_word(errors_[index][way]);
    if (is_match) return error;
    // No replaced entry had a greater weight than the latest one.
    max_error = std::max(max_error, error);
  }
  return max_error;
}

}  // namespace zanmere
