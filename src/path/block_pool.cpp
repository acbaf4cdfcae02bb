#include "path/block_pool.h"

#include <algorithm>

namespace zanmere {

bool BlockPool::open_block() {
  if (spare_indexes_.empty() && freed_indexes_.empty()) {
    if (blocks_.size() == max_block_count_) return false;
    freed_indexes_.push_back(blocks_.size());
    blocks_.emplace_back();
  }
  std::vector<std::uint32_t>& indexes = spare_indexes_.empty() ? freed_indexes_ : spare_indexes_;
  current_index_ = indexes.back();
  indexes.pop_back();
  min_spare_count_ = std::min(min_spare_count_, spare_indexes_.size());
  Block& block = blocks_[current_index_];
  if (!block.memory) block.memory = std::make_unique_for_overwrite<std::uint8_t[]>(kBlockSize);
  used_size_ = 0;
  return true;
}

void BlockPool::free_idle_blocks() {
  for (const std::uint32_t index : std::span(spare_indexes_).first(min_spare_count_)) {
    blocks_[index].memory.reset();
    freed_indexes_.push_back(index);
  }
  spare_indexes_.erase(spare_indexes_.begin(), spare_indexes_.begin() + min_spare_count_);
  min_spare_count_ = spare_indexes_.size();
}

}  // namespace zanmere
