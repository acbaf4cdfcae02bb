#include "packet_io/udp/drop_counter.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

TEST(DropCounterTest, ScalesDroppedMessagesByTheNextBatch) {
  const std::uint32_t kernel_count = 10;
  DropCounter counter([] { return kernel_count; });
  EXPECT_EQ(counter.read_count(), 10);
  counter.record_batch(/*datagram_count=*/640, /*message_count=*/16);
  counter.record_batch(/*datagram_count=*/16, /*message_count=*/16);
  EXPECT_EQ(counter.read_count(), 400);
}

TEST(DropCounterTest, ContinuesAfterTheKernelCountWraps) {
  std::uint32_t kernel_count = 0;
  DropCounter counter([&] { return kernel_count; });
  for (std::uint64_t count = 0; count < 20'000'000'000; count += 3'000'000'000) {
    kernel_count = count;
    EXPECT_EQ(counter.read_count(), count);
    counter.record_batch(1, 1);
    EXPECT_EQ(counter.read_count(), count);
  }
}

}  // namespace
}  // namespace zanmere
