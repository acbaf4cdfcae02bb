#include "path/encoding/datagram_encoder.h"

namespace zanmere {
namespace {

/// Keeps the copies of the largest packet within the spare half of a batch.
constexpr unsigned kMaxRepeatedFragmentCount = PacketPort::kMaxDatagramCount / 2;

bool allows_parts(const ForwardingTable& table, const Neighbor& neighbor) {
  return table.get_states().at(neighbor.get_peer().side)->state.active_version >=
         kPacketPartVersion;
}

/// Like `write_stamped_packet`, for whole cache lines that are unlikely to be read. Requires a
/// packet of more than one line.
void retain_stamped_packet(const StampedPacket& packet, std::uint8_t* output) {
  std::array<std::uint8_t, kCacheLineSize> line;
  write_stamped_packet({packet.bytes.first(line.size() - kStampSize), packet.stamp}, line.data());
  copy_without_caching(line, output);
  const ByteView rest = packet.bytes.subspan(line.size() - kStampSize);
  const std::size_t size = (rest.size() - 1) & -kCacheLineSize;
  copy_without_caching(rest.first(size), output + line.size());
  std::memcpy(line.data(), &rest[size], rest.size() - size);
  copy_without_caching(line, output + line.size() + size);
}

}  // namespace

void DatagramEncoder::split_packet(const BatchContext& context, Channel& channel,
                                   unsigned path_index, const StampedPacket& packet) {
  counters_.fragmented_count.add(1);
  writer_.prepare_channel(context, channel, packet.measure_datagram());
  const PooledBytes copy =
      writer_.allocate_copy(channel, context.now.boot, kStampSize + packet.bytes.size());
  // A resend uses fragments, which can be repeated, and which pass a path whose MTU has fallen.
  if (packet.stamp.get_resend_count() % kRewoundResendCount == 0 && config_.use_bundles &&
      allows_parts(context.table, channel.neighbor)) {
    add_parts(channel, path_index, packet, copy);
  } else {
    add_fragments(channel, path_index, packet, copy);
  }
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_parts(Channel& channel, unsigned path_index, const StampedPacket& packet,
                                const PooledBytes& copy) {
  BundlePath& path = channel.paths[path_index];
  const std::uint16_t max_size = channel.outgoing.get_mtu_search().get_limit();
  const std::size_t total_size = kStampSize + packet.bytes.size();
  const std::size_t later_size = max_size - kTagHeaderSize - sizeof(PartHeader);
  const std::size_t free_size = bundler_.get_free_size(path, get_traffic_class(packet.bytes));
  // A packet is lost with any of its datagrams, so it uses the free space only if that needs no
  // further part.
  const bool uses_free_space =
      free_size > sizeof(PartHeader) + std::max((total_size - 1) % later_size, kStampSize) &&
      free_size <= sizeof(PartHeader) + later_size;
  const std::size_t first_size = uses_free_space ? free_size - sizeof(PartHeader) : later_size;
  for (std::size_t offset = 0; offset < total_size;) {
    const std::size_t size = offset == 0 ? first_size : std::min(later_size, total_size - offset);
    const std::size_t index = bundler_.add_part(path, max_size, packet, sizeof(PartHeader) + size,
                                                offset > 0 || !uses_free_space);
    Plan& plan =
        index < plans_.size() ? plans_[index] : add_plan(channel, DatagramType::kData, path_index);
    plan.packet_indexes[plan.part_count++] = split_packets_.size();
    plan.parts_size += sizeof(PartHeader) + size;
    offset += size;
  }
  SplitPacket& split = *std::construct_at(&split_packets_.append_item());
  split.header.total_size = total_size;
  split.header.first_size = first_size;
  split.header.later_size = later_size;
  split.stamp = packet.stamp;
  split.data = packet.bytes.data();
  split.retained_copy = copy.data;
  if (copy.data != nullptr) retain_stamped_packet(packet, copy.data);
}

void DatagramEncoder::add_fragments(Channel& channel, unsigned path_index,
                                    const StampedPacket& packet, const PooledBytes& copy) {
  const bool is_retained = copy.data != nullptr;
  const std::span whole =
      is_retained ? copy.get_bytes()
                  : std::span(unretained_packets_.emplace_back(kStampSize + packet.bytes.size()));
  write_stamped_packet(packet, whole.data());
  // Repetitions would prolong an overload.
  const unsigned max_copy_count =
      is_retained && !channel.is_limited() && !channel.neighbor.quality.has_full_queue()
          ? packet.stamp.get_resend_count() % kRewoundResendCount
          : 1;
  Plan& first =
      plan_fragments(channel, path_index, whole, get_size_limit(channel, packet), max_copy_count);
  first.awaits_acknowledgement = true;
  first.is_retained = is_retained;
}

void DatagramEncoder::add_redundant_copy(const BatchContext& context, Channel& channel,
                                         unsigned path_index, const PooledBytes& whole) {
  plan_fragments(channel, path_index, whole.get_bytes(),
                 channel.outgoing.get_mtu_search().get_safe_limit());
  if (bundler_.is_full()) send_batch(context);
}

DatagramEncoder::Plan& DatagramEncoder::plan_fragments(Channel& channel, unsigned path_index,
                                                       std::span<std::uint8_t> whole,
                                                       std::size_t max_datagram_size,
                                                       unsigned max_copy_count) {
  const std::size_t max_size = max_datagram_size - kTagHeaderSize - sizeof(FragmentHeader);
  FragmentHeader fragment{static_cast<std::uint16_t>(whole.size()), 0,
                          static_cast<std::uint8_t>((whole.size() + max_size - 1) / max_size)};
  // A packet is lost with any of its fragments. One more copy for each doubling of their count
  // makes it at least as likely to arrive as a packet of two fragments.
  const unsigned copy_count =
      std::max(std::min<unsigned>({max_copy_count, std::bit_width(fragment.count - 1U),
                                   kMaxRepeatedFragmentCount / fragment.count}),
               1U);
  const std::size_t first_index = plans_.size();
  for (; fragment.index < fragment.count; ++fragment.index) {
    for (unsigned copy_index = 0; copy_index < copy_count; ++copy_index) {
      Plan& plan = add_datagram(channel, DatagramType::kFragment, path_index,
                                sizeof fragment + fragment.get_size(),
                                get_traffic_class(whole.subspan(kStampSize)));
      plan.stamped_packet = whole.data();
      plan.fragment = fragment;
      plan.is_repetition = copy_index > 0;
    }
  }
  return plans_[first_index];
}

void DatagramEncoder::add_probe(const BatchContext& context, Channel& channel, unsigned path_index,
                                std::optional<std::uint16_t> size) {
  const std::size_t payload_size = size.value_or(kTagHeaderSize) - kTagHeaderSize;
  add_datagram(channel, DatagramType::kProbe, path_index, payload_size).is_size_probe =
      size.has_value();
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_challenge_record(const BatchContext& context, Channel& channel,
                                           const ChallengeRecord& record) {
  // A failure of the usual path may be unknown, so the second copy takes each path successively.
  for (const unsigned path_index :
       {channel.outgoing.select_path(0, channel.neighbor.get_path_count()),
        channel.select_probe_path(kAllPaths)})
    add_datagram(channel, DatagramType::kProbe, path_index, sizeof record).challenge = record;
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_poll(const BatchContext& context, Channel& channel, unsigned path_index) {
  add_datagram(channel, DatagramType::kAcknowledgement, path_index, 0);
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_acknowledgement(const BatchContext& context, Channel& channel,
                                          IncomingStream& stream, AcknowledgementHeader header,
                                          unsigned path_rotation, ByteView records) {
  header.is_ready =
      context.is_ready ? 1 + counters_.utilization.get_percentage(context.now.boot) : 0;
  header.worker_count = config_.worker_count;
  header.clock_step_ms = std::clamp<std::int64_t>(context.clock_step / std::chrono::milliseconds(1),
                                                  INT16_MIN, INT16_MAX);
  // The failed paths of a channel without data may be outdated, so some acknowledgements ignore
  // them. The step of 5 mixes the preferred paths with the spare ones.
  const unsigned path_index = path_rotation % 3 == 0
                                  ? 5 * path_rotation % kMaxPathCount
                                  : channel.outgoing.select_path(5 * path_rotation, kMaxPathCount);
  std::size_t offset = acknowledgements_.size();
  stream.write_acknowledgement(header, context.now.boot, acknowledgements_);
  const NonceRecord nonce{.nonce = context.header_checker.get_nonce()};
  // These optional records follow the acknowledgement record in each datagram.
  const ByteView trailer = channel.neighbor.get_peer().uses_nonces ? nonce.get_bytes() : ByteView();
  while (const std::size_t size = measure_record(ByteView(acknowledgements_).subspan(offset))) {
    std::size_t end = offset + size;
    for (const ByteView bytes : {trailer, records}) {
      acknowledgements_.insert(acknowledgements_.begin() + end, bytes.begin(), bytes.end());
      end += bytes.size();
    }
    add_datagram(channel, DatagramType::kAcknowledgement, path_index, end - offset);
    offset = end;
  }
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_nonce(const BatchContext& context, Channel& channel) {
  const NonceRecord record{.nonce = context.header_checker.get_nonce()};
  add_records(context, channel, record.get_bytes());
}

void DatagramEncoder::add_records(const BatchContext& context, Channel& channel, ByteView records) {
  acknowledgements_.insert(acknowledgements_.end(), records.begin(), records.end());
  add_datagram(channel, DatagramType::kAcknowledgement,
               channel.outgoing.select_path(0, channel.neighbor.get_path_count()), records.size());
  if (bundler_.is_full()) send_batch(context);
}

DatagramEncoder::Plan& DatagramEncoder::add_datagram(Channel& channel, DatagramType type,
                                                     unsigned path_index, std::size_t payload_size,
                                                     std::uint8_t traffic_class) {
  BundlePath& path = channel.paths[path_index];
  // Segmentation offload would otherwise take an acknowledgement into the peer's data queue.
  BundlePath separate_path;
  separate_path.destination = path.destination;
  separate_path.source_port_index = path.source_port_index;
  bundler_.add_datagram(type == DatagramType::kAcknowledgement ? separate_path : path,
                        kTagHeaderSize + payload_size, traffic_class);
  return add_plan(channel, type, path_index);
}

[[gnu::flatten, gnu::noinline]] void DatagramEncoder::send_batch(const BatchContext& context) {
  // A channel's frames precede its planned datagrams.
  frames_.send_frames(context);
  if (plans_.empty()) return;
  const std::span datagrams = bundler_.get_datagrams();
  port_.allocate_datagrams(datagrams);
  for (std::size_t first_index = 0; first_index < datagrams.size(); first_index += kPlanGroupSize) {
    const std::size_t count = std::min(kPlanGroupSize, datagrams.size() - first_index);
    for (std::size_t index = 0; index < count; ++index) write_payload(first_index + index);
    const OutgoingDatagram* datagram = &datagrams[first_index];
    MacJob* job = jobs_.data();
    context.run_stage(plans_.get_items().subspan(first_index, count), [&](const Plan& plan) {
      finish_datagram(context, plan, *datagram++, *job++);
    });
    context.prefetch_cursor = compute_tags({jobs_.data(), count}, context.prefetch_cursor);
  }
  port_.send_datagrams(datagrams);
  bundler_.clear();
  plans_.clear();
  split_packets_.clear();
  acknowledgements_.clear();
  acknowledgement_offset_ = 0;
  unretained_packets_.clear();
}

void DatagramEncoder::write_payload(std::size_t index) {
  const OutgoingDatagram& datagram = bundler_.get_datagrams()[index];
  const Plan& plan = plans_[index];
  std::uint8_t* output = datagram.data + kTagHeaderSize;
  if (plan.type == DatagramType::kData) {
    output += plan.parts_size + bundler_.write_packets(index, plan.parts_size).size();
  } else if (plan.type == DatagramType::kFragment) {
    const FragmentHeader& fragment = plan.fragment;
    const PartHeader part = fragment.make_part_header();
    std::memcpy(output, &fragment, sizeof fragment);
    output = std::copy_n(plan.stamped_packet + part.get_offset(part.index), part.get_size(),
                         output + sizeof fragment);
  } else if (plan.type == DatagramType::kAcknowledgement && datagram.max_size > kTagHeaderSize) {
    const std::size_t size = datagram.max_size - kTagHeaderSize;
    output = std::copy_n(&acknowledgements_[acknowledgement_offset_], size, output);
    acknowledgement_offset_ += size;
  } else if (plan.challenge.type != ChallengeRecord::Type::kNone) {
    std::memcpy(output, &plan.challenge, sizeof plan.challenge);
    output += sizeof plan.challenge;
  }
  std::fill(output, datagram.data + datagram.size, std::uint8_t{0});
}

void DatagramEncoder::finish_datagram(const BatchContext& context, const Plan& plan,
                                      const OutgoingDatagram& datagram, MacJob& job) {
  Channel& channel = *plan.channel;
  const std::span bytes(datagram.data, datagram.size);
  channel.frame_quota.is_blocked = false;
  if (plan.type == DatagramType::kAcknowledgement)
    return writer_.add_acknowledgement(context, channel, bytes, job);
  if (plan.is_repetition) [[unlikely]]
    return StreamWriter::repeat_fragment(context, channel, datagram.traffic_class, bytes, job);
  writer_.prepare_channel(context, channel, datagram.size);
  SentDatagram& record = StreamWriter::add_datagram(
      context, channel, plan.type, plan.path_index, datagram.traffic_class,
      plan.awaits_acknowledgement ? 1 : datagram.packet_count, bytes, job);
  if (datagram.packet_count > 0) {
    writer_.retain_bundle(channel, context.now.boot, datagram, plan.parts_size, job, record);
  } else if (plan.type == DatagramType::kProbe) {
    record.is_size_probe = plan.is_size_probe;
  } else if (plan.is_retained) {
    record.packet_data = plan.stamped_packet;
    record.packet_data_size = plan.fragment.total_size;
  } else if (!plan.awaits_acknowledgement) {
    // Another record stands for the split packet, and a redundant copy has no timeout.
    record.is_acknowledged = true;
    record.size = 0;
  }
  if (plan.part_count > 0) finish_parts(context, plan, datagram);
}

void DatagramEncoder::finish_parts(const BatchContext& context, const Plan& plan,
                                   const OutgoingDatagram& datagram) {
  Channel& channel = *plan.channel;
  std::uint8_t* output = datagram.data + kTagHeaderSize;
  for (const std::uint16_t index : std::span(plan.packet_indexes).first(plan.part_count)) {
    auto& [header, stamp, data, retained_copy] = split_packets_[index];
    if (header.index == 0) {
      // This position lies between those of the packet's datagrams. If their stream identifiers are
      // equal, it thus has that identifier too.
      writer_.prepare_channel(context, channel, datagram.size);
      header.sequence = channel.outgoing.get_next_position();
      SentDatagram& record =
          StreamWriter::add_record(context, channel, plan.path_index, datagram.size, 1);
      record.packet_data = retained_copy;
      record.packet_data_size = retained_copy != nullptr ? header.total_size.value() : 0;
    }
    std::memcpy(output, &header, sizeof header);
    output += sizeof header;
    const std::size_t size = header.get_size();
    if (header.index == 0) {
      write_stamped_packet({{data, size - kStampSize}, stamp}, output);
    } else {
      std::memcpy(output, data + header.get_offset(header.index) - kStampSize, size);
    }
    output += size;
    ++header.index;
  }
}

}  // namespace zanmere
