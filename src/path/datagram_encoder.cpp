#include "path/datagram_encoder.h"

namespace zanmere {

void DatagramEncoder::add_fragments(const BatchContext& context, Channel& channel,
                                    unsigned path_index, const StampedPacket& packet) {
  const PooledBytes whole = copy_stamped_packet(packet, neighbors_.get_retention_pool());
  if (whole.data == nullptr) return counters_.count_drops(DropReason::kSendFailed, 1);
  counters_.fragmented_count.add(1);
  MtuSearch& search = channel.outgoing.get_mtu_search();
  search.request_search(context.now.boot);
  const std::size_t max_size = search.get_limit() - kTagHeaderSize - sizeof(FragmentHeader);
  FragmentHeader fragment{static_cast<std::uint16_t>(whole.size), 0,
                          static_cast<std::uint8_t>((whole.size + max_size - 1) / max_size)};
  for (; fragment.index < fragment.count; ++fragment.index) {
    Plan& plan =
        add_datagram(channel, DatagramType::kFragment, path_index,
                     sizeof fragment + fragment.get_size(), get_traffic_class(packet.bytes));
    plan.stamped_packet = whole.data;
    plan.fragment = fragment;
  }
}

void DatagramEncoder::add_probe(const BatchContext& context, Channel& channel, unsigned path_index,
                                std::optional<std::uint16_t> size) {
  const std::size_t payload_size = size.value_or(kTagHeaderSize) - kTagHeaderSize;
  add_datagram(channel, DatagramType::kProbe, path_index, payload_size).is_size_probe =
      size.has_value();
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_poll(const BatchContext& context, Channel& channel, unsigned path_index) {
  add_datagram(channel, DatagramType::kAcknowledgement, path_index, 0);
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_acknowledgement(const BatchContext& context, Channel& channel,
                                          IncomingStream& stream, AcknowledgementHeader header,
                                          unsigned path_rotation) {
  header.is_ready =
      context.is_ready ? 1 + counters_.utilization.get_percentage(context.now.boot) : 0;
  header.worker_count = config_.worker_count;
  header.clock_step_ms = std::clamp<std::int64_t>(context.clock_step / std::chrono::milliseconds(1),
                                                  INT16_MIN, INT16_MAX);
  // A router without data for the peer does not learn which paths fail. The step of 5 mixes the
  // preferred paths with the spare ones.
  const std::uint8_t path_index = channel.outgoing.select_path(5 * path_rotation, kMaxPathCount);
  add_datagram(channel, DatagramType::kAcknowledgement, path_index,
               stream.measure_acknowledgement());
  acknowledgements_.append_item({&stream, header});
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
  if (plans_.empty()) return;
  const std::span datagrams = bundler_.get_datagrams();
  const std::pair key_version(context.table.get_serial_number(), compute_epoch(context.now.wall));
  if (key_version != key_version_) invalidate_header_templates();
  key_version_ = key_version;
  port_.allocate_datagrams(datagrams);
  for (std::size_t first_index = 0; first_index < datagrams.size(); first_index += kGroupSize) {
    const std::span plans = plans_.get_items().subspan(
        first_index, std::min(kGroupSize, datagrams.size() - first_index));
    for (std::size_t index = 0; index < plans.size(); ++index) {
      const bool is_in_place =
          datagrams[first_index + index].data + kTagHeaderSize == plans[index].stamped_packet;
      if (!is_in_place) write_payload(context, first_index + index);
    }
    const OutgoingDatagram* datagram = &datagrams[first_index];
    MacJob* job = jobs_.data();
    context.run_stage(plans, [&](const Plan& plan) {
      write_header(context, plan, *datagram++, *job);
      // The keys outlast the lease, so only a probe or an acknowledgement can go without a tag.
      if (job->key != nullptr) [[likely]]
        ++job;
    });
    context.prefetch_cursor = compute_tags({jobs_.data(), job}, context.prefetch_cursor);
  }
  port_.send_datagrams(datagrams);
  bundler_.clear();
  plans_.clear();
}

[[gnu::noinline]] void DatagramEncoder::write_payload(const BatchContext& context,
                                                      std::size_t index) {
  const OutgoingDatagram& datagram = bundler_.get_datagrams()[index];
  const Plan& plan = plans_[index];
  std::uint8_t* output = datagram.data + kTagHeaderSize;
  if (plan.type == DatagramType::kData && plan.stamped_packet == nullptr) {
    output += bundler_.write_packets(index).size();
  } else if (plan.type == DatagramType::kData) {
    output = std::copy_n(plan.stamped_packet, kStampSize + datagram.packet_byte_count, output);
  } else if (plan.type == DatagramType::kFragment) {
    const FragmentHeader& fragment = plan.fragment;
    std::memcpy(output, &fragment, sizeof fragment);
    output = std::copy_n(plan.stamped_packet + fragment.get_offset(fragment.index),
                         fragment.get_size(), output + sizeof fragment);
  } else if (plan.type == DatagramType::kAcknowledgement && datagram.max_size > kTagHeaderSize) {
    const auto& [stream, header] = acknowledgements_.front();
    // A repeated acknowledgement can have fewer blocks than were planned, and is then padded.
    const std::size_t size = stream->measure_acknowledgement();
    stream->write_acknowledgement(header, context.now.boot, output);
    output += size;
    acknowledgements_.pop_front();
  }
  std::fill(output, datagram.data + datagram.size, std::uint8_t{0});
}

void DatagramEncoder::write_header(const BatchContext& context, const Plan& plan,
                                   const OutgoingDatagram& datagram, MacJob& job) {
  Channel& channel = *plan.channel;
  HeaderTemplate& source = channel.header_template;
  StreamPosition position = channel.outgoing.get_next_position();
  if (plan.type == DatagramType::kAcknowledgement) [[unlikely]] {
    position = channel.neighbor.take_acknowledgement_position();
    fill_header_template(context, channel, channel.neighbor.get_acknowledgement_stream_number(),
                         position);
    source.version = 0;
    job.copy = nullptr;
  } else {
    if (source.version != template_version_ || static_cast<std::uint32_t>(position) == 0)
        [[unlikely]]
      fill_header_template(context, channel, channel.outgoing.get_stream_number(), position);
    job.copy = record_datagram(context.now.boot, plan, datagram);
  }
  const DatagramType type = plan.type;
  const WallTime now = context.now.wall;
  job.key = source.key;
  job.message = {datagram.data, datagram.size};
  TagHeader& header = *new (datagram.data) TagHeader(source.header);
  job.tag = header.tag.data();
  header.type = type;
  header.timestamp_ns = now.time_since_epoch().count();
  header.sequence = position;
}

[[gnu::noinline]] void DatagramEncoder::fill_header_template(const BatchContext& context,
                                                             Channel& channel,
                                                             std::uint64_t stream_number,
                                                             StreamPosition position) const {
  Neighbor& neighbor = channel.neighbor;
  const Link& link = neighbor.get_peer().link;
  TagHeader header = make_tag_header(link, {}, channel.peer_worker_index, {});
  header.stream_id = make_stream_id(config_.worker_index, neighbor.get_worker_count(),
                                    stream_number + (position >> 32));
  channel.header_template = {template_version_,
                             neighbor.keys.find_sending_key(link, context.now.wall),
                             &neighbor.get_route().budget, header};
}

std::uint8_t* DatagramEncoder::record_datagram(BootTime now, const Plan& plan,
                                               const OutgoingDatagram& datagram) {
  Channel& channel = *plan.channel;
  MtuSearch& search = channel.outgoing.get_mtu_search();
  search.record_datagram_size(datagram.size, now);
  if (search.is_round_due() && !channel.outgoing.is_down()) [[unlikely]] {
    neighbors_.activate_channel(channel, now);
  } else if (!channel.outgoing.get_oldest_send_time()) [[unlikely]] {
    neighbors_.activate_channel(channel, now + channel.neighbor.quality.get_timeout());
  }
  SentDatagram& record = channel.outgoing.add_datagram(now, datagram.size, plan.path_index);
  std::uint8_t* copy = nullptr;
  if (plan.type == DatagramType::kData) [[likely]] {
    const std::uint32_t payload_size = datagram.size - kTagHeaderSize;
    copy = neighbors_.get_retention_pool().allocate_bytes(MacJob::kCopyOffset + payload_size).data;
    if (copy != nullptr) record.set_packets({copy + MacJob::kCopyOffset, payload_size});
    record.packet_count = datagram.packet_count;
  } else if (plan.type == DatagramType::kProbe) {
    record.is_size_probe = plan.is_size_probe;
  } else if (plan.fragment.index == 0) {
    record.set_packets({const_cast<std::uint8_t*>(plan.stamped_packet), plan.fragment.total_size});
    record.packet_count = 1;
  } else {
    // The receiver acknowledges only the first fragment.
    record.is_acknowledged = true;
    record.size = 0;
  }
  channel.header_template.budget->add_unacknowledged_packets(record.packet_count);
  channel.neighbor.limiter.record_transmissions(record.packet_count);
  return copy;
}

}  // namespace zanmere
