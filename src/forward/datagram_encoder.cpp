#include "forward/datagram_encoder.h"

#include <boost/container/static_vector.hpp>

#include "base/cache.h"
#include "forward/sibling_reporting.h"

namespace zanmere {
namespace {

/// Datagrams that are written and then tagged together. They fit the level 1 cache, and a MAC that
/// directly followed its datagram's copy would wait for those stores to complete.
constexpr std::size_t kGroupSize = 16;

/// Only the acknowledgements of a slow channel without loss are piggybacked on data, and so share
/// its queue.
constexpr std::uint32_t kMaxPiggybackedDatagramCount = 8;

constexpr std::size_t kPrefetchDistance = 4;

/// Also copies the end of the header before `packets`, to get whole units.
PooledBytes retain_packets(ByteView packets, BlockPool& pool) {
  const std::uint32_t padding_size = -packets.size() % kUncachedCopyUnit;
  const PooledBytes copy = pool.allocate_bytes(padding_size + packets.size());
  if (copy.data == nullptr) return copy;
  copy_without_caching({packets.data() - padding_size, copy.size}, copy.data);
  return {copy.data + padding_size, copy.size - padding_size, copy.block_index};
}

void mark_acknowledged(Channel& channel, BootTime now) {
  channel.unacknowledged_count = 0;
  channel.acknowledgement_deadline = BootTime::max();
  channel.last_acknowledgement_time = now;
}

}  // namespace

void DatagramEncoder::add_fragments(const BatchContext& context, Channel& channel,
                                    unsigned path_index, const StampedPacket& packet) {
  const bool is_counted = packet.stamp.get_resend_count() != Stamp::kRedundantCopy;
  const PooledBytes whole = copy_stamped_packet(packet, neighbors_.retention_pool);
  if (whole.data == nullptr) return counters_.count_drops(DropReason::kSendFailed, is_counted);
  counters_.fragmented_count.add(1);
  MtuSearch& search = channel.outgoing.get_mtu_search();
  search.request_search(context.now.boot);
  const std::size_t max_size = search.get_limit() - kTagHeaderSize - sizeof(FragmentHeader);
  Plan plan{.channel = &channel,
            .type = DatagramType::kFragment,
            .path_index = static_cast<std::uint8_t>(path_index),
            .packet_count = is_counted,
            .fragment = {static_cast<std::uint16_t>(whole.size), 0,
                         static_cast<std::uint8_t>((whole.size + max_size - 1) / max_size)},
            .fragmented_packet = whole};
  for (; plan.fragment.index < plan.fragment.count; ++plan.fragment.index) {
    add_datagram(plan, sizeof(FragmentHeader) + plan.fragment.get_size(),
                 get_traffic_class(packet.bytes));
  }
}

void DatagramEncoder::add_test(const BatchContext& context, Channel& channel, unsigned path_index,
                               std::optional<std::uint16_t> size) {
  add_datagram(
      {&channel, DatagramType::kTest, static_cast<std::uint8_t>(path_index), size.has_value()},
      size.value_or(kTagHeaderSize) - kTagHeaderSize);
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_poll(const BatchContext& context, Channel& channel, unsigned path_index) {
  add_datagram({&channel, DatagramType::kAcknowledgement, static_cast<std::uint8_t>(path_index)},
               0);
  if (bundler_.is_full()) send_batch(context);
}

void DatagramEncoder::add_acknowledgement(const BatchContext& context, Channel& channel,
                                          IncomingStream& stream) {
  const std::uint8_t path_index = channel.outgoing.select_path(channel.acknowledgement_count++,
                                                               channel.neighbor.get_path_count());
  add_datagram({.channel = &channel,
                .type = DatagramType::kAcknowledgement,
                .path_index = path_index,
                .acknowledged_stream = &stream},
               stream.measure_acknowledgement());
  mark_acknowledged(channel, context.now.boot);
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
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    piggyback_acknowledgement(now.boot, plans_[index], datagrams[index]);
  }
  port_.allocate_datagrams(datagrams);

  boost::container::static_vector<MacJob, kGroupSize> jobs;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    const OutgoingDatagram& datagram = datagrams[index];
    // A single packet may be in its buffer already.
    if (const std::size_t next = index + kPrefetchDistance;
        next < datagrams.size() && datagrams[next].packet_count > 1) {
      prefetch_bytes</*kIsWrite=*/true>({datagrams[next].data, datagrams[next].size});
    }
    const Plan& plan = plans_[index];
    Channel& channel = *plan.channel;
    Neighbor& neighbor = channel.neighbor;
    const PooledBytes packets = write_payload(context, index);
    const StreamPosition position = write_header(now.wall, plan, datagram.data);
    // The keys outlast the lease, so only a test or an acknowledgement can go without a valid tag.
    if (const MacKey* key = neighbor.keys.find_sending_key(neighbor.peer->link, now.wall)) {
      jobs.push_back(make_mac_job(*key, {datagram.data, datagram.size},
                                  datagram.data + offsetof(TagHeader, tag)));
    }
    if (jobs.size() == kGroupSize || index + 1 == datagrams.size()) {
      compute_tags({jobs.data(), jobs.size()});
      jobs.clear();
    }
    if (plan.type == DatagramType::kAcknowledgement || plan.fragment.index > 0) continue;

    MtuSearch& search = channel.outgoing.get_mtu_search();
    if (search.is_large(datagram.size)) search.request_search(now.boot);
    if (search.is_round_due() && !channel.outgoing.is_down()) [[unlikely]] {
      neighbors_.activate_channel(channel, now.boot);
    } else if (neighbor.has_member_siblings && plan.packet_count > 0) {
      neighbors_.activate_channel(channel, now.boot + neighbor.quality.get_late_threshold());
    } else if (!channel.outgoing.get_oldest_send_time()) {
      neighbors_.activate_channel(channel, now.boot + neighbor.quality.get_timeout());
    }
    channel.outgoing.record_datagram({position, now.boot, packets, datagram.size, plan.packet_count,
                                      plan.path_index, plan.is_size_test});
    neighbor.route->budget.add_unacknowledged_packets(plan.packet_count);
  }
  port_.send_datagrams(datagrams);
  bundler_.clear();
  plans_.clear();
}

void DatagramEncoder::piggyback_acknowledgement(BootTime now, Plan& plan,
                                                OutgoingDatagram& datagram) {
  if (plan.type != DatagramType::kData) return;
  Channel& channel = *plan.channel;
  channel.last_data_time = now;
  if (now < channel.last_acknowledgement_time + kMaxAcknowledgementDelay / 2 ||
      channel.unacknowledged_count > kMaxPiggybackedDatagramCount ||
      channel.unacknowledged_count == 0 || channel.neighbor.quality.get_share(now) < kFullShare) {
    return;
  }
  for (IncomingStream& stream : channel.incoming.get_streams()) {
    // The packets of the current batch have not been sent on yet.
    if (stream.get_unacknowledged_count() != channel.unacknowledged_count ||
        stream.get_arrival_time() >= now ||
        datagram.size + stream.measure_acknowledgement() > datagram.max_size) {
      continue;
    }
    datagram.size += stream.measure_acknowledgement();
    plan.acknowledged_stream = &stream;
    return mark_acknowledged(channel, now);
  }
}

PooledBytes DatagramEncoder::write_payload(const BatchContext& context, std::size_t index) {
  const OutgoingDatagram& datagram = bundler_.get_datagrams()[index];
  const Plan& plan = plans_[index];
  std::uint8_t* output = datagram.data + kTagHeaderSize;
  if (plan.type == DatagramType::kFragment) [[unlikely]] {
    const FragmentHeader& fragment = plan.fragment;
    std::memcpy(output, &fragment, sizeof fragment);
    std::memcpy(output + sizeof fragment,
                plan.fragmented_packet.data + fragment.get_offset(fragment.index),
                fragment.get_size());
    return plan.fragmented_packet;
  }
  PooledBytes retained;
  if (plan.type == DatagramType::kData) {
    const ByteView packets = bundler_.write_packets(index);
    retained = retain_packets(packets, neighbors_.retention_pool);
    output += packets.size();
  }
  if (IncomingStream* stream = plan.acknowledged_stream) {
    const std::size_t size = stream->measure_acknowledgement();
    const std::int16_t clock_step_ms = std::clamp<std::int64_t>(
        context.clock_step / std::chrono::milliseconds(1), INT16_MIN, INT16_MAX);
    stream->write_acknowledgement(
        {.is_ready = context.is_ready,
         .worker_count = static_cast<std::uint8_t>(config_.worker_count),
         .clock_step_ms = clock_step_ms,
         .flight_time = neighbors_.flight_times[plan.channel->neighbor.peer->get_group_index()],
         .sibling_report = make_sibling_report(context, *plan.channel),
         .is_congested = context.table.is_border() &&
                         neighbors_.congestion_detector.is_congested(context.now.boot)},
        context.now.boot, output);
    output += size;
  }
  std::fill(output, datagram.data + datagram.size, std::uint8_t{0});
  return retained;
}

StreamPosition DatagramEncoder::write_header(WallTime now, const Plan& plan,
                                             std::uint8_t* output) const {
  Channel& channel = *plan.channel;
  const bool is_acknowledgement = plan.type == DatagramType::kAcknowledgement;
  const StreamPosition position = is_acknowledgement ? channel.neighbor.acknowledgement_position++
                                                     : channel.outgoing.take_position();
  const std::uint64_t stream_number =
      (position >> 32) + (is_acknowledgement ? channel.neighbor.acknowledgement_stream_number
                                             : channel.outgoing.get_stream_number());
  // A copy of a new header would wait until all earlier stores have reached the cache.
  TagHeader& header = *new (output) TagHeader(
      make_tag_header(channel.neighbor.peer->link, plan.type, channel.peer_worker_index, now));
  header.stream_id =
      make_stream_id(config_.worker_index, channel.neighbor.worker_count, stream_number);
  header.sequence = position;
  return position;
}

}  // namespace zanmere
