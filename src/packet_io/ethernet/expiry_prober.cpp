#include "packet_io/ethernet/expiry_prober.h"

#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "net/packet_fields.h"
#include "net/probe_packet.h"

namespace zanmere {
namespace {

constexpr std::size_t kMessageSize = 8;
/// The identifier and sequence number of each probe, which are its last 4 bytes.
constexpr std::uint32_t kProbeMarker = 0x7a6d'7270;

std::uint8_t get_icmp_protocol(Family family) {
  return family == Family::kIpv4 ? std::uint8_t{IPPROTO_ICMP} : std::uint8_t{IPPROTO_ICMPV6};
}

}  // namespace

bool ExpiryProber::is_answer(ByteView packet) noexcept {
  if (!is_whole_packet(packet) || !is_icmp(packet)) return false;
  const PacketFields fields = parse_packet_fields(packet);
  const Family family = fields.source.address.family;
  // Padding and extensions (RFC 4884) may follow the quoted probe.
  constexpr std::size_t kErrorHeaderSize = 8;
  const std::size_t probe_size =
      (family == Family::kIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kMessageSize;
  if (fields.payload.size() < kErrorHeaderSize + probe_size) return false;
  const ByteView probe = fields.payload.subspan(kErrorHeaderSize, probe_size);
  if (!is_whole_packet(probe) || !is_icmp(probe) ||
      boost::endian::load_big_u32(probe.last(sizeof kProbeMarker).data()) != kProbeMarker)
    return false;
  const std::uint8_t type = fields.payload[0];
  return family == Family::kIpv4 ? type == ICMP_TIME_EXCEEDED || type == ICMP_DEST_UNREACH
                                 : type == ICMP6_TIME_EXCEEDED || type == ICMP6_DST_UNREACH;
}

Bytes ExpiryProber::start_probe(std::span<const Address> samples) {
  if (pending_sample_) has_expired_[*pending_sample_] = false;
  pending_sample_.reset();
  std::erase_if(has_expired_,
                [&](const auto& entry) { return std::ranges::count(samples, entry.first) == 0; });
  if (samples.empty()) return {};
  const Address& sample = pending_sample_.emplace(samples[probe_count_++ % samples.size()]);
  Bytes message(kMessageSize);
  message[0] = sample.family == Family::kIpv4 ? ICMP_ECHO : ICMP6_ECHO_REQUEST;
  boost::endian::store_big_u32(&message[kMessageSize - sizeof kProbeMarker], kProbeMarker);
  return make_probe_packet(select_probe_source(sample.family, own_address_), sample,
                           get_icmp_protocol(sample.family), message, /*hop_limit=*/1);
}

void ExpiryProber::record_answer(ByteView packet) {
  const PacketFields fields = parse_packet_fields(packet);
  const Family family = fields.source.address.family;
  if (!pending_sample_ || pending_sample_->family != family) return;
  has_expired_[*pending_sample_] =
      fields.payload[0] == (family == Family::kIpv4 ? ICMP_TIME_EXCEEDED : ICMP6_TIME_EXCEEDED);
  pending_sample_.reset();
}

std::uint32_t ExpiryProber::count_expired_samples() const {
  return std::ranges::count_if(has_expired_, [](const auto& entry) { return entry.second; });
}

}  // namespace zanmere
