#include "path/stream/block_pool.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

TEST(BlockPoolTest, KeepsToItsLimitAndFreesIdleMemory) {
  BlockPool pool(4 * BlockPool::kBlockSize);
  for (int round = 0; round < 2; ++round) {
    std::vector<PooledBytes> allocations(8);
    for (PooledBytes& bytes : allocations) {
      bytes = pool.allocate_bytes(BlockPool::kBlockSize / 2);
      ASSERT_NE(bytes.data, nullptr);
    }
    EXPECT_EQ(pool.allocate_bytes(1).data, nullptr);

    for (const PooledBytes& bytes : allocations) pool.release_bytes(bytes);
    pool.free_idle_blocks();
    EXPECT_EQ(pool.get_memory_size(), 4 * BlockPool::kBlockSize);
    pool.free_idle_blocks();
    EXPECT_EQ(pool.get_memory_size(), 0);
  }
}

}  // namespace
}  // namespace zanmere
