#pragma once

#include "gateway/bpf/host_maps.h"
#include "gateway/bpf/kernel_api.h"
#include "gateway/bpf/shared_table.h"
#include "rules/exemptions.h"

// Reads the headers of a packet, whatever its link layer.

namespace zanmere::bpf {

constexpr __u8 kIcmpProtocol = 1;
constexpr __u8 kIcmpv6Protocol = 58;

struct Packet {
  AddressKey source;
  AddressKey destination;
  TransportFields transport;
  /// That of the IP packet, according to its header, but at most that of the frame.
  __u32 size;
  /// A set of `Feature` bits. It may have more than the packet has.
  __u8 features;
  /// The caller of `parse_packet` sets this one.
  bool has_ethernet_header;
  bool is_ipv6;
  /// It is also set if a second IPv6 extension header could hide that of a fragment.
  bool is_fragment;
  /// The destination is multicast, broadcast or link-local, so the kernel does not forward it.
  bool is_link_scope;
  bool is_neighbor_discovery;
  bool is_syn_acknowledgement;
  bool is_probe;
};

enum ParseResult : int { kIpPacket, kOtherProtocol, kMalformedPacket };

/// Copies `size` bytes at `offset` from the IP header. Returns false if the packet is shorter.
BPF_INLINE bool load_bytes(__sk_buff* buffer, __u32 offset, void* output, __u32 size) {
  constexpr __u32 kMaxHeadersSize = 256;
  const auto load = [&]() __attribute__((always_inline)) {
    return call_helper<BPF_FUNC_skb_load_bytes_relative>(buffer, offset, output, size,
                                                         __u32{BPF_HDR_START_NET}) == 0;
  };
  if (load()) return true;
  // The helper reads only the linear part of a buffer.
  call_helper<BPF_FUNC_skb_pull_data>(
      buffer, buffer->len < kMaxHeadersSize ? buffer->len : kMaxHeadersSize);
  return load();
}

/// Like `load_bytes`, but needs no helper call for the usual Ethernet frame.
template <__u32 Size>
BPF_INLINE bool load_header(__sk_buff* buffer, const Packet& packet, __u64 offset, void* output) {
  const auto* frame = reinterpret_cast<const ethhdr*>(__u64{buffer->data});
  const __u8* start = reinterpret_cast<const __u8*>(frame + 1) + offset;
  const auto* end = reinterpret_cast<const __u8*>(__u64{buffer->data_end});
  // A VLAN device without REORDER_HDR leaves its tag in the frame.
  if (!packet.has_ethernet_header || reinterpret_cast<const __u8*>(frame + 1) > end ||
      start + Size > end || frame->h_proto != buffer->protocol)
    return load_bytes(buffer, offset, output, Size);
  __builtin_memcpy(static_cast<__u32*>(output), reinterpret_cast<const __u32*>(start), Size);
  return true;
}

BPF_INLINE __u16 load_big_u16(const __u8* bytes) { return bytes[0] << 8 | bytes[1]; }

/// `size` is that of the IP payload at `offset`.
BPF_INLINE void parse_transport_header(__sk_buff* buffer, __u32 offset, int size, Packet& packet) {
  TransportFields& fields = packet.transport;
  alignas(4) __u8 header[16]{};
  if (size < 8 || !(size >= 16 ? load_header<16>(buffer, packet, offset, header)
                               : load_header<8>(buffer, packet, offset, header)))
    return;
  const bool is_tcp = fields.protocol == kTcpProtocol && size >= 20;
  if (is_tcp || fields.protocol == kUdpProtocol) {
    constexpr __u8 kSyn = 0x02;
    constexpr __u8 kAck = 0x10;
    fields.source_port = load_big_u16(header);
    fields.destination_port = load_big_u16(header + 2);
    fields.is_connection_request = is_tcp && (header[13] & (kSyn | kAck)) == kSyn;
    packet.is_syn_acknowledgement = is_tcp && (header[13] & (kSyn | kAck)) == (kSyn | kAck);
    fields.is_tagged_datagram = !is_tcp && (header[8] & kTagTypeMask) == kTagType;
    packet.is_probe = fields.source_port == kProbePort &&
                      (is_tcp ? load_big_u16(header + 6) == (kProbePayload & 0xffff) : size == 12);
  } else if (fields.protocol == kIcmpProtocol && !packet.is_ipv6) {
    if (header[0] == 3 || header[0] == 11 || header[0] == 12) packet.features |= kIcmpError;
  } else if (fields.protocol == kIcmpv6Protocol && packet.is_ipv6) {
    if (header[0] >= 1 && header[0] <= 4) packet.features |= kIcmpError;
    packet.is_neighbor_discovery = header[0] >= 133 && header[0] <= 137;
  }
}

/// Returns whether an IPv6 header of this type is a routing header, or can precede one.
BPF_INLINE bool is_extension_header(__u8 type) {
  return type == 0 || type == 43 || type == 44 || type == 51 || type == 60;
}

/// Fills the other fields of `*packet`, which must be zero, and returns a `ParseResult`.
BPF_GLOBAL int parse_packet(__sk_buff* buffer, Packet* packet) {
  if (packet == nullptr) return kMalformedPacket;
  union {
    __u8 bytes[40];
    __u32 words[10];
  } header;
  const __u8* bytes = header.bytes;
  const __u32* words = header.words;
  __u32 header_size = 20;
  int payload_size = 0;
  // The router reads the version from the header, so it must equal that of the link layer.
  if (buffer->protocol == __builtin_bswap16(ETH_P_IP)) {
    if (!load_header<20>(buffer, *packet, 0, &header) || bytes[0] >> 4 != 4)
      return kMalformedPacket;
    packet->source = {{kIpv4Marker, 0, 0, words[3]}};
    packet->destination = {{kIpv4Marker, 0, 0, words[4]}};
    packet->transport.protocol = bytes[9];
    packet->is_fragment = (load_big_u16(bytes + 6) & 0x3fff) != 0;
    packet->is_link_scope = bytes[16] >> 4 == 14 || words[4] == 0xffff'ffff;
    header_size = (bytes[0] & 0x0f) * 4;
    if (header_size != 20) packet->features = kOptions;
    payload_size = load_big_u16(bytes + 2) - header_size;
  } else if (buffer->protocol == __builtin_bswap16(ETH_P_IPV6)) {
    if (!load_header<40>(buffer, *packet, 0, &header) || bytes[0] >> 4 != 6)
      return kMalformedPacket;
    packet->source = {{words[2], words[3], words[4], words[5]}};
    packet->destination = {{words[6], words[7], words[8], words[9]}};
    packet->transport.protocol = bytes[6];
    packet->is_ipv6 = true;
    packet->is_link_scope = bytes[24] == 0xff || (bytes[24] == 0xfe && bytes[25] >> 6 == 2);
    header_size = 40;
    payload_size = load_big_u16(bytes + 4);
    if (is_extension_header(bytes[6])) {
      __u8 extension[8];
      const bool has_second = payload_size < 8 || !load_bytes(buffer, 40, extension, 8) ||
                              is_extension_header(extension[0]);
      packet->is_fragment = bytes[6] == 44 || has_second;
      if (bytes[6] != 44 || has_second) packet->features = kOptions;
    }
  } else {
    return kOtherProtocol;
  }
  const __u32 claimed_size = header_size + payload_size;
  packet->size = claimed_size < buffer->len ? claimed_size : buffer->len;
  if (!packet->is_fragment) parse_transport_header(buffer, header_size, payload_size, *packet);
  if (is_routing_protocol(packet->transport)) packet->features |= kRoutingProtocol;
  if (classify_traffic(packet->transport, Direction::kInbound) != 0)
    packet->features |= kNodeProtocol;
  return kIpPacket;
}

}  // namespace zanmere::bpf
