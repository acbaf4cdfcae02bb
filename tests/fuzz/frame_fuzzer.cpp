// One Ethernet frame from a DPDK device, for the frame parser, ARP and neighbour discovery.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "net/packet_fields.h"
#include "unit/packet_io/frame_support.h"

namespace zanmere::fuzz {
namespace {

constexpr std::array kFamilies{Family::kIpv4, Family::kIpv6};

/// A frame that bypasses the rules must have no subscriber's address.
void check_bypass(ByteView frame, const ParsedFrame& parsed) {
  static const std::array subscriber_prefixes{parse_prefix("10.0.0.0/8"),
                                              parse_prefix("2001:db8:1::/48")};
  const std::uint16_t ether_type = boost::endian::load_big_u16(&frame[parsed.offset - 2]);
  if (ether_type != ETH_P_IP && ether_type != ETH_P_IPV6) return;
  const PacketFields fields = parse_packet_fields(frame.subspan(parsed.offset, parsed.size));
  for (const Prefix& prefix : subscriber_prefixes) {
    check_invariant(
        !prefix.contains(fields.source.address) && !prefix.contains(fields.destination.address),
        "packets from and for subscribers reach the rules");
  }
}

}  // namespace

std::vector<Bytes> make_corpus() {
  std::vector<Bytes> corpus{make_frame("0005 fefe03 831b")};
  for (const char* destination : {"192.0.2.1", "2001:db8::1", "10.0.0.1", "2001:db8:1::1"}) {
    for (const char* tags : {"", "8100 0064", "88a8 0001 8100 0064"}) {
      corpus.push_back(
          make_frame(tags + encode_packet(destination, IPPROTO_UDP, "c000 1ce8 0009 0000 20")));
    }
  }
  for (const Family family : kFamilies) {
    const auto [own, neighbor] = make_neighbor_configs(family);
    const Bytes request = NeighborAgent(own).poll_request({});
    const ParsedFrame parsed = make_frame_parser(family).parse_frame(request);
    corpus.push_back(NeighborAgent(neighbor).handle_frame(request, parsed, {}));
    corpus.push_back(NeighborAgent(neighbor).poll_request({}));
  }
  return corpus;
}

void run_input(ByteView input) {
  for (const Family family : kFamilies) {
    const FrameParser parser = make_frame_parser(family);
    const ParsedFrame parsed = parser.parse_frame(input);
    const std::uint32_t unicast_size = parser.measure_unicast_packet(input);
    check_invariant(
        unicast_size == 0 || parsed == ParsedFrame{FrameKind::kPacket, 0, ETH_HLEN, unicast_size},
        "the shortcut for unicast packets agrees with the parser");
    check_invariant(parsed.offset + parsed.size <= input.size(), "the result lies in the frame");
    const ByteView contents = input.subspan(parsed.offset, parsed.size);
    if (parsed.kind == FrameKind::kPacket) {
      check_invariant(measure_packet(contents) == parsed.size, "a packet has no padding");
    }
    if (parsed.kind == FrameKind::kLinkScope) check_bypass(input, parsed);
    if (parsed.kind != FrameKind::kNeighbor) continue;
    check_bypass(input, parsed);
    for (const std::uint16_t vlan : {0, 100}) {
      NeighborConfig config = make_neighbor_configs(family)[0];
      config.vlan = vlan;
      const Bytes answer = NeighborAgent(config).handle_frame(input, parsed, {});
      check_invariant(answer.size() <= std::max<std::size_t>(input.size() + 8, ETH_ZLEN),
                      "an answer exceeds its request by one option at most");
    }
  }
}

}  // namespace zanmere::fuzz
