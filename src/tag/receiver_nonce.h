#pragma once

#include "tag/payload.h"

// Packets are tagged with a key that depends on a nonce of their receiver. A datagram for one
// process is therefore invalid at every other, whatever the clocks and the disks say.

namespace zanmere {

/// Differs for each process of a router, and changes when its reference time steps back.
using ReceiverNonce = std::uint64_t;
/// A sender without the receiver's nonce uses the epoch key.
constexpr ReceiverNonce kNoNonce = 0;

/// The optional record in which a router tells its nonce to a peer.
struct NonceRecord {
  static constexpr std::uint8_t kRecordType = 2;

  std::uint8_t record_type = kRecordType;
  boost::endian::big_uint16_t body_size = sizeof(ReceiverNonce);
  boost::endian::big_uint64_t nonce = kNoNonce;

  [[nodiscard]] ByteView get_bytes() const noexcept { return {&record_type, sizeof *this}; }
};

/// Returns the nonce among the leading `records` of a payload, or `kNoNonce`.
[[nodiscard]] inline ReceiverNonce find_nonce(ByteView records) noexcept {
  const ByteView body = find_optional_record(records, NonceRecord::kRecordType);
  return body.size() < sizeof(ReceiverNonce) ? kNoNonce : boost::endian::load_big_u64(body.data());
}

}  // namespace zanmere
