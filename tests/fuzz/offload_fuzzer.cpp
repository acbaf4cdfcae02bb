// Packets from and for a TUN device. A frame is a packet after the offsets and size of its offload.

#include <algorithm>

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "packet_io/tun/offload.h"
#include "unit/packet_io/offload_support.h"

namespace zanmere::fuzz {
namespace {

/// The frame's selector is the transport offset. The checksum offset and the segment size follow.
constexpr std::size_t kParameterSize = 2;

std::vector<Bytes> segment_frame(const Frame& frame) {
  const ByteView payload = frame.payload;
  if (payload.size() < kParameterSize) return {};
  return segment_packet(payload.subspan(kParameterSize), {frame.selector, payload[0], payload[1]});
}

}  // namespace

std::vector<Bytes> make_corpus() {
  // TCP between zero addresses, with the sum of its pseudo-header and three 4-byte segments.
  const std::string tcp =
      "000100020000000000000000501020000026"
      "0000"
      "000102030405060708090a0b";
  std::vector<Bytes> corpus;
  for (const std::string& ip : {"450000340000400040060000" + std::string(16, '0'),
                                "6000000000200640" + std::string(64, '0')}) {
    Bytes payload(kParameterSize + (ip.size() + tcp.size()) / 2);
    parse_hex(fmt::format("1004{}{}", ip, tcp), payload);
    const Frame offloaded{static_cast<std::uint8_t>(ip.size() / 2), payload};
    std::vector<Frame> segments;
    for (Bytes& segment : segment_frame(offloaded)) {
      segment.insert(segment.begin(), kParameterSize, 0);
      segments.push_back({0, segment});
    }
    corpus.insert(corpus.end(), {join_frames({offloaded}), join_frames(segments)});
  }
  return corpus;
}

void run_input(ByteView input) {
  std::vector<Bytes> segments;
  for (const Frame& frame : split_frames(input)) {
    std::ranges::move(segment_frame(frame), std::back_inserter(segments));
  }
  if (segments.empty()) return;
  const CoalescedPacket coalesced = coalesce_segments(segments);
  segments.resize(coalesced.packet_count);
  if (segments.size() == 1) return;
  Bytes packet(coalesced.header.begin(), coalesced.header.begin() + coalesced.header_size);
  for (const Bytes& segment : segments) {
    packet.insert(packet.end(), segment.begin() + coalesced.header_size, segment.end());
  }
  check_invariant(segment_packet(packet, coalesced.offload) == segments,
                  "segmentation reverses coalescing");
}

}  // namespace zanmere::fuzz
