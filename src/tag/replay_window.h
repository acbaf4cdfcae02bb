#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace zanmere {

/// Accepts each sequence number of one stream at most once (RFC 6479).
class ReplayWindow {
 public:
  /// The minimum size. A sequence number that is at most this far below the highest one can always
  /// be accepted.
  static constexpr std::uint32_t kSize = 8128;
  static constexpr std::uint32_t kBlockBitCount = 64;
  static constexpr std::uint32_t kBlockCount = kSize / kBlockBitCount + 1;

  /// Returns whether `accept_sequence` would accept `sequence`.
  [[nodiscard]] bool is_new(std::uint32_t sequence) const noexcept {
    const std::uint32_t block_index = sequence / kBlockBitCount;
    return block_index >= oldest_block_index_ && (get_block(block_index) & get_bit(sequence)) == 0;
  }
  [[nodiscard]] bool accept_sequence(std::uint32_t sequence) noexcept {
    return is_in_highest_block(sequence) ? try_set_highest_bit(sequence)
                                         : accept_distant_sequence(sequence);
  }
  /// Like `accept_sequence`, but also returns false outside the block of the highest sequence
  /// number. It needs no memory outside the object.
  [[nodiscard]] bool accept_nearby_sequence(std::uint32_t sequence) noexcept {
    return is_in_highest_block(sequence) && try_set_highest_bit(sequence);
  }

  /// Makes the window keep at least `size` sequence numbers from now on, and frees memory if it has
  /// far more. The sequence numbers that the window has passed stay rejected.
  void resize(std::uint32_t size);

  [[nodiscard]] std::uint32_t get_highest_sequence() const noexcept { return highest_sequence_; }
  /// Returns the accepted sequence numbers from `block_index * kBlockBitCount` on, as bits from the
  /// least significant upwards. Returns 0 outside the window.
  [[nodiscard]] std::uint64_t get_block(std::uint32_t block_index) const noexcept {
    if (block_index == get_highest_block_index()) return highest_block_;
    if (block_index > get_highest_block_index() || block_index < oldest_block_index_) return 0;
    return earlier_blocks_[block_index & (earlier_blocks_.size() - 1)];
  }

 private:
  [[nodiscard]] static std::uint64_t get_bit(std::uint32_t sequence) noexcept {
    return std::uint64_t{1} << sequence % kBlockBitCount;
  }
  [[nodiscard]] std::uint32_t get_highest_block_index() const noexcept {
    return highest_sequence_ / kBlockBitCount;
  }
  [[nodiscard]] bool is_in_highest_block(std::uint32_t sequence) const noexcept {
    return (sequence ^ highest_sequence_) < kBlockBitCount;
  }
  [[nodiscard]] bool try_set_highest_bit(std::uint32_t sequence) noexcept {
    if ((highest_block_ & get_bit(sequence)) != 0) return false;
    highest_block_ |= get_bit(sequence);
    highest_sequence_ = std::max(highest_sequence_, sequence);
    return true;
  }
  bool accept_distant_sequence(std::uint32_t sequence) noexcept;
  /// Advances `oldest_block_index_` so that the window has at most `block_count` blocks.
  void limit_block_count(std::uint32_t block_count) noexcept;

  /// A ring by block index. Its size is a power of 2.
  std::vector<std::uint64_t> earlier_blocks_ = std::vector<std::uint64_t>(kBlockCount);
  std::uint64_t highest_block_ = 0;
  std::uint32_t highest_sequence_ = 0;
  std::uint32_t oldest_block_index_ = 0;
};

}  // namespace zanmere
