#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "diagnosis/counter.h"
#include "net/ip_packet.h"

namespace zanmere {

struct KeyCount {
  std::uint64_t key;
  std::uint64_t count;
};

/// Counts the most frequent keys of a stream in fixed memory. Each bucket runs the Space-Saving
/// algorithm: a new key replaces the entry of least weight, and inherits that weight as its error.
/// Zeroed memory is an empty sketch. One thread writes it, and any thread may read it.
class FrequencySketch {
 public:
  /// Requires `key != 0`. Returns the entry that it has replaced, whose count is 0 if there is
  /// none.
  KeyCount add_count(std::uint64_t key, std::uint64_t count) noexcept {
    const std::size_t index = select_bucket(key);
    Bucket& bucket = buckets_[index];
    // The way is unpredictable, so it is selected without a branch.
    std::size_t way = 0;
#pragma GCC unroll 4
    for (std::size_t other = 1; other < kWayCount; ++other)
      way |= other * (bucket.keys[other] == key);
    KeyCount replaced{};
    if (bucket.keys[way] != key) {
      std::uint64_t least = UINT64_MAX;
#pragma GCC unroll 4
      for (way = 0; way < kWayCount; ++way)
        least = std::min(least, bucket.weights[way] * kWayCount + way);
      way = least % kWayCount;
      replaced = {bucket.keys[way], bucket.weights[way] - errors_[index][way]};
      // A reader that sees the new key must not credit it with the old one's count.
      store_word(errors_[index][way], bucket.weights[way]);
      store_word(bucket.keys[way], key);
    }
    store_word(bucket.weights[way], bucket.weights[way] + count);
    return replaced;
  }

  void clear() noexcept;

  /// Returns each key with its exact count since it last entered the sketch.
  [[nodiscard]] std::vector<KeyCount> list_counts() const;
  /// Returns by how much, at most, `list_counts` understates `key`, which it need not contain.
  [[nodiscard]] std::uint64_t get_max_error(std::uint64_t key) const noexcept;

 private:
  static constexpr std::size_t kBucketCount = 1024;
  static constexpr std::size_t kWayCount = 4;

  using Words = std::array<std::uint64_t, kWayCount>;
  struct Bucket {
    Words keys;
    Words weights;
  };
  static_assert(sizeof(Bucket) == kCacheLineSize);

  static std::size_t select_bucket(std::uint64_t key) noexcept {
    return mix_bits(key) % kBucketCount;
  }
  static void store_word(std::uint64_t& word, std::uint64_t value) noexcept {
    std::atomic_ref(word).store(value, std::memory_order_release);
  }
  static std::uint64_t load_word(std::uint64_t& word) noexcept {
    return std::atomic_ref(word).load(std::memory_order_acquire);
  }

  // Mutable, because `std::atomic_ref` takes no constant.
  mutable std::array<Bucket, kBucketCount> buckets_;
  mutable std::array<Words, kBucketCount> errors_;
};

}  // namespace zanmere
