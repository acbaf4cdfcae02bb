#include <gtest/gtest.h>

#include "packet_io/ethernet/frame_parser.h"
#include "packet_io/ethernet/outer_header.h"
#include "unit/packet_io/frame_support.h"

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

TEST(UnicastPacketTest, AgreesWithTheParserOnEveryValueOfEveryTwoBytes) {
  for (const char* destination : {"192.0.2.2", "2001:db8::2"}) {
    const FrameParser parser = make_frame_parser(parse_address(destination).family);
    Bytes valid_frame =
        make_frame(encode_packet(destination, IPPROTO_UDP, "c000 1ce8 0009 0000 87"));
    // Over IPv4, a link-local destination matters only with a link-local source.
    if (parse_address(destination).family == Family::kIpv4)
      store_address(parse_address("169.254.0.2"), &valid_frame[ETH_HLEN + 12]);
    ASSERT_EQ(parser.measure_unicast_packet(valid_frame), valid_frame.size() - ETH_HLEN);
    for (std::size_t offset = 0; offset + 1 < valid_frame.size(); ++offset) {
      Bytes frame = valid_frame;
      for (unsigned value = 0; value <= UINT16_MAX; ++value) {
        boost::endian::store_big_u16(&frame[offset], value);
        const std::uint32_t size = parser.measure_unicast_packet(frame);
        if (size == 0 ||
            parser.parse_frame(frame) == ParsedFrame{FrameKind::kPacket, 0, ETH_HLEN, size})
          continue;
        FAIL() << "destination=" << destination << " offset=" << offset << " value=" << value;
      }
    }
  }
}

}  // namespace
}  // namespace zanmere
