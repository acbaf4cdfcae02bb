#pragma once

#include <cstdlib>
#include <memory>
#include <optional>

#include "base/time.h"
#include "diagnosis/frequency_sketch.h"
#include "rules/drop_reason.h"

namespace zanmere {

/// Returns what follows the header and the first stamp of a data datagram, and other `bytes` whole.
[[nodiscard]] ByteView skip_tag_header(ByteView bytes) noexcept;

/// How packets are grouped, beside their reason and port. Each block follows its finer grouping.
enum class DropGrouping : std::uint8_t {
  kSource,            ///< By /24 or /48.
  kSourceBlock,       ///< By /16 or /32, which shows a flood that varies its addresses.
  kDestination,       ///< By IPv4 address or /56.
  kDestinationBlock,  ///< By /16 or /32.
};

struct DropGroup {
  Prefix prefix;
  DropReason reason{};
  bool is_from_inside = false;
  /// The true number of packets lies between these two. If packets were sampled, each bound holds
  /// to five standard deviations.
  std::uint64_t count = 0;
  std::uint64_t max_count = 0;

  bool operator==(const DropGroup&) const = default;
};

/// The largest groups among the packets that one thread records, in fixed memory.
class DropSummary {
 public:
  /// In each `kInterval`, `offer_packet` records this many packets of a reason. Of the further ones
  /// it records one in `kSampleWeight`, which halves the cost of a flood.
  static constexpr std::uint32_t kExactCount = 32'768;
  static constexpr std::chrono::milliseconds kInterval{100};
  static constexpr std::uint32_t kSampleWeight = 16;

  DropSummary();

  /// For the owning thread only. Does not block or allocate. `bytes` is an IP packet, or a
  /// datagram, which counts as its first packet. Anything else counts for its reason only.
  /// It stands for `weight` packets.
  void record_packet(DropReason reason, bool is_from_inside, ByteView bytes,
                     std::uint32_t weight = 1) noexcept;
  /// Like `record_packet`, but samples the packets of a flood.
  void offer_packet(DropReason reason, bool is_from_inside, BootTime now, ByteView bytes) noexcept {
    Sampler& sampler = samplers_[static_cast<std::size_t>(reason)];
    if (sampler.skip_count != 0) {
      --sampler.skip_count;
    } else {
      record_packet(reason, is_from_inside, bytes, draw_weight(sampler, now));
    }
  }

  // The remaining functions are thread-safe.

  /// Makes the summary empty. The owning thread does the work at its next packet.
  void request_reset() const noexcept { is_reset_requested_ = true; }
  /// Returns for how many packets of `reason` the samples stand.
  [[nodiscard]] std::uint64_t get_sampled_count(DropReason reason) const noexcept;

  /// Returns the `max_group_count` largest groups of all `summaries` together. Omits those that are
  /// too small to be told from a flood of random addresses.
  [[nodiscard]] static std::vector<DropGroup> list_largest_groups(
      std::vector<const DropSummary*> summaries, DropGrouping grouping,
      std::size_t max_group_count);

 private:
  /// By `DropGrouping`. That of a block gets only the counts that the finer one gives up.
  using Sketches = std::array<FrequencySketch, 4>;

  struct Sampler {
    std::uint32_t skip_count = 0;
    /// The position of the next sample among its `kSampleWeight` packets, while sampling.
    std::optional<std::uint8_t> position;
    std::uint32_t exact_count = 0;
    BootTime interval_end_time;
  };

  /// Returns the weight of the current packet, and selects the next one to record.
  [[nodiscard]] std::uint32_t draw_weight(Sampler& sampler, BootTime now) noexcept;
  void add_key(DropGrouping grouping, std::uint64_t key, std::uint32_t weight) noexcept;
  [[nodiscard]] FrequencySketch& get_sketch(DropGrouping grouping) const noexcept {
    return (*sketches_)[static_cast<std::size_t>(grouping)];
  }

  std::unique_ptr<void, decltype(&std::free)> memory_;
  /// Aligned within `memory_`.
  Sketches* sketches_;
  std::array<std::atomic<std::uint64_t>, kDropLabels.size()> sampled_counts_{};
  std::array<Sampler, kDropLabels.size()> samplers_;
  std::uint64_t draw_count_ = 0;
  mutable std::atomic<bool> is_reset_requested_ = false;
};

}  // namespace zanmere
