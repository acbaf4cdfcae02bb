#include "path/stream/block_pool.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/error.h"

namespace zanmere {
namespace {

/// A pool that stays below this size uses small pages, so that an idle router stays small.
constexpr std::size_t kMinHugePageOffset = std::size_t{4} << 20;

}  // namespace

BlockPool::BlockPool(std::size_t max_size, std::size_t resident_size)
    : max_block_count_(std::max(max_size / kBlockSize, std::size_t{1})),
      resident_count_(std::min(resident_size / kBlockSize, max_block_count_)) {
  const std::size_t size = max_block_count_ * kBlockSize;
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  check_invariant(mapping != MAP_FAILED,
                  "the kernel grants the address range of the recovery memory");
  memory_ = static_cast<std::uint8_t*>(mapping);
  const std::size_t huge_page_offset = std::min(resident_count_ > 0 ? 0 : kMinHugePageOffset, size);
  madvise(memory_, huge_page_offset, MADV_NOHUGEPAGE);
  madvise(memory_ + huge_page_offset, size - huge_page_offset, MADV_HUGEPAGE);
  madvise(memory_, resident_count_ * kBlockSize, MADV_POPULATE_WRITE);
}

BlockPool::~BlockPool() { munmap(memory_, max_block_count_ * kBlockSize); }

PooledBytes BlockPool::allocate_long_lived_bytes(std::uint32_t size) noexcept {
  std::swap(cursor_, long_lived_cursor_);
  const PooledBytes bytes = allocate_bytes(size);
  std::swap(cursor_, long_lived_cursor_);
  return bytes;
}

bool BlockPool::open_block() noexcept {
  if (spare_indexes_.empty()) {
    if (allocation_counts_.size() == max_block_count_) return false;
    spare_indexes_.push_back(allocation_counts_.size());
    allocation_counts_.push_back(0);
    backed_count_ = std::max(backed_count_, allocation_counts_.size());
  }
  std::ranges::pop_heap(spare_indexes_, std::greater());
  const std::size_t index = spare_indexes_.back();
  spare_indexes_.pop_back();
  cursor_ = {memory_ + (index + 1) * kBlockSize, kBlockSize, index};
  return true;
}

void BlockPool::recycle_block(std::size_t index) noexcept {
  for (Cursor* cursor : {&cursor_, &long_lived_cursor_}) {
    if (index == cursor->block_index) cursor->free_size = 0;
  }
  spare_indexes_.push_back(index);
  std::ranges::push_heap(spare_indexes_, std::greater());
}

void BlockPool::free_idle_blocks() noexcept {
  const std::size_t needed_count = std::max(allocation_counts_.size(), resident_count_);
  if (needed_count < backed_count_)
    madvise(memory_ + needed_count * kBlockSize, (backed_count_ - needed_count) * kBlockSize,
            MADV_DONTNEED);
  backed_count_ = needed_count;
  while (!allocation_counts_.empty() && allocation_counts_.back() == 0)
    allocation_counts_.pop_back();
  std::erase_if(spare_indexes_,
                [&](std::size_t index) { return index >= allocation_counts_.size(); });
  std::ranges::make_heap(spare_indexes_, std::greater());
  // Sparse traffic would otherwise keep a high block, and thus all below it, for a long time.
  for (Cursor* cursor : {&cursor_, &long_lived_cursor_}) {
    if (!spare_indexes_.empty() && spare_indexes_.front() < cursor->block_index)
      cursor->free_size = 0;
  }
}

}  // namespace zanmere
