#pragma once

#include <boost/container/small_vector.hpp>

#include "base/error.h"
#include "rules/key_cache.h"
#include "tag/queue_secret.h"
#include "tag/stamp.h"

namespace zanmere {

/// Tags datagrams as a peer would, without retaining them. Load generators and tests use it.
class DatagramSealer {
 public:
  /// `random_seed` must be random. `link` must have a sending seed. With a `receiver_worker_count`,
  /// each `lane` below must be reduced modulo that count.
  DatagramSealer(Link link, std::uint64_t random_seed, std::size_t receiver_worker_count = 0)
      : link_(std::move(link)),
        stream_id_(make_stream_id((random_seed >> 56) % kMaxWorkerCount, receiver_worker_count,
                                  random_seed)) {}

  /// Unless `nonce` is `kNoNonce`, datagrams then have its queue secret, and packets its data key.
  void set_receiver_nonce(ReceiverNonce nonce) noexcept { receiver_nonce_ = nonce; }

  /// Returns the link with the keys for `now`.
  [[nodiscard]] const Link& get_link(WallTime now) {
    advance_link(link_, compute_first_epoch(now));
    return link_;
  }

  /// Writes the header and the tag in front of each payload. All their packets must have `lane`.
  void seal_datagrams(DatagramType type, std::uint8_t lane, WallTime now,
                      std::span<const std::span<std::uint8_t>> datagrams) {
    const ReceiverNonce nonce = TagHeader{type}.carries_packets() ? receiver_nonce_ : kNoNonce;
    const MacKey* key = keys_.find_sending_key(get_link(now), now, nonce);
    check_invariant(key != nullptr, "the link has a sending seed");
    TagHeader header = make_tag_header(link_, type, lane, now, nonce);
    header.timestamp_ns = TimestampMarker(receiver_nonce_, compute_epoch(now)).mark_timestamp(now);
    header.stream_id = stream_id_;
    boost::container::small_vector<MacJob, 16> jobs;
    for (const std::span datagram : datagrams) {
      header.sequence = next_sequence_++;
      std::memcpy(datagram.data(), &header, sizeof header);
      jobs.push_back(make_mac_job(*key, datagram, &datagram[offsetof(TagHeader, tag)]));
    }
    compute_tags({jobs.data(), jobs.size()});
  }

  [[nodiscard]] Bytes seal_payload(DatagramType type, std::uint8_t lane, WallTime now,
                                   ByteView payload) {
    Bytes bytes(kTagHeaderSize + payload.size());
    std::ranges::copy(payload, bytes.begin() + kTagHeaderSize);
    const std::span datagram(bytes);
    seal_datagrams(type, lane, now, {&datagram, 1});
    return bytes;
  }

  [[nodiscard]] Bytes seal_packet(std::uint8_t lane, WallTime now, ByteView packet) {
    Bytes payload(kStampSize + packet.size());
    const Stamp stamp =
        Stamp::make_stamp(compute_time_slot(now), lane, stream_id_ + next_sequence_);
    boost::endian::store_big_u64(payload.data(), stamp.bits);
    std::ranges::copy(packet, payload.begin() + kStampSize);
    return seal_payload(DatagramType::kData, lane, now, payload);
  }

 private:
  Link link_;
  KeyCache keys_;
  ReceiverNonce receiver_nonce_ = kNoNonce;
  std::uint64_t stream_id_;
  std::uint32_t next_sequence_ = 0;
};

}  // namespace zanmere
