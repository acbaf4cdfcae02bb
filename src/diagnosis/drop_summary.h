#pragma once

#include <cstdlib>
#include <memory>
#include <optional>

#include "diagnosis/frequency_sketch.h"
#include "rules/drop_reason.h"

namespace zanmere {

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
  /// The true number of packets lies between these two.
  std::uint64_t count = 0;
  std::uint64_t max_count = 0;

  bool operator==(const DropGroup&) const = default;
};

/// The largest groups among the packets that one thread records, in fixed memory.
class DropSummary {
 public:
  DropSummary();

  /// For the owning thread only. Does not block or allocate. `bytes` is an IP packet, or a
  /// datagram, which counts as its first packet. Anything else counts for its reason only.
  void record_packet(DropReason reason, bool is_from_inside, ByteView bytes) noexcept;

  // The remaining functions are thread-safe.

  /// Makes the summary empty. The owning thread does the work at its next packet.
  void request_reset() const noexcept { is_reset_requested_ = true; }
  [[nodiscard]] std::uint64_t get_count(DropReason reason) const noexcept;

  /// Returns the `max_group_count` largest groups of all `summaries` together. Omits those that are
  /// too small to be told from a flood of random addresses.
  [[nodiscard]] static std::vector<DropGroup> list_largest_groups(
      std::vector<const DropSummary*> summaries, DropGrouping grouping,
      std::size_t max_group_count);

 private:
  /// By `DropGrouping`. That of a block gets only the counts that the finer one gives up.
  using Sketches = std::array<FrequencySketch, 4>;

  void add_key(DropGrouping grouping, std::uint64_t key) noexcept;
  [[nodiscard]] FrequencySketch& get_sketch(DropGrouping grouping) const noexcept {
    return (*sketches_)[static_cast<std::size_t>(grouping)];
  }

  std::unique_ptr<void, decltype(&std::free)> memory_;
  /// Aligned within `memory_`.
  Sketches* sketches_;
  std::array<std::atomic<std::uint64_t>, kDropLabels.size()> reason_counts_{};
  mutable std::atomic<bool> is_reset_requested_ = false;
};

}  // namespace zanmere
