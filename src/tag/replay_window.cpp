#include "tag/replay_window.h"

#include <algorithm>

namespace zanmere {

bool ReplayWindow::accept_sequence(std::uint32_t sequence) noexcept {
  const std::uint32_t block = sequence / kBlockBitCount;
  const std::uint32_t highest_block = highest_sequence_ / kBlockBitCount;
  if (block + kBlockCount <= highest_block) return false;
  if (block > highest_block) {
    const std::uint32_t stale_count = std::min(block - highest_block, kBlockCount);
    for (std::uint32_t age = 0; age < stale_count; ++age) blocks_[(block - age) % kBlockCount] = 0;
  }
  highest_sequence_ = std::max(highest_sequence_, sequence);
  std::uint64_t& bits = blocks_[block % kBlockCount];
  const std::uint64_t bit = std::uint64_t{1} << sequence % kBlockBitCount;
  const bool is_new = (bits & bit) == 0;
  bits |= bit;
  return is_new;
}

}  // namespace zanmere
