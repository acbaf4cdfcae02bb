#include "packet_io/udp/bare_queue.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "support/memory_writer.h"

namespace zanmere {
namespace {

using testing::ElementsAre;

std::vector<std::size_t> list_sizes(const MemoryWriter& writer) {
  std::vector<std::size_t> sizes;
  sizes.reserve(writer.datagrams.size());
  for (const WrittenDatagram& datagram : writer.datagrams) sizes.push_back(datagram.bytes.size());
  return sizes;
}

TEST(BareQueueTest, GroupsEqualSizesOfDifferentFlows) {
  const Bytes contents(2);
  BareQueue queue;
  for (const std::uint32_t flow : {0, 1, 2, 3})
    queue.add_packet({contents.data(), 1 + flow % 2}, flow);
  MemoryWriter writer;
  queue.write_packets({}, writer);
  EXPECT_THAT(list_sizes(writer), ElementsAre(2, 2, 1, 1));
}

RC_GTEST_PROP(BareQueueTest, KeepsEachFlowInOrder, (const std::vector<Bytes>& batches)) {
  BareQueue queue;
  for (const Bytes& batch : batches) {
    // A packet repeats one byte, which also determines its flow and size.
    std::map<int, std::vector<Bytes>> expected;
    for (const std::uint8_t byte : batch) {
      queue.add_packet(expected[byte % 5].emplace_back(1 + byte % 3, byte), byte % 5);
    }
    MemoryWriter writer;
    queue.write_packets({}, writer);
    std::map<int, std::vector<Bytes>> actual;
    for (const auto& [destination, bytes] : writer.datagrams) actual[bytes[0] % 5].push_back(bytes);
    RC_ASSERT(actual == expected);
  }
}

}  // namespace
}  // namespace zanmere
