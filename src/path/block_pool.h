#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/cache.h"

namespace zanmere {

struct PooledBytes {
  /// Null, with a size of 0, for no allocation.
  std::uint8_t* data = nullptr;
  std::uint32_t size = 0;
  std::uint32_t block_index = 0;

  [[nodiscard]] std::span<std::uint8_t> get_bytes() const noexcept { return {data, size}; }
};

/// Bounded memory for byte strings that are released in about the order of their allocation. It
/// calls the system's allocator only while the total in use grows.
class BlockPool {
 public:
  static constexpr std::size_t kBlockSize = std::size_t{256} << 10;

  explicit BlockPool(std::size_t max_size) : max_block_count_(max_size / kBlockSize) {}

  /// Returns no allocation if the pool is exhausted. Requires `0 < size <= kBlockSize`.
  /// The result is aligned for `copy_without_caching`.
  [[nodiscard]] PooledBytes allocate_bytes(std::uint32_t size) {
    if (used_size_ + size > kBlockSize && !open_block()) [[unlikely]]
      return {};
    Block& block = blocks_[current_index_];
    ++block.allocation_count;
    const std::size_t offset = used_size_;
    used_size_ += size + -size % kUncachedCopyUnit;
    return {&block.memory[offset], size, current_index_};
  }

  void release_bytes(const PooledBytes& bytes) {
    if (bytes.data == nullptr || --blocks_[bytes.block_index].allocation_count > 0) return;
    if (bytes.block_index == current_index_) {
      used_size_ = 0;
    } else {
      spare_indexes_.push_back(bytes.block_index);
    }
  }

  /// Frees the blocks that have not been needed since the previous call.
  void free_idle_blocks();

  [[nodiscard]] std::size_t get_memory_size() const noexcept {
    return (blocks_.size() - freed_indexes_.size()) * kBlockSize;
  }
  [[nodiscard]] bool is_half_full() const noexcept {
    return 2 * (blocks_.size() - freed_indexes_.size() - spare_indexes_.size()) > max_block_count_;
  }

 private:
  struct Block {
    std::unique_ptr<std::uint8_t[]> memory;
    std::uint32_t allocation_count = 0;
  };

  bool open_block();

  std::size_t max_block_count_;
  std::vector<Block> blocks_;
  std::uint32_t current_index_ = 0;
  std::size_t used_size_ = kBlockSize;
  /// Unused blocks with memory. The last was used most recently, so a cache may still hold it.
  std::vector<std::uint32_t> spare_indexes_;
  std::size_t min_spare_count_ = 0;
  std::vector<std::uint32_t> freed_indexes_;
};

}  // namespace zanmere
