#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/cache.h"

namespace zanmere {

struct PooledBytes {
  /// Null, with a size of 0, for no allocation.
  std::uint8_t* data = nullptr;
  std::uint32_t size = 0;

  [[nodiscard]] std::span<std::uint8_t> get_bytes() const noexcept { return {data, size}; }
};

/// A log of fixed capacity for byte strings that are released in about the order of their
/// allocation. It appends to one block at a time, and reuses a block once all of it is released.
///
/// The pool maps its own address range, so the memory that it frees goes back to the kernel.
class BlockPool {
 public:
  static constexpr std::size_t kBlockSize = std::size_t{256} << 10;

  /// The first `resident_size` bytes are backed by memory at once, and are never freed.
  explicit BlockPool(std::size_t max_size, std::size_t resident_size = 0);
  BlockPool(const BlockPool&) = delete;
  ~BlockPool();

  /// Returns no allocation if the pool is exhausted. Requires `0 < size <= kBlockSize`. The result
  /// shares no cache line with another.
  [[nodiscard]] PooledBytes allocate_bytes(std::uint32_t size) noexcept {
    return reserve_bytes(size) ? PooledBytes{allocate_reserved_bytes(size), size} : PooledBytes{};
  }
  /// Like `allocate_bytes`, but in separate blocks. Bytes that outlive their neighbors would
  /// otherwise each pin a whole block.
  [[nodiscard]] PooledBytes allocate_long_lived_bytes(std::uint32_t size) noexcept;
  /// These are the two halves of `allocate_bytes`.
  [[nodiscard]] bool reserve_bytes(std::uint32_t size) noexcept {
    return has_reserved_bytes(size) || open_block();
  }
  [[nodiscard]] std::uint8_t* allocate_reserved_bytes(std::size_t size) noexcept {
    std::uint8_t* data = cursor_.block_end - cursor_.free_size;
    cursor_.free_size = (cursor_.free_size - size) & -kCacheLineSize;
    ++allocation_counts_[cursor_.block_index];
    return data;
  }
  [[nodiscard]] bool has_reserved_bytes(std::size_t size) const noexcept {
    return size <= cursor_.free_size;
  }

  /// `bytes` may be any part of an allocation, and releases all of it.
  void release_bytes(const PooledBytes& bytes) noexcept {
    if (bytes.data == nullptr) return;
    const std::size_t index = static_cast<std::size_t>(bytes.data - memory_) / kBlockSize;
    if (--allocation_counts_[index] == 0) [[unlikely]]
      recycle_block(index);
  }

  /// Frees the blocks that have not been needed since the previous call.
  void free_idle_blocks() noexcept;

  [[nodiscard]] std::size_t get_memory_size() const noexcept { return backed_count_ * kBlockSize; }
  [[nodiscard]] bool is_half_full() const noexcept {
    return 2 * (allocation_counts_.size() - spare_indexes_.size()) > max_block_count_;
  }

 private:
  /// The block that allocations are appended to.
  struct Cursor {
    std::uint8_t* block_end = nullptr;
    std::size_t free_size = 0;
    std::size_t block_index = SIZE_MAX;
  };

  bool open_block() noexcept;
  void recycle_block(std::size_t index) noexcept;

  Cursor cursor_;
  std::uint8_t* memory_;
  /// By block index, up to the highest block that was in use since the last `free_idle_blocks`.
  std::vector<std::uint16_t> allocation_counts_;
  /// A heap of the unused ones among them. The lowest is reused first, so the end becomes idle.
  std::vector<std::uint32_t> spare_indexes_;
  std::size_t max_block_count_;
  std::size_t resident_count_;
  std::size_t backed_count_ = resident_count_;
  Cursor long_lived_cursor_;
};

}  // namespace zanmere
