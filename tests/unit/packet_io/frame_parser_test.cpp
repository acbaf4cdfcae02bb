#include "packet_io/ethernet/outer_header.h"
#include "support/input_error.h"
#include "unit/packet_io/frame_support.h"

namespace zanmere {
namespace {

using enum FrameKind;

/// To port 7400, with three bytes of payload.
const std::string kDatagramText = "c000 1ce8 000b 0000 202122";
const std::string kSolicitation = "8700 0000 00000000";

std::string encode_udp(std::string_view destination, const std::string& udp = kDatagramText) {
  return encode_packet(destination, IPPROTO_UDP, udp);
}

std::string encode_discovery(std::string_view destination, int hop_limit = 255) {
  return encode_packet(destination, IPPROTO_ICMPV6, kSolicitation, hop_limit);
}

std::string replace_text(std::string text, std::string_view old_text, std::string_view new_text) {
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

std::string replace_source(const std::string& packet, std::string_view source) {
  return replace_text(packet,
                      encode_address(packet.starts_with("0800") ? "192.0.2.2" : "2001:db8::2"),
                      encode_address(source));
}

/// `options` has 8 bytes.
std::string encode_multicast_with_options(const std::string& options) {
  return replace_text(encode_packet("224.0.0.1", IPPROTO_IGMP, options), "45b9", "47b9");
}

struct FrameTestCase {
  const char* name;
  std::string contents;
  ParsedFrame expected;
  Family outside_family = Family::kIpv4;
};

const std::string kTransitIpv4 = encode_udp("10.0.0.1");
const std::string kTransitIpv6 = encode_udp("2001:db8:1::1");
const std::string kLocalIpv4 = encode_udp("192.0.2.1");

const FrameTestCase kTestCases[] = {
    {"Ipv4", kTransitIpv4, {kPacket, 0, 14, 31}},
    {"Ipv6", kTransitIpv6, {kPacket, 0, 14, 51}},
    {"Padded", kTransitIpv4 + std::string(30, 'f'), {kPacket, 0, 14, 31}},
    {"OneVlanTag", "8100 0064" + kTransitIpv4, {kPacket, 0, 18, 31}},
    {"TwoVlanTags", "88a8 0001 8100 0064" + kTransitIpv6, {kPacket, 0, 22, 51}},
    {"ThreeVlanTags", "8100 0000 8100 0000 8100 0000" + kTransitIpv4, {kUnsupported}},
    {"TruncatedVlanTag", "8100 0064 08", {kUnsupported}},
    {"TruncatedHeader", "08", {kUnsupported}},
    {"TruncatedPacket", kTransitIpv4.substr(0, kTransitIpv4.size() - 2), {kPacket, 0, 14, 0}},
    {"VersionDiffersFromEtherType", "0800" + kTransitIpv6.substr(4), {kPacket, 0, 14, 0}},
    {"Mpls", "8847 00000140" + kTransitIpv4.substr(4), {kUnsupported, 0, 14, 35}},
    {"Pppoe", "8864 1100 0001 0021 0021" + kTransitIpv4.substr(4), {kUnsupported, 0, 14, 39}},
    {"IpOverSnap", "0027 aaaa03 000000" + kTransitIpv4, {kUnsupported, 0, 14, 39}},
    {"IpOverIso", "0023 fefe03 cc" + kTransitIpv4.substr(4), {kUnsupported, 0, 14, 35}},
    {"IsIs", "0005 fefe03 831b", {kLinkScope, 0, 14, 5}},
    {"Lacp", "8809 0101", {kLinkScope, 0, 14, 2}},
    {"Lldp", "88cc 0000", {kLinkScope, 0, 14, 2}},
    {"Arp", "0806 0001", {kNeighbor, 0, 14, 2}},
    {"LinkMulticast", encode_udp("224.0.0.255"), {kLinkScope, 0, 14, 31}},
    {"RoutedMulticast", encode_udp("224.0.1.0"), {kPacket, 0, 14, 31}},
    {"LinkLocalFromGlobalSource", encode_udp("169.254.0.1"), {kPacket, 0, 14, 31}},
    {"LinkLocalIpv4",
     replace_text(encode_udp("169.254.0.1"), "c0000202", "a9fe0002"),
     {kLinkScope, 0, 14, 31}},
    {"LinkLocalIpv6", encode_udp("fe80::1"), {kLinkScope, 0, 14, 51}},
    {"LinkMulticastIpv6", encode_udp("ff02::5"), {kLinkScope, 0, 14, 51}},
    {"RoutedMulticastIpv6", encode_udp("ff0e::5"), {kPacket, 0, 14, 51}},
    {"MulticastFromBeyondTheLink",
     replace_source(encode_udp("224.0.0.1"), "10.0.0.1"),
     {kPacket, 0, 14, 31}},
    {"LinkLocalFromBeyondTheLink",
     replace_source(encode_udp("fe80::1"), "2001:db8:1::1"),
     {kPacket, 0, 14, 51}},
    {"DiscoveryWithSourceBeyondTheLink",
     replace_source(encode_discovery("2001:db8::3"), "2001:db8:1::1"),
     {kPacket, 0, 14, 48}},
    {"BroadcastWithoutSource",
     replace_source(encode_udp("255.255.255.255"), "0.0.0.0"),
     {kLinkScope, 0, 14, 31}},
    {"RouterAlert", encode_multicast_with_options("94040000 01010000"), {kLinkScope, 0, 14, 28}},
    {"LooseSourceRoute", encode_multicast_with_options("01830704 0a000001"), {kPacket, 0, 14, 28}},
    {"StrictSourceRoute", encode_multicast_with_options("8907040a 00000100"), {kPacket, 0, 14, 28}},
    {"OptionOfSizeZero", encode_multicast_with_options("94000000 00000000"), {kPacket, 0, 14, 28}},
    {"RouterAlertIpv6",
     encode_packet("ff02::16", IPPROTO_HOPOPTS, "3a00 05020000 0100"),
     {kLinkScope, 0, 14, 48}},
    {"RoutingHeader",
     encode_packet("fe80::1", IPPROTO_ROUTING, "1100 0401 00000000"),
     {kPacket, 0, 14, 48}},
    {"FinishedRoutingHeader",
     encode_packet("fe80::1", IPPROTO_ROUTING, "1100 0400 00000000"),
     {kLinkScope, 0, 14, 48}},
    {"RoutingHeaderAfterOthers",
     encode_packet("fe80::1", IPPROTO_FRAGMENT,
                   "33ff 0001 00000000 3c01 0000 00000000 00000000"
                   "2b00 0104 00000000 1100 0401 00000000"),
     {kPacket, 0, 14, 76}},
    {"FirstFragmentWithoutAllHeaders",
     encode_packet("fe80::1", IPPROTO_FRAGMENT, "3c00 0001 00000000"),
     {kPacket, 0, 14, 48}},
    {"LaterFragment",
     encode_packet("ff02::5", IPPROTO_FRAGMENT, "3300 0008 00000000"),
     {kLinkScope, 0, 14, 48}},
    {"MulticastDiscovery", encode_discovery("ff02::1:ff00:3"), {kNeighbor, 0, 14, 48}},
    {"UnicastDiscovery", encode_discovery("2001:db8::3"), {kNeighbor, 0, 14, 48}},
    {"DiscoveryBeyondTheLink", encode_discovery("2001:db8:1::1"), {kPacket, 0, 14, 48}},
    {"DiscoveryFromBeyondTheLink", encode_discovery("2001:db8::3", 254), {kPacket, 0, 14, 48}},
    {"Datagram", kLocalIpv4 + "0000", {kDatagram, 0xb9, 42, 3}},
    {"DatagramInVlan", "8100 0064" + kLocalIpv4, {kDatagram, 0xb9, 46, 3}},
    {"DatagramAfterOptions",
     replace_text(encode_udp("192.0.2.1", "01010101" + kDatagramText), "45b9", "46b9"),
     {kDatagram, 0xb9, 46, 3}},
    {"DatagramOverIpv6", encode_udp("2001:db8::1"), {kDatagram, 0xb9, 62, 3}, Family::kIpv6},
    {"SameBitsInOtherFamily", encode_udp("::192.0.2.1"), {kPacket, 0, 14, 51}},
    {"OtherPort", replace_text(kLocalIpv4, "1ce8", "1ce9"), {kHost, 0, 14, 31}},
    {"WrongUdpSize", replace_text(kLocalIpv4, "000b", "000c"), {kHost, 0, 14, 31}},
    {"TruncatedUdpHeader", encode_udp("192.0.2.1", "c000 1ce8"), {kHost, 0, 14, 24}},
    {"Fragment", replace_text(kLocalIpv4, "00004000", "00002000"), {kHost, 0, 14, 31}},
    {"Tcp", encode_packet("192.0.2.1", IPPROTO_TCP, kDatagramText), {kHost, 0, 14, 31}},
};

class FrameParserTest : public testing::TestWithParam<FrameTestCase> {};

TEST_P(FrameParserTest, ReturnsExpectedResult) {
  const FrameTestCase& test_case = GetParam();

  EXPECT_EQ(make_frame_parser(test_case.outside_family).parse_frame(make_frame(test_case.contents)),
            test_case.expected);
}

INSTANTIATE_TEST_SUITE_P(Frames, FrameParserTest, testing::ValuesIn(kTestCases),
                         [](const auto& entry) { return entry.param.name; });

TEST(MacAddressTest, ParsesBothSeparatorsAndCases) {
  EXPECT_EQ(format_mac_address(parse_mac_address("02-AB-cd-00-10-FF")), "02:ab:cd:00:10:ff");
  for (const char* text : {"", "02:ab:cd:00:10", "02:ab:cd:00:10:fg", "02.ab.cd.00.10.ff"}) {
    EXPECT_INPUT_ERROR(parse_mac_address(text), "is not a MAC address");
  }
}

/// Returns the IP packet of a datagram from the neighbour to the router.
Bytes encapsulate_payload(Family family, const std::string& payload_text,
                          std::uint8_t source_port_index = 5) {
  const Endpoint destination = get_outside_endpoint(family);
  const OuterHeaderWriter writer(make_neighbor_configs(family)[1].own_address);
  Bytes packet = decode_hex(std::string(2 * writer.get_size(), 'f') + payload_text);
  const OutgoingDatagram datagram{.destination = &destination,
                                  .data = &packet[writer.get_size()],
                                  .size = static_cast<std::uint16_t>(payload_text.size() / 2),
                                  .source_port_index = source_port_index,
                                  .traffic_class = 0xb9};
  family == Family::kIpv4 ? writer.prepend_ipv4_headers(datagram)
                          : writer.prepend_ipv6_headers(datagram, /*is_checksum_offloaded=*/false);
  return packet;
}

TEST(OuterHeaderTest, WritesIpv4WithDontFragment) {
  EXPECT_EQ(encapsulate_payload(Family::kIpv4, "202122"),
            decode_hex("45b9001f 00004000 4011b611 c0000202 c0000201 c0051ce8 000b0000 202122"));
}

TEST(OuterHeaderTest, Ipv6ChecksumIsValidAndNeverZero) {
  for (unsigned word = 0; word <= UINT16_MAX; ++word) {
    const Bytes packet = encapsulate_payload(Family::kIpv6, fmt::format("{:04x}22", word));
    const std::size_t udp_size = packet.size() - kIpv6HeaderSize;

    ASSERT_EQ(fold_sum(sum_words(ByteView(packet).subspan(8)) + udp_size + IPPROTO_UDP), 0xffff);
    ASSERT_NE(boost::endian::load_big_u16(&packet[kIpv6HeaderSize + 6]), 0);
  }
}

TEST(OuterHeaderTest, FlowLabelFollowsTheSourcePortOnly) {
  const auto get_first_word = [](const char* payload, std::uint8_t source_port_index) {
    return boost::endian::load_big_u32(
        encapsulate_payload(Family::kIpv6, payload, source_port_index).data());
  };

  EXPECT_EQ(get_first_word("20", 1) >> 20, 0x6b9);
  EXPECT_EQ(get_first_word("20", 1), get_first_word("2122", 1));
  EXPECT_NE(get_first_word("20", 1), get_first_word("20", 2));
}

}  // namespace
}  // namespace zanmere
