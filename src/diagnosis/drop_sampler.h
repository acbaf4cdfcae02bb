#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "rules/drop_reason.h"

namespace zanmere {

/// The start of a dropped packet or datagram. It has no initializers, so that the memory of unused
/// samples is never touched.
struct DropSample {
  Duration time_since_epoch;
  std::uint32_t original_size;
  DropReason reason;
  bool is_from_inside;
  std::array<std::uint8_t, 128> buffer;

  [[nodiscard]] ByteView get_bytes() const noexcept {
    return ByteView(buffer).first(std::min<std::size_t>(original_size, buffer.size()));
  }
};

/// One worker's most recent drops. The limits apply per reason, so a flood hides no rare reason.
class DropSampler {
 public:
  static constexpr std::size_t kSamplesPerReason = 16;
  static constexpr std::chrono::milliseconds kSampleInterval{100};

  /// For the worker only. Does not block or allocate: it skips the sample while a reader copies.
  void offer_sample(DropReason reason, bool is_from_inside, Instant now, ByteView bytes) noexcept {
    if (now.boot >= rings_[static_cast<std::size_t>(reason)].next_time) [[unlikely]] {
      record_sample(reason, is_from_inside, now, bytes);
    }
  }

  /// Thread-safe.
  void append_samples(std::vector<DropSample>& output) const;

 private:
  struct Ring {
    BootTime next_time = BootTime::min();
    std::size_t recorded_count = 0;
  };

  void record_sample(DropReason reason, bool is_from_inside, Instant now, ByteView bytes) noexcept;

  mutable std::mutex mutex_;
  std::array<Ring, kDropLabels.size()> rings_;
  std::unique_ptr<DropSample[]> samples_ =
      std::make_unique_for_overwrite<DropSample[]>(kDropLabels.size() * kSamplesPerReason);
};

}  // namespace zanmere
