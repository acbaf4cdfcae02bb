#include "forward/datagram_decoder.h"

#include "base/cache.h"

namespace zanmere {

[[gnu::flatten]] void DatagramDecoder::decode_frames(const BatchContext& context,
                                                     const FrameBatch& batch,
                                                     FrameIndex first_index,
                                                     ReceivedPackets& packets) {
  const FrameIndex end_index = std::min(first_index + kMaxFrameCount, batch.frames.size());
  if (batch.origin != Origin::kOutside) {
    for (FrameIndex index = first_index; index < end_index; ++index) {
      accept_bare_frame(context, batch.origin, batch.frames[index], index, packets);
    }
    return;
  }
  std::array<Claim, kMaxFrameCount> claims;
  std::size_t claim_count = 0;
  std::size_t job_count = 0;
  for (FrameIndex index = first_index; index < end_index; ++index) {
    const ByteView bytes = batch.frames[index].get_bytes();
    const MacKey* key = nullptr;
    if (first_index == 0) prefetch_bytes(bytes);
    if (!is_tagged_datagram(bytes)) {
      claims[claim_count++] = {index, nullptr};
    } else if (Neighbor* sender = check_header(context, bytes, key)) {
      Claim& claim = claims[claim_count++] = {index, sender};
      jobs_[job_count++] = make_mac_job(*key, bytes, claim.expected_tag.data());
    }
  }
  compute_tags({jobs_.data(), job_count});
  for (const Claim& claim : std::span(claims).first(claim_count)) {
    const Frame& frame = batch.frames[claim.frame_index];
    // The next group arrives from memory while this one is processed.
    if (claim.frame_index + kMaxFrameCount < batch.frames.size())
      prefetch_bytes(batch.frames[claim.frame_index + kMaxFrameCount].get_bytes());
    if (claim.sender == nullptr) {
      accept_bare_frame(context, batch.origin, frame, claim.frame_index, packets);
      continue;
    }
    const std::optional<DropReason> reason =
        are_tags_equal(claim.expected_tag.data(), frame.data + offsetof(TagHeader, tag))
            ? accept_datagram(context, *claim.sender, frame, claim.frame_index, packets)
            : DropReason::kTagMismatch;
    if (reason)
      counters_.record_drop(*reason, /*is_from_inside=*/false, context.now, frame.get_bytes());
  }
}

Neighbor* DatagramDecoder::check_header(const BatchContext& context, ByteView datagram,
                                        const MacKey*& key) {
  const TagHeader& header = load_tag_header(datagram);
  // With another count, a packet could reach another worker than its copies do.
  const std::uint32_t assumed_count =
      header.carries_packets() ? header.get_assumed_worker_count() : 0;
  const bool is_for_this_worker =
      select_worker(datagram, config_.worker_count) == config_.worker_index &&
      (assumed_count == 0 || assumed_count == config_.worker_count);
  auto [peer, reason] = is_for_this_worker
                            ? context.header_checker.check_header(header)
                            : HeaderChecker::ClaimedSender{nullptr, DropReason::kWrongQueue};
  if (peer != nullptr) {
    Neighbor* sender = &paths_.get_neighbor(peer - context.table.get_peers().data());
    key = sender->keys.find_receiving_key(peer->link, context.table.get_serial_number(), header);
    if (key != nullptr) return sender;
    reason = DropReason::kUnknownSeed;
  }
  // Every start, join and pause rejects some probes, which must not look like lost traffic.
  if (header.carries_packets())
    counters_.record_drop(reason, /*is_from_inside=*/false, context.now, datagram);
  return nullptr;
}

void DatagramDecoder::accept_bare_frame(const BatchContext& context, Origin origin,
                                        const Frame& frame, FrameIndex index,
                                        ReceivedPackets& packets) {
  const ByteView bytes = frame.get_bytes();
  if (bytes.empty() || measure_packet(bytes) != bytes.size()) {
    counters_.record_drop(DropReason::kMalformed, origin == Origin::kInside, context.now, bytes);
  } else if (origin == Origin::kOutside && !config_.accepts_bare_datagrams) {
    counters_.record_drop(DropReason::kMissingTag, /*is_from_inside=*/false, context.now, bytes);
  } else {
    packets.add_packet(bytes, {.frame_index = index});
  }
}

std::optional<DropReason> DatagramDecoder::accept_datagram(const BatchContext& context,
                                                           Neighbor& sender, const Frame& frame,
                                                           FrameIndex index,
                                                           ReceivedPackets& packets) {
  TagHeader header = load_tag_header(frame.get_bytes());
  if (header.get_sender_worker_index() >= kMaxWorkerCount) return DropReason::kMalformed;
  Frame payload{frame.data + kTagHeaderSize,
                static_cast<std::uint32_t>(frame.size - kTagHeaderSize), frame.traffic_class};
  if (header.type == DatagramType::kFragment) [[unlikely]] {
    const auto whole = reassembler_.add_fragment(frame.get_bytes(), frame.traffic_class);
    if (!whole) return DropReason::kMalformed;
    if (whole->bytes.empty()) return std::nullopt;
    // Without memory the packet stays unacknowledged, so its sender resends it.
    const std::span copy = paths_.allocate_temporary(whole->bytes.size());
    if (copy.empty()) return std::nullopt;
    std::memcpy(copy.data(), whole->bytes.data(), copy.size());
    payload = {copy.data(), static_cast<std::uint32_t>(copy.size()), whole->traffic_class};
    header.sequence = whole->sequence;
    index = kNoFrame;
  }

  Channel& channel = paths_.get_channel(sender, header.get_sender_worker_index());
  const bool is_poll = header.type == DatagramType::kAcknowledgement && payload.size == 0;
  const Freshness freshness = channel.incoming.record_datagram(header, context.now, is_poll);
  if (freshness != Freshness::kFresh) {
    return freshness == Freshness::kReplay ? DropReason::kReplay : DropReason::kStreamLimit;
  }
  if (header.type != DatagramType::kAcknowledgement || is_poll) {
    paths_.schedule_acknowledgement(channel, header, context.now.boot);
  }
  if (header.type == DatagramType::kProbe) return std::nullopt;

  ByteView rest = header.carries_packets()
                      ? accept_packets(context, sender, payload, index, packets)
                      : payload.get_bytes();
  if (const auto acknowledgement = parse_acknowledgement(rest)) {
    paths_.handle_acknowledgement(context, sender, header.get_timestamp(), *acknowledgement);
    rest = rest.subspan(acknowledgement->header.get_record_size());
  }
  return rest.empty() || rest[0] == 0 ? std::nullopt : std::optional(DropReason::kMalformed);
}

ByteView DatagramDecoder::accept_packets(const BatchContext& context, const Neighbor& sender,
                                         const Frame& payload, FrameIndex index,
                                         ReceivedPackets& packets) {
  const std::size_t previous_count = packets.details.size();
  const ByteView rest =
      visit_stamped_packets(payload.get_bytes(), [&](Stamp stamp, std::span<std::uint8_t> packet) {
        if (has_ecn_signal(payload.traffic_class) &&
            !apply_ecn_signal(payload.traffic_class, packet)) {
          return counters_.record_drop(DropReason::kCongestion, /*is_from_inside=*/false,
                                       context.now, packet);
        }
        packets.add_packet(packet, {stamp, kNoFrame, &sender});
      });
  if (packets.details.size() == previous_count + 1) packets.details.back().frame_index = index;
  return rest;
}

}  // namespace zanmere
