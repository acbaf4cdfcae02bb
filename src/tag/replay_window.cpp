#include "tag/replay_window.h"

#include <bit>
#include <utility>

namespace zanmere {

bool ReplayWindow::accept_distant_sequence(std::uint32_t sequence) noexcept {
  if (!is_new(sequence)) return false;
  const std::size_t mask = earlier_blocks_.size() - 1;
  if (sequence < highest_sequence_) {
    earlier_blocks_[sequence / kBlockBitCount & mask] |= get_bit(sequence);
    return true;
  }
  const std::uint32_t previous_index = get_highest_block_index();
  earlier_blocks_[previous_index & mask] = std::exchange(highest_block_, get_bit(sequence));
  highest_sequence_ = sequence;
  limit_block_count(earlier_blocks_.size());
  for (std::uint32_t index = std::max(previous_index + 1, oldest_block_index_);
       index < get_highest_block_index(); ++index)
    earlier_blocks_[index & mask] = 0;
  return true;
}

void ReplayWindow::limit_block_count(std::uint32_t block_count) noexcept {
  const std::uint32_t end_index = get_highest_block_index() + 1;
  oldest_block_index_ = std::max(oldest_block_index_, end_index - std::min(end_index, block_count));
}

void ReplayWindow::resize(std::uint32_t size) {
  // A stream whose rate varies by less than this factor causes no further allocation.
  constexpr std::uint32_t kShrinkFactor = 8;
  const std::uint32_t block_count =
      size <= kSize ? kBlockCount : std::bit_ceil(size / kBlockBitCount + 2);
  if (block_count <= earlier_blocks_.size() && kShrinkFactor * block_count > earlier_blocks_.size())
    return;
  limit_block_count(block_count);
  std::vector<std::uint64_t> blocks(block_count);
  for (std::uint32_t index = oldest_block_index_; index < get_highest_block_index(); ++index)
    blocks[index & (block_count - 1)] = get_block(index);
  earlier_blocks_ = std::move(blocks);
}

}  // namespace zanmere
