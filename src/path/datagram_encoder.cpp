#include "path/datagram_encoder.h"

#include "base/cache.h"

namespace zanmere {
namespace {

/// Datagrams that are written and then tagged together. They fit the level 1 cache, and a MAC that
/// directly followed its datagram's copy would wait for those stores to complete.
constexpr std::size_t kGroupSize = 16;

constexpr std::size_t kPrefetchDistance = 4;

void prefetch_output(const OutgoingDatagram& datagram) {
  // The port writes the outer headers before the datagram.
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(datagram.data) -
                                                   kCacheLineSize),
                     /*rw=*/1);
  // A single packet may be in its buffer already.
  prefetch_bytes</*kIsWrite=*/true>(
      {datagram.data, datagram.packet_count > 1 ? datagram.size : kTagHeaderSize});
}

/// Also copies the end of the header before `packets`, to get whole units.
PooledBytes retain_packets(ByteView packets, BlockPool& pool) {
  const std::uint32_t padding_size = -packets.size() % kUncachedCopyUnit;
  const PooledBytes copy = pool.allocate_bytes(padding_size + packets.size());
  if (copy.data == nullptr) return copy;
  copy_without_caching({packets.data() - padding_size, copy.size}, copy.data);
  return {copy.data + padding_size, copy.size - padding_size, copy.block_index};
}

}  // namespace

void DatagramEncoder::add_fragments(const BatchContext& context, Channel& channel,
                                    unsigned path_index, const StampedPacket& packet) {
  const PooledBytes whole = copy_stamped_packet(packet, neighbors_.get_retention_pool());
  if (whole.data == nullptr) return counters_.count_drops(DropReason::kSendFailed, 1);
  counters_.fragmented_count.add(1);
  MtuSearch& search = channel.outgoing.get_mtu_search();
  search.request_search(context.now.boot);
  const std::size_t max_size = search.get_limit() - kTagHeaderSize - sizeof(FragmentHeader);
  Plan plan{.channel = &channel,
            .type = DatagramType::kFragment,
            .path_index = static_cast<std::uint8_t>(path_index),
            .packet_count = 1,
            .fragment = {static_cast<std::uint16_t>(whole.size), 0,
                         static_cast<std::uint8_t>((whole.size + max_size - 1) / max_size)},
            .fragmented_packet = whole};
  for (; plan.fragment.index < plan.fragment.count; ++plan.fragment.index) {
    add_datagram(plan, sizeof(FragmentHeader) + plan.fragment.get_size(),
                 get_traffic_class(packet.bytes));
  }
}

void DatagramEncoder::add_probe(const BatchContext& context, Channel& channel, unsigned path_index,
                                std::optional<std::uint16_t> size) {
  add_datagram(
      {&channel, DatagramType::kProbe, static_cast<std::uint8_t>(path_index), size.has_value()},
      size.value_or(kTagHeaderSize) - kTagHeaderSize);
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_poll(const BatchContext& context, Channel& channel, unsigned path_index) {
  add_datagram({&channel, DatagramType::kAcknowledgement, static_cast<std::uint8_t>(path_index)},
               0);
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_acknowledgement(const BatchContext& context, Channel& channel,
                                          IncomingStream& stream, AcknowledgementHeader header) {
  header.is_ready = context.is_ready;
  header.worker_count = config_.worker_count;
  header.clock_step_ms = std::clamp<std::int64_t>(context.clock_step / std::chrono::milliseconds(1),
                                                  INT16_MIN, INT16_MAX);
  // A router without data for the peer does not learn which paths fail. The step of 5 mixes the
  // preferred paths with the spare ones.
  const std::uint8_t path_index = channel.outgoing.select_path(
      5 * channel.acknowledgement_timer.get_acknowledgement_count(), kMaxPathCount);
  add_datagram({.channel = &channel,
                .type = DatagramType::kAcknowledgement,
                .path_index = path_index,
                .acknowledgement_index = acknowledgements_.size()},
               stream.measure_acknowledgement());
  acknowledgements_.emplace_back(&stream, header);
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_datagram(const Plan& plan, std::size_t payload_size,
                                   std::uint8_t traffic_class) {
  BundlePath& path = plan.channel->paths[plan.path_index];
  // Segmentation offload would otherwise take an acknowledgement into the peer's data queue.
  BundlePath separate_path;
  separate_path.destination = path.destination;
  separate_path.source_port_index = path.source_port_index;
  bundler_.add_datagram(plan.type == DatagramType::kAcknowledgement ? separate_path : path,
                        kTagHeaderSize + payload_size, traffic_class);
  plans_.push_back(plan);
}

[[gnu::flatten]] void DatagramEncoder::send_batch(const BatchContext& context) {
  if (plans_.empty()) return;
  const Instant now = context.now;
  const std::span datagrams = bundler_.get_datagrams();
  port_.allocate_datagrams(datagrams);

  for (std::size_t first_index = 0; first_index < datagrams.size(); first_index += kGroupSize) {
    const std::size_t end_index = std::min(first_index + kGroupSize, datagrams.size());
    for (std::size_t index = first_index; index < end_index; ++index) {
      if (index + kPrefetchDistance < datagrams.size())
        prefetch_output(datagrams[index + kPrefetchDistance]);
      write_payload(context, index);
      write_header(context, index);
    }
    compute_tags(jobs_);
    jobs_.clear();
    for (std::size_t index = first_index; index < end_index; ++index) retain_datagram(now, index);
  }
  port_.send_datagrams(datagrams);
  bundler_.clear();
  plans_.clear();
  acknowledgements_.clear();
}

void DatagramEncoder::retain_datagram(Instant now, std::size_t index) {
  const OutgoingDatagram& datagram = bundler_.get_datagrams()[index];
  const Plan& plan = plans_[index];
  if (plan.type == DatagramType::kAcknowledgement || plan.fragment.index > 0) return;
  const std::size_t size = datagram.packet_byte_count + kStampSize * datagram.packet_count;
  const PooledBytes packets =
      plan.type == DatagramType::kData
          ? retain_packets({datagram.data + kTagHeaderSize, size}, neighbors_.get_retention_pool())
          : plan.fragmented_packet;
  Channel& channel = *plan.channel;
  Neighbor& neighbor = channel.neighbor;
  MtuSearch& search = channel.outgoing.get_mtu_search();
  if (search.is_large(datagram.size)) search.request_search(now.boot);
  if (search.is_round_due() && !channel.outgoing.is_down()) [[unlikely]] {
    neighbors_.activate_channel(channel, now.boot);
  } else if (!channel.outgoing.get_oldest_send_time()) {
    neighbors_.activate_channel(channel, now.boot + neighbor.quality.get_timeout());
  }
  channel.outgoing.record_datagram({plan.position, now.boot, packets, datagram.size,
                                    plan.packet_count, plan.path_index, plan.is_size_probe});
  neighbor.get_route().budget.add_unacknowledged_packets(plan.packet_count);
}

void DatagramEncoder::write_payload(const BatchContext& context, std::size_t index) {
  const OutgoingDatagram& datagram = bundler_.get_datagrams()[index];
  const Plan& plan = plans_[index];
  std::uint8_t* output = datagram.data + kTagHeaderSize;
  if (plan.type == DatagramType::kFragment) [[unlikely]] {
    const FragmentHeader& fragment = plan.fragment;
    std::memcpy(output, &fragment, sizeof fragment);
    std::memcpy(output + sizeof fragment,
                plan.fragmented_packet.data + fragment.get_offset(fragment.index),
                fragment.get_size());
    return;
  }
  if (plan.type == DatagramType::kData) output += bundler_.write_packets(index).size();
  if (plan.acknowledgement_index) {
    const auto& [stream, header] = acknowledgements_[*plan.acknowledgement_index];
    const std::size_t size = stream->measure_acknowledgement();
    stream->write_acknowledgement(header, context.now.boot, output);
    output += size;
  }
  std::fill(output, datagram.data + datagram.size, std::uint8_t{0});
}

void DatagramEncoder::write_header(const BatchContext& context, std::size_t index) {
  const OutgoingDatagram& datagram = bundler_.get_datagrams()[index];
  Plan& plan = plans_[index];
  Channel& channel = *plan.channel;
  const bool is_acknowledgement = plan.type == DatagramType::kAcknowledgement;
  const StreamPosition position = is_acknowledgement
                                      ? channel.neighbor.take_acknowledgement_position()
                                      : channel.outgoing.take_position();
  const std::uint64_t stream_number =
      (position >> 32) + (is_acknowledgement ? channel.neighbor.get_acknowledgement_stream_number()
                                             : channel.outgoing.get_stream_number());
  const auto& [key, common_header] = channel.neighbor.keys.get_sending_state(
      channel.neighbor.get_peer().link, context.table.get_serial_number(), context.now.wall);
  TagHeader& header = *new (datagram.data) TagHeader(common_header);
  header.type = plan.type;
  header.queue_index = channel.peer_worker_index;
  header.timestamp_ns = context.now.wall.time_since_epoch().count();
  header.stream_id =
      make_stream_id(config_.worker_index, channel.neighbor.get_worker_count(), stream_number);
  header.sequence = position;
  plan.position = position;
  // The keys outlast the lease, so only a probe or an acknowledgement can go without a valid tag.
  if (key != nullptr)
    jobs_.emplace_back() = make_mac_job(*key, {datagram.data, datagram.size}, header.tag.data());
}

}  // namespace zanmere
