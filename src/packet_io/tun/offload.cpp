#include "packet_io/tun/offload.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <optional>

#include "net/checksum.h"

namespace zanmere {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;

constexpr std::size_t kTcpSequenceOffset = offsetof(tcphdr, th_seq);
constexpr std::size_t kTcpFlagsOffset = offsetof(tcphdr, th_flags);
constexpr std::size_t kTcpHeaderSizeOffset = kTcpFlagsOffset - 1;
constexpr std::size_t kTcpChecksumOffset = offsetof(tcphdr, th_sum);
/// The kernel raises a lower segment size to this one, which would move the segments' boundaries.
constexpr std::size_t kMinSegmentSize = 8;

bool is_ipv4(const std::uint8_t* packet) { return *packet >> 4 == IPVERSION; }

/// Returns the end of the output. In GCC 12, `std::ranges::copy` copies a span byte by byte.
std::uint8_t* copy_bytes(ByteView bytes, std::uint8_t* output) {
  return std::copy(bytes.begin(), bytes.end(), output);
}

/// Returns the IP and TCP headers of `packet`, or nothing if no payload follows them.
ByteView find_headers(ByteView packet, std::size_t tcp_offset) {
  if (packet.size() < tcp_offset + sizeof(tcphdr)) return {};
  if (tcp_offset < (is_ipv4(packet.data()) ? sizeof(iphdr) : sizeof(ip6_hdr))) return {};
  const std::size_t tcp_size = (packet[tcp_offset + kTcpHeaderSizeOffset] >> 4) * 4;
  if (tcp_size < sizeof(tcphdr) || tcp_offset + tcp_size >= packet.size()) return {};
  return packet.first(tcp_offset + tcp_size);
}

/// Stores `packet_size` in `ip_header`, and recomputes its checksum if it has one.
void finish_ip_header(std::span<std::uint8_t> ip_header, std::size_t packet_size) {
  if (is_ipv4(ip_header.data())) {
    store_big_u16(&ip_header[offsetof(iphdr, tot_len)], packet_size);
    store_big_u16(&ip_header[offsetof(iphdr, check)], 0);
    store_big_u16(&ip_header[offsetof(iphdr, check)], ~sum_words(ip_header));
  } else {
    store_big_u16(&ip_header[offsetof(ip6_hdr, ip6_plen)], packet_size - sizeof(ip6_hdr));
  }
}

/// What consecutive TCP segments have in common.
struct SegmentTemplate {
  /// The IP and TCP headers of the first segment.
  ByteView headers;
  std::size_t tcp_offset;
  std::size_t segment_size;
  /// The sum of the pseudo-header without its length.
  std::size_t pseudo_header_sum;

  [[nodiscard]] std::uint8_t get_flags(ByteView segment) const {
    return segment[tcp_offset + kTcpFlagsOffset];
  }

  void write_headers(std::size_t index, std::uint8_t flags, ByteView payload,
                     std::uint8_t* output) const {
    copy_bytes(headers, output);
    if (is_ipv4(output)) {
      std::uint8_t* identifier = output + offsetof(iphdr, id);
      store_big_u16(identifier, load_big_u16(identifier) + index);
    }
    finish_ip_header({output, tcp_offset}, headers.size() + payload.size());

    const std::span tcp(output + tcp_offset, output + headers.size());
    store_big_u32(&tcp[kTcpSequenceOffset],
                  load_big_u32(&tcp[kTcpSequenceOffset]) + index * segment_size);
    tcp[kTcpFlagsOffset] = flags;
    store_big_u16(&tcp[kTcpChecksumOffset],
                  fold_sum(pseudo_header_sum + tcp.size() + payload.size()));
    store_big_u16(&tcp[kTcpChecksumOffset], ~fold_sum(sum_words(tcp) + sum_words(payload)));
  }
};

/// Returns a template if `packet` is TCP with only the ACK flag, a payload and a minimal IP header.
std::optional<SegmentTemplate> make_template(ByteView packet) {
  if (packet.size() < sizeof(iphdr) + sizeof(tcphdr)) return std::nullopt;
  const bool has_ipv4_header = is_ipv4(packet.data());
  const bool is_tcp = has_ipv4_header
                          ? (packet[0] & 0xf) * 4 == sizeof(iphdr) &&
                                packet[offsetof(iphdr, protocol)] == IPPROTO_TCP &&
                                (load_big_u16(&packet[offsetof(iphdr, frag_off)]) & ~IP_DF) == 0
                          : packet[offsetof(ip6_hdr, ip6_nxt)] == IPPROTO_TCP;
  const std::size_t source_offset =
      has_ipv4_header ? offsetof(iphdr, saddr) : offsetof(ip6_hdr, ip6_src);
  const std::size_t tcp_offset = has_ipv4_header ? sizeof(iphdr) : sizeof(ip6_hdr);
  const ByteView headers = find_headers(packet, tcp_offset);
  if (!is_tcp || headers.empty() || headers[tcp_offset + kTcpFlagsOffset] != TH_ACK)
    return std::nullopt;
  if (packet.size() - headers.size() < kMinSegmentSize) return std::nullopt;
  const std::size_t address_sum = sum_words(headers.first(tcp_offset).subspan(source_offset));
  return SegmentTemplate{.headers = headers,
                         .tcp_offset = tcp_offset,
                         .segment_size = packet.size() - headers.size(),
                         .pseudo_header_sum = address_sum + IPPROTO_TCP};
}

/// Returns whether segmentation can produce `packet` as the last segment, at `index`.
bool is_segment(const SegmentTemplate& segments, std::size_t index, ByteView packet) {
  const std::size_t header_size = segments.headers.size();
  if (packet.size() <= header_size || packet.size() > header_size + segments.segment_size ||
      index * segments.segment_size + packet.size() > kMaxOffloadedPacketSize) {
    return false;
  }
  // Comparing the ports first avoids summing the payload of most other flows.
  if (load_big_u32(&packet[segments.tcp_offset]) !=
      load_big_u32(&segments.headers[segments.tcp_offset]))
    return false;
  std::array<std::uint8_t, kMaxCoalescedHeaderSize> expected;
  segments.write_headers(index, TH_ACK | (segments.get_flags(packet) & TH_PUSH),
                         packet.subspan(header_size), expected.data());
  return std::equal(expected.begin(), expected.begin() + header_size, packet.begin());
}

std::size_t count_segments(const SegmentTemplate& segments, std::span<const ByteView> packets) {
  const std::size_t max_count = std::min(packets.size(), kMaxCoalescedPacketCount);
  std::size_t count = 1;
  while (count < max_count && is_segment(segments, count, packets[count])) {
    const ByteView segment = packets[count++];
    if (segment.size() < packets[0].size() || segments.get_flags(segment) != TH_ACK) break;
  }
  return count > 1 && is_segment(segments, 0, packets[0]) ? count : 1;
}

}  // namespace

PacketSegmenter::PacketSegmenter(ByteView packet, const Offload& offload) noexcept
    : packet_count_(1) {
  if (offload.transport_offset + offload.checksum_offset + sizeof(std::uint16_t) > packet.size())
    return;
  if (offload.segment_size != 0) {
    const ByteView headers = find_headers(packet, offload.transport_offset);
    if (headers.empty()) return;
    packet_count_ = (packet.size() - headers.size() - 1) / offload.segment_size + 1;
  }
  packet_ = packet;
  offload_ = offload;
}

ByteView PacketSegmenter::write_next_packet(std::uint8_t* output) noexcept {
  const std::size_t index = next_index_++;
  return offload_.segment_size == 0 ? write_whole_packet(output) : write_segment(index, output);
}

ByteView PacketSegmenter::write_whole_packet(std::uint8_t* output) const noexcept {
  copy_bytes(packet_, output);
  if (offload_.transport_offset != 0) {
    const std::uint16_t checksum = ~sum_words(packet_.subspan(offload_.transport_offset));
    // In UDP, 0 means that there is no checksum.
    store_big_u16(output + offload_.transport_offset + offload_.checksum_offset,
                  checksum == 0 ? 0xffff : checksum);
  }
  return {output, packet_.size()};
}

ByteView PacketSegmenter::write_segment(std::size_t index, std::uint8_t* output) const noexcept {
  const ByteView tcp = packet_.subspan(offload_.transport_offset);
  const SegmentTemplate segments{
      .headers = find_headers(packet_, offload_.transport_offset),
      .tcp_offset = offload_.transport_offset,
      .segment_size = offload_.segment_size,
      .pseudo_header_sum = load_big_u16(&tcp[kTcpChecksumOffset]) + (0xffff - tcp.size())};
  ByteView payload = packet_.subspan(segments.headers.size() + index * segments.segment_size);
  std::uint8_t flags = segments.get_flags(packet_);
  if (payload.size() > segments.segment_size) {
    payload = payload.first(segments.segment_size);
    flags &= ~(TH_FIN | TH_PUSH);
  }
  segments.write_headers(index, flags, payload, output);
  return {output, copy_bytes(payload, output + segments.headers.size())};
}

CoalescedPacket coalesce_packets(std::span<const ByteView> packets) noexcept {
  const std::optional<SegmentTemplate> segments = make_template(packets.front());
  const std::size_t count = segments ? count_segments(*segments, packets) : 1;
  if (count == 1) return {};

  const auto& [headers, tcp_offset, segment_size, pseudo_header_sum] = *segments;
  const ByteView last_segment = packets[count - 1];
  const std::size_t size = (count - 1) * segment_size + last_segment.size();
  CoalescedPacket result{.packet_count = count, .header_size = headers.size()};
  result.offload.transport_offset = tcp_offset;
  result.offload.checksum_offset = kTcpChecksumOffset;
  result.offload.segment_size = segment_size;
  copy_bytes(headers, result.header.data());
  finish_ip_header({result.header.data(), tcp_offset}, size);
  std::uint8_t* tcp = &result.header[tcp_offset];
  tcp[kTcpFlagsOffset] = segments->get_flags(last_segment);
  store_big_u16(tcp + kTcpChecksumOffset, fold_sum(pseudo_header_sum + size - tcp_offset));
  return result;
}

}  // namespace zanmere
