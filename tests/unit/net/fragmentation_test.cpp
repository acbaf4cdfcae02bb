#include "net/fragmentation.h"

#include <gtest/gtest.h>
#include <netinet/ip.h>

#include "net/checksum.h"

namespace zanmere {
namespace {

TEST(FragmenterTest, OnlyTheFirstFragmentHasOptionsWithoutTheCopiedFlag) {
  constexpr std::uint8_t kNop = IPOPT_NOP;
  const Bytes first_options{IPOPT_RR, 7, 4, 0, 0, 0, 0, kNop, IPOPT_RA, 4, 0, 0};
  const Bytes later_options{kNop, kNop, kNop, kNop, kNop, kNop, kNop, kNop, IPOPT_RA, 4, 0, 0};
  constexpr std::size_t kHeaderSize = 32;
  Bytes packet(100);
  packet[0] = 0x40 + kHeaderSize / 4;
  packet[3] = packet.size();
  std::ranges::copy(first_options, &packet[sizeof(iphdr)]);

  Fragmenter fragmenter(packet, /*mtu=*/80);

  for (const Bytes& expected : {first_options, later_options}) {
    Bytes fragment(fragmenter.measure_fragment());
    fragmenter.write_fragment(fragment);
    EXPECT_EQ(Bytes(&fragment[sizeof(iphdr)], &fragment[kHeaderSize]), expected);
    EXPECT_EQ(sum_words(ByteView(fragment).first(kHeaderSize)),
              sum_words(ByteView(packet).first(kHeaderSize)));
  }
  EXPECT_EQ(fragmenter.measure_fragment(), 0);
}

}  // namespace
}  // namespace zanmere
