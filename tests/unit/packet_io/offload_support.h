#pragma once

#include <vector>

#include "packet_io/tun/offload.h"

namespace zanmere {

inline std::vector<Bytes> segment_packet(ByteView packet, const Offload& offload) {
  std::vector<Bytes> segments;
  for (PacketSegmenter segmenter(packet, offload); segmenter.has_next_packet();) {
    Bytes& segment = segments.emplace_back(packet.size());
    segment.resize(segmenter.write_next_packet(segment.data()).size());
  }
  return segments;
}

inline CoalescedPacket coalesce_segments(const std::vector<Bytes>& segments) {
  return coalesce_packets(std::vector<ByteView>(segments.begin(), segments.end()));
}

}  // namespace zanmere
