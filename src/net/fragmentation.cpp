#include "net/fragmentation.h"

#include <netinet/ip.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "net/checksum.h"

namespace zanmere {
namespace {

using boost::endian::load_big_u16, boost::endian::store_big_u16;

constexpr std::size_t kOffsetUnitSize = 8;

/// Overwrites the options that only the first fragment may have. It stops at a malformed one.
void erase_uncopied_options(std::span<std::uint8_t> options) {
  while (options.size() >= 2 && options[0] != IPOPT_EOL) {
    const std::size_t size = options[0] == IPOPT_NOP ? 1 : options[1];
    if (size == 0 || size > options.size()) return;
    if (IPOPT_COPIED(options[0]) == 0) std::ranges::fill(options.first(size), IPOPT_NOP);
    options = options.subspan(size);
  }
}

}  // namespace

bool Fragmenter::may_fragment(ByteView packet) noexcept {
  const std::uint16_t field = load_big_u16(&packet[6]);
  return packet[0] >> 4 == 4 && (field & IP_DF) == 0 &&
         (field & IP_OFFMASK) * kOffsetUnitSize + packet.size() <= IP_MAXPACKET;
}

Fragmenter::Fragmenter(ByteView packet, std::size_t mtu) noexcept
    : header_(packet.first((packet[0] & 0x0f) * 4)),
      payload_(packet.subspan(header_.size())),
      max_payload_size_((mtu - header_.size()) / kOffsetUnitSize * kOffsetUnitSize) {}

std::size_t Fragmenter::measure_fragment() const noexcept {
  if (offset_ == payload_.size()) return 0;
  return header_.size() + std::min(payload_.size() - offset_, max_payload_size_);
}

void Fragmenter::write_fragment(std::span<std::uint8_t> fragment) noexcept {
  const ByteView part = payload_.subspan(offset_, fragment.size() - header_.size());
  std::ranges::copy(header_, fragment.begin());
  std::ranges::copy(part, &fragment[header_.size()]);
  if (offset_ != 0) erase_uncopied_options(fragment.first(header_.size()).subspan(sizeof(iphdr)));
  // The packet may be a fragment itself, with an offset and the flag More Fragments.
  const std::uint16_t field = load_big_u16(&header_[6]) + offset_ / kOffsetUnitSize;
  offset_ += part.size();
  store_big_u16(&fragment[2], fragment.size());
  store_big_u16(&fragment[6], offset_ < payload_.size() ? field | IP_MF : field);
  // The header keeps its sum, so a wrong checksum stays wrong.
  store_big_u16(&fragment[10], 0);
  store_big_u16(&fragment[10], fold_sum(sum_words(header_) +
                                        (sum_words(fragment.first(header_.size())) ^ 0xffff)));
}

}  // namespace zanmere
