#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace zanmere {

/// Accepts each sequence number of one stream at most once (RFC 6479).
class ReplayWindow {
 public:
  /// A sequence number that is at most this far below the highest one can still be accepted.
  static constexpr std::uint32_t kSize = 8128;
  static constexpr std::uint32_t kBlockBitCount = 64;
  static constexpr std::uint32_t kBlockCount = kSize / kBlockBitCount + 1;

  [[nodiscard]] bool accept_sequence(std::uint32_t sequence) noexcept {
    const std::uint32_t block = sequence / kBlockBitCount;
    if (block != highest_sequence_ / kBlockBitCount && !open_block(block)) [[unlikely]]
      return false;
    highest_sequence_ = std::max(highest_sequence_, sequence);
    std::uint64_t& bits = blocks_[block % kBlockCount];
    const std::uint64_t bit = std::uint64_t{1} << sequence % kBlockBitCount;
    const bool is_new = (bits & bit) == 0;
    bits |= bit;
    return is_new;
  }

  /// Returns the memory that `accept_sequence` will change.
  [[nodiscard]] const void* locate_block(std::uint32_t sequence) const noexcept {
    return &blocks_[sequence / kBlockBitCount % kBlockCount];
  }
  [[nodiscard]] std::uint32_t get_highest_sequence() const noexcept { return highest_sequence_; }
  /// Returns the accepted sequence numbers of the block that is `age` blocks before that of the
  /// highest one, as bits from the least significant upwards. Requires `age < kBlockCount`.
  [[nodiscard]] std::uint64_t get_block(std::uint32_t age) const noexcept {
    return blocks_[(highest_sequence_ / kBlockBitCount - age) % kBlockCount];
  }

 private:
  /// Advances the window to `block` if that is newer. Returns false if the window has passed it.
  bool open_block(std::uint32_t block) noexcept;

  std::array<std::uint64_t, kBlockCount> blocks_{};
  std::uint32_t highest_sequence_ = 0;
};

}  // namespace zanmere
