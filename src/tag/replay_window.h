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
    return (is_in_highest_block(sequence) || open_block(sequence / kBlockBitCount)) &&
           try_set_bit(sequence);
  }
  /// Like `accept_sequence`, but also returns false if the window might have to advance.
  [[nodiscard]] bool accept_nearby_sequence(std::uint32_t sequence) noexcept {
    return is_in_highest_block(sequence) && try_set_bit(sequence);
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
  [[nodiscard]] bool is_in_highest_block(std::uint32_t sequence) const noexcept {
    return (sequence ^ highest_sequence_) < kBlockBitCount;
  }
  [[nodiscard]] bool try_set_bit(std::uint32_t sequence) noexcept {
    std::uint64_t& bits = blocks_[sequence / kBlockBitCount % kBlockCount];
    if ((bits >> sequence % kBlockBitCount & 1) != 0) return false;
    bits |= std::uint64_t{1} << sequence % kBlockBitCount;
    highest_sequence_ = std::max(highest_sequence_, sequence);
    return true;
  }
  /// Advances the window to `block` if that is newer. Returns false if the window has passed it.
  bool open_block(std::uint32_t block) noexcept;

  std::array<std::uint64_t, kBlockCount> blocks_{};
  std::uint32_t highest_sequence_ = 0;
};

}  // namespace zanmere
