#include "tag/replay_window.h"

namespace zanmere {

bool ReplayWindow::open_block(std::uint32_t block) noexcept {
  const std::uint32_t highest_block = highest_sequence_ / kBlockBitCount;
  if (block < highest_block) return highest_block - block < kBlockCount;
  const std::uint32_t stale_count = std::min(block - highest_block, kBlockCount);
  for (std::uint32_t age = 0; age < stale_count; ++age) blocks_[(block - age) % kBlockCount] = 0;
  return true;
}

}  // namespace zanmere
