#include "forward/datagram_decoder.h"

namespace zanmere {
namespace {

/// A separate pass over the replay windows pays once one datagram in this many is a replay.
constexpr std::uint32_t kReplayWeight = 16;
constexpr std::uint32_t kMinReplayScore = 16 * kReplayWeight;
constexpr std::uint32_t kMaxReplayScore = 256 * kReplayWeight;

FrameIndex get_buffer_index(const FrameBatch& batch, const Frame& frame) {
  return batch.has_own_buffers ? &frame - batch.frames.data() : kNoFrame;
}

}  // namespace

[[gnu::flatten]] void DatagramDecoder::decode_frames(const BatchContext& context,
                                                     const FrameBatch& batch,
                                                     std::span<const Frame> frames,
                                                     GroupLines& lines, PacketGroup& packets) {
  packets.reserve_packets(frames.size());
  if (batch.origin != Origin::kOutside) {
    return context.run_stage(
        frames, [&](const Frame& frame) { accept_bare_frame(context, batch, frame, packets); });
  }
  streams_.prepare_records(context.table, context.now, context.header_checker.get_nonce());
  // A header spans two lines. The second address is an integer, because a frame can end before it.
  for (const Frame& frame : frames) {
    __builtin_prefetch(frame.data);
    __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(frame.data) +
                                                     kTagHeaderSize));
  }
  std::size_t count = check_headers(context, batch, frames, packets);
  replay_score_ -= std::min<std::size_t>(replay_score_, count);
  if (replay_score_ >= kMinReplayScore) [[unlikely]]
    count = remove_replays(context, count);
  compute_tags({jobs_.data(), count}, lines.start_current_group(frames));
  accept_datagrams(context, {claims_.data(), count}, packets);
}

[[gnu::flatten, gnu::noinline]] std::size_t DatagramDecoder::check_headers(
    const BatchContext& context, const FrameBatch& batch, std::span<const Frame> frames,
    PacketGroup& packets) {
  Claim* claim = claims_.data();
  MacJob* job = jobs_.data();
  context.run_stage(frames, [&](const Frame& frame) {
    const ByteView bytes = frame.get_bytes();
    if (!is_tagged_datagram(bytes)) [[unlikely]]
      return accept_bare_frame(context, batch, frame, packets);
    const TagHeader& header = load_tag_header(bytes);
    const StreamRecord* record = streams_.find_record(header);
    if (record != nullptr && context.header_checker.accepts_timestamp(header.get_timestamp()))
        [[likely]] {
      record->stream->prefetch_state();
    } else {
      StreamRecord& new_record = new_records_[claim - claims_.data()];
      if (!find_sender(context, bytes, new_record)) return;
      record = &new_record;
    }
    *job++ = make_mac_job(*record->key, bytes, claim->expected_tag.data());
    claim->record = record;
    std::memcpy(&claim->frame, &frame, sizeof frame);
    claim++->frame_index = get_buffer_index(batch, frame);
  });
  return claim - claims_.data();
}

[[gnu::flatten, gnu::noinline]] std::size_t DatagramDecoder::remove_replays(
    const BatchContext& context, std::size_t count) {
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const Claim& claim = claims_[index];
    const TagHeader& header = load_tag_header(claim.frame.get_bytes());
    const IncomingStream* stream = claim.record->stream;
    if (header.type == DatagramType::kData && stream != nullptr && stream->is_replay(header)) {
      record_replay(context, claim.frame);
      continue;
    }
    claims_[kept_count] = claim;
    jobs_[kept_count] = jobs_[index];
    jobs_[kept_count].tag = claims_[kept_count].expected_tag.data();
    ++kept_count;
  }
  return kept_count;
}

void DatagramDecoder::record_replay(const BatchContext& context, const Frame& frame) {
  replay_score_ = std::min(replay_score_ + kReplayWeight, kMaxReplayScore);
  counters_.record_drop(DropReason::kReplay, /*is_from_inside=*/false, context.now,
                        frame.get_bytes());
}

[[gnu::noinline]] bool DatagramDecoder::find_sender(const BatchContext& context, ByteView datagram,
                                                    StreamRecord& record) {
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
  if (peer != nullptr && context.now.boot < peer->get_offer_deadline()) {
    Neighbor& sender = paths_.get_neighbor(peer - context.table.get_peers().data());
    record = {.key = sender.keys.find_receiving_key(peer->link, context.table.get_serial_number(),
                                                    header, context.header_checker.get_nonce()),
              .sender = &sender,
              .sender_owner = peer->owner};
    if (record.key != nullptr) return true;
    reason = DropReason::kUnknownSeed;
  }
  // Every start, join and pause rejects some probes, which must not look like lost traffic.
  if (header.carries_packets())
    counters_.record_drop(reason, /*is_from_inside=*/false, context.now, datagram);
  return false;
}

void DatagramDecoder::accept_bare_frame(const BatchContext& context, const FrameBatch& batch,
                                        const Frame& frame, PacketGroup& packets) {
  const ByteView bytes = frame.get_bytes();
  if (!is_whole_packet(bytes)) [[unlikely]] {
    counters_.record_drop(DropReason::kMalformed, batch.origin == Origin::kInside, context.now,
                          bytes);
  } else if (batch.origin == Origin::kOutside && !config_.accepts_bare_datagrams) {
    counters_.record_drop(DropReason::kMissingTag, /*is_from_inside=*/false, context.now, bytes);
  } else {
    packets.add_packet(
        bytes, {.frame_index = get_buffer_index(batch, frame),
                .sender_owner = batch.origin == Origin::kInside ? kOwnParticipant : kNoOwner});
  }
}

[[gnu::flatten, gnu::noinline]] void DatagramDecoder::accept_datagrams(const BatchContext& context,
                                                                       std::span<Claim> claims,
                                                                       PacketGroup& packets) {
  context.run_stage(claims, [&](const Claim& claim) {
    if (!try_accept_single_packet(context, claim, packets)) [[unlikely]]
      accept_datagram(context, claim, packets);
  });
}

bool DatagramDecoder::try_accept_single_packet(const BatchContext& context, const Claim& claim,
                                               PacketGroup& packets) {
  const ByteView bytes = claim.frame.get_bytes();
  const TagHeader& header = load_tag_header(bytes);
  const StreamRecord& record = *claim.record;
  if (!claim.has_valid_tag() || header.type != DatagramType::kData ||
      bytes.size() < kTagHeaderSize + kStampSize + kIpv4HeaderSize ||
      has_ecn_signal(claim.frame.traffic_class) || record.stream == nullptr ||
      context.header_checker.may_precede_clock_step(header)) [[unlikely]]
    return false;
  const ByteView packet = bytes.subspan(kTagHeaderSize + kStampSize);
  const Stamp stamp{boost::endian::load_big_u64(&bytes[kTagHeaderSize])};
  if (!stamp.has_flag(Stamp::kMarker) || !is_whole_packet(packet)) [[unlikely]]
    return false;
  // Adding the packet first frees the registers that hold it.
  IncomingStream& stream = *record.stream;
  packets.add_packet(packet, {stamp, record.sender, claim.frame_index, record.sender_owner});
  if (!stream.try_accept_next_datagram(header, context.now.boot)) [[unlikely]] {
    packets.remove_packets_from(packets.get_count() - 1);
    return false;
  }
  stream.count_packets(1, bytes.size() - kTagHeaderSize);
  return true;
}

[[gnu::flatten, gnu::noinline]] void DatagramDecoder::accept_datagram(const BatchContext& context,
                                                                      const Claim& claim,
                                                                      PacketGroup& packets) {
  const Frame& frame = claim.frame;
  if (!claim.has_valid_tag()) {
    return counters_.record_drop(DropReason::kTagMismatch, /*is_from_inside=*/false, context.now,
                                 frame.get_bytes());
  }
  const TagHeader& header = load_tag_header(frame.get_bytes());
  ByteView payload = frame.get_bytes().subspan(kTagHeaderSize);
  const bool is_fragment = header.type == DatagramType::kFragment;
  std::optional<DropReason> reason;
  if (is_fragment || (header.type == DatagramType::kData && starts_with_part(payload)))
    reason = accept_parts(context, claim, payload, packets);
  if (!reason && !is_fragment) [[likely]] {
    const std::size_t previous_count = packets.get_count();
    const auto size = static_cast<std::uint32_t>(payload.size());
    StreamRecord record = *claim.record;
    reason = accept_payload(context, record, header,
                            {frame.data + frame.size - size, size, frame.traffic_class},
                            claim.frame_index, packets);
    if (reason) packets.remove_packets_from(previous_count);
  }
  if (!reason) return;
  if (*reason == DropReason::kReplay) return record_replay(context, frame);
  counters_.record_drop(*reason, /*is_from_inside=*/false, context.now, frame.get_bytes());
}

[[gnu::noinline]] std::optional<DropReason> DatagramDecoder::accept_parts(
    const BatchContext& context, const Claim& claim, ByteView& payload, PacketGroup& packets) {
  if (load_tag_header(claim.frame.get_bytes()).type == DatagramType::kFragment) {
    const std::optional part = parse_fragment(claim.frame.get_bytes());
    return part ? accept_part(context, claim, *part, packets) : DropReason::kMalformed;
  }
  // `accept_payload` rejects an invalid part as an unknown record.
  while (const std::optional part = take_part(payload)) {
    if (const std::optional reason = accept_part(context, claim, *part, packets)) return reason;
  }
  return std::nullopt;
}

std::optional<DropReason> DatagramDecoder::accept_part(const BatchContext& context,
                                                       const Claim& claim, const PacketPart& part,
                                                       PacketGroup& packets) {
  TagHeader header = load_tag_header(claim.frame.get_bytes());
  const auto [whole, traffic_class] =
      reassembler_.add_part(header, part, claim.frame.traffic_class);
  if (whole.empty()) return std::nullopt;
  header.sequence = part.header.sequence;
  const std::size_t previous_count = packets.get_count();
  StreamRecord record = *claim.record;
  const std::optional reason = accept_payload(
      context, record, header,
      {whole.data(), static_cast<std::uint32_t>(whole.size()), traffic_class}, kNoFrame, packets);
  if (reason) packets.remove_packets_from(previous_count);
  return reason;
}

std::optional<DropReason> DatagramDecoder::accept_payload(
    const BatchContext& context, StreamRecord& record, const TagHeader& header,
    const Frame& payload, FrameIndex frame_index, PacketGroup& packets) {
  const std::size_t first_index = packets.get_count();
  // The group's later frames must still find space for one packet each.
  packets.reserve_packets(payload.size / (kStampSize + kIpv4HeaderSize) + kFrameGroupSize);
  ByteView acknowledgement;
  std::size_t byte_count = 0;
  const bool is_probe = header.type == DatagramType::kProbe;
  const bool is_well_formed =
      is_probe ||
      parse_payload(payload.get_bytes(), acknowledgement, [&](Stamp stamp, ByteView packet) {
        packets.add_packet(packet, {stamp, record.sender, kNoFrame, record.sender_owner});
        byte_count += kStampSize + packet.size();
      });
  const std::size_t packet_count = packets.get_count() - first_index;
  // An acknowledgement would make the sender discard packets that this router could not read.
  if (!is_well_formed || (packet_count > 0 && !header.carries_packets())) [[unlikely]]
    return DropReason::kMalformed;

  if (record.stream == nullptr || !record.stream->matches_header(header)) [[unlikely]] {
    if (const std::optional<DropReason> reason = open_stream(context, header, record))
      return reason;
  }
  const ChallengeRecord challenge =
      is_probe ? parse_challenge_record(payload.get_bytes()) : ChallengeRecord();
  if (context.header_checker.may_precede_clock_step(header) &&
      !check_freshness(context, *record.channel, header, challenge)) [[unlikely]]
    return DropReason::kBeforeRestart;
  const bool is_poll = header.type == DatagramType::kAcknowledgement && payload.size == 0;
  if (!record.stream->accept_datagram(header, context.now.boot, is_poll)) [[unlikely]]
    return DropReason::kReplay;
  if (challenge.type == ChallengeRecord::Type::kChallenge) [[unlikely]] {
    paths_.send_challenge_record(context, *record.channel,
                                 {ChallengeRecord::Type::kResponse, challenge.nonce});
  }
  if (packet_count > 0) record.stream->count_packets(packet_count, byte_count);
  if (header.type != DatagramType::kAcknowledgement || is_poll)
    paths_.schedule_acknowledgement(*record.channel, *record.stream, header, context.now.boot);

  if (packet_count == 1) packets.details[first_index].frame_index = frame_index;
  if (has_ecn_signal(payload.traffic_class)) [[unlikely]]
    propagate_congestion(context, payload.traffic_class, first_index, packets);
  if (!acknowledgement.empty()) [[unlikely]] {
    // An acknowledgement of another stream can be a replay, with the nonce of an earlier process.
    if (paths_.handle_acknowledgement(context, *record.sender, header.get_timestamp(),
                                      acknowledgement))
      paths_.record_nonce(*record.sender, find_nonce(acknowledgement));
  } else if (header.type == DatagramType::kAcknowledgement) [[unlikely]] {
    paths_.record_nonce(*record.sender, find_nonce(payload.get_bytes()));
    signal_port_.accept_records(context, *record.sender, payload.get_bytes());
  }
  if (header.type == DatagramType::kAcknowledgement && !is_poll &&
      !has_queue_secret(header, context.header_checker.get_nonce())) [[unlikely]]
    paths_.send_nonce(context, *record.channel);
  return std::nullopt;
}

[[gnu::noinline]] std::optional<DropReason> DatagramDecoder::open_stream(
    const BatchContext& context, const TagHeader& header, StreamRecord& record) {
  if (header.get_sender_worker_index() >= kMaxWorkerCount) return DropReason::kMalformed;
  record.channel = &paths_.get_channel(*record.sender, header.get_sender_worker_index());
  IncomingStreams& streams = record.channel->incoming;
  record.stream = streams.open_stream(header, context.now.wall);
  if (record.stream == nullptr)
    return streams.may_be_evicted(header) ? DropReason::kReplay : DropReason::kStreamLimit;
  streams_.add_record(header, record);
  return std::nullopt;
}

[[gnu::noinline]] bool DatagramDecoder::check_freshness(const BatchContext& context,
                                                        Channel& channel, const TagHeader& header,
                                                        const ChallengeRecord& record) {
  if (header.type == DatagramType::kAcknowledgement) return true;
  const std::uint64_t nonce = first_nonce_ + context.header_checker.get_clock_step_count();
  StreamChallenge& challenge = channel.incoming.get_challenge();
  if (record.type == ChallengeRecord::Type::kResponse && record.nonce == nonce)
    challenge.record_response(header, nonce);
  if (challenge.follows_response(header, nonce)) return true;
  // With nonces, only the packets of the activation's first seconds need a challenge.
  if ((header.carries_packets() || !channel.neighbor.get_peer().uses_nonces) &&
      challenge.try_start_challenge(context.now.boot))
    paths_.send_challenge_record(context, channel, {ChallengeRecord::Type::kChallenge, nonce});
  return !header.carries_packets();
}

[[gnu::noinline]] void DatagramDecoder::propagate_congestion(const BatchContext& context,
                                                             std::uint8_t outer_class,
                                                             std::size_t first_index,
                                                             PacketGroup& packets) {
  std::size_t kept_count = first_index;
  for (std::size_t index = first_index; index < packets.get_count(); ++index) {
    const ByteView bytes = packets.bytes[index];
    if (apply_ecn_signal(outer_class, {const_cast<std::uint8_t*>(bytes.data()), bytes.size()})) {
      packets.bytes[kept_count] = bytes;
      packets.details[kept_count++] = packets.details[index];
    } else {
      counters_.record_drop(DropReason::kCongestion, /*is_from_inside=*/false, context.now, bytes);
    }
  }
  packets.remove_packets_from(kept_count);
}

}  // namespace zanmere
