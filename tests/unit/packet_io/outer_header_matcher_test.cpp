#include <gtest/gtest.h>

#include "packet_io/ethernet/frame_parser.h"
#include "packet_io/ethernet/outer_header.h"

namespace zanmere {
namespace {

TEST(OuterHeaderMatcherTest, AgreesWithTheParserOnEveryValueOfEveryByte) {
  constexpr std::size_t kOffset = OuterHeaderMatcher::kPayloadOffset;
  const Endpoint outside = parse_endpoint("192.0.2.1:7400");
  const OuterHeaderMatcher matcher(outside);
  const FrameParser parser(outside, {});
  Bytes valid_frame(kOffset + 3);
  const OutgoingDatagram datagram{
      .destination = &outside, .data = &valid_frame[kOffset], .size = 3};
  EthernetHeader().prepend_to(OuterHeaderWriter(outside.address).prepend_ipv4_headers(datagram),
                              ETH_P_IP);
  ASSERT_TRUE(matcher.matches_frame(valid_frame));
  EXPECT_FALSE(matcher.matches_frame(ByteView(valid_frame).first(kOffset + 2)));
  EXPECT_FALSE(OuterHeaderMatcher(parse_endpoint("[::c000:201]:7400")).matches_frame(valid_frame));

  for (std::size_t offset = 0; offset < kOffset; ++offset) {
    Bytes frame = valid_frame;
    for (unsigned value = 0; value <= UINT8_MAX; ++value) {
      frame[offset] = value;
      const ParsedFrame expected{FrameKind::kDatagram,
                                 frame[OuterHeaderMatcher::kTrafficClassOffset], kOffset, 3};
      ASSERT_EQ(matcher.matches_frame(frame), parser.parse_frame(frame) == expected)
          << "offset=" << offset << " value=" << value;
    }
  }
}

}  // namespace
}  // namespace zanmere
