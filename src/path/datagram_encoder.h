#pragma once

#include "path/forwarder_context.h"
#include "path/neighbor_table.h"

namespace zanmere {

/// Collects one batch of output for channels. `send_batch` then runs the pipeline's last stages,
/// which write it into the port's buffers, tag it and retain it.
class DatagramEncoder {
 public:
  /// All arguments must outlive the encoder.
  DatagramEncoder(const ForwarderConfig& config, NeighborTable& neighbors, PacketPort& port,
                  ForwardingCounters& counters)
      : config_(config),
        neighbors_(neighbors),
        port_(port),
        counters_(counters),
        bundler_(kTagHeaderSize, config.use_bundles) {}
  DatagramEncoder(const DatagramEncoder&) = delete;

  /// Splits a packet that exceeds the channel's MTU. Its bytes must stay valid until `send_batch`.
  void add_packet(const BatchContext& context, Channel& channel, unsigned path_index,
                  const StampedPacket& packet) {
    if (!channel.can_carry_packet(packet)) [[unlikely]]
      return add_fragments(context, channel, path_index, packet);
    const std::uint16_t max_size = channel.outgoing.get_mtu_search().get_limit();
    if (bundler_.add_packet(channel.paths[path_index], max_size, packet) != plans_.size()) return;
    add_plan(channel, DatagramType::kData, path_index);
    if (bundler_.is_full()) [[unlikely]]
      send_batch(context);
  }
  /// Turns the frame of `packet` into a datagram on its flow's path. That overwrites the bytes
  /// before the packet. Returns false if the packet needs `add_packet` instead.
  [[nodiscard]] bool try_add_frame(const BatchContext& context, Channel& channel,
                                   const StampedPacket& packet) {
    if (!context.can_send_frames || packet.frame_index == kNoFrame) return false;
    const FrameQuota& quota = channel.frame_quota;
    const std::size_t size = packet.measure_datagram();
    if ((quota.datagram_count == 0 || size > quota.max_size ||
         !retention_pool_.has_reserved_bytes(size)) &&
        !try_grant_quota(context, channel, packet)) [[unlikely]]
      return false;
    add_frame(context, channel, packet);
    return true;
  }

  /// Adds the stamped packet `whole` in fragments. A redundant copy uses the size that every path
  /// carries, is not retained, and must follow a packet of the same channel.
  void split_packet(const BatchContext& context, Channel& channel, unsigned path_index,
                    const PooledBytes& whole, bool is_redundant);

  /// Adds an empty probe or, with a `size`, one of the MTU search.
  void add_probe(const BatchContext& context, Channel& channel, unsigned path_index,
                 std::optional<std::uint16_t> size = std::nullopt);
  /// Unlike a probe, a poll bypasses the peer's data queue, so an overloaded peer answers it too.
  void add_poll(const BatchContext& context, Channel& channel, unsigned path_index);
  /// `channel` must record no datagram before `send_batch`. `header` needs only its
  /// `retention_time`, `sibling_report` and `is_congested`.
  void add_acknowledgement(const BatchContext& context, Channel& channel, IncomingStream& stream,
                           AcknowledgementHeader header, unsigned path_rotation);

  /// Sends the packets that have stayed in their frames. It must follow each group of frames.
  void send_frames(const BatchContext& context);
  void send_batch(const BatchContext& context);
  /// Must follow each change of the table, the epoch, or a neighbor's worker count.
  void invalidate_header_templates() noexcept {
    ++template_version_;
    neighbors_.revoke_frame_quotas();
  }

 private:
  /// The bundles that pass through each stage together. They and their packets fit the level 1
  /// cache.
  static constexpr std::size_t kPlanGroupSize = kFrameGroupSize / 2;

  /// What the bundler does not know about a datagram.
  struct Plan {
    Channel* channel = nullptr;
    /// For a fragment: the start of the whole stamped packet.
    std::uint8_t* stamped_packet = nullptr;
    DatagramType type{};
    std::uint8_t path_index = 0;
    bool is_size_probe = false;
    /// This fragment's record owns `stamped_packet`.
    bool is_retained = false;
    FragmentHeader fragment;
  };

  Plan& add_plan(Channel& channel, DatagramType type, unsigned path_index) {
    channel.frame_quota.datagram_count = 0;
    channel.frame_quota.is_blocked = true;
    return plans_.append_item() = {.channel = &channel,
                                   .type = type,
                                   .path_index = static_cast<std::uint8_t>(path_index)};
  }
  Plan& add_datagram(Channel& channel, DatagramType type, unsigned path_index,
                     std::size_t payload_size, std::uint8_t traffic_class = 0);
  void add_fragments(const BatchContext& context, Channel& channel, unsigned path_index,
                     const StampedPacket& packet);

  bool try_grant_quota(const BatchContext& context, Channel& channel, const StampedPacket& packet);
  /// Uses the quota and the reserved memory. It calls nothing, so its values stay in registers.
  void add_frame(const BatchContext& context, Channel& channel,
                 const StampedPacket& packet) noexcept {
    const std::size_t size = packet.measure_datagram();
    const std::span bytes(
        const_cast<std::uint8_t*>(packet.bytes.data()) - kStampSize - kTagHeaderSize, size);
    const std::size_t path_slot = (packet.flow_hash >> 8) % kMaxPathCount;
    FrameQuota& quota = channel.frame_quota;
    --quota.datagram_count;
    OutgoingDatagram& datagram = *frames_end_++;
    datagram.destination = quota.destination;
    datagram.data = bytes.data();
    datagram.frame_index = packet.frame_index;
    datagram.size = size;
    datagram.source_port_index = quota.source_port_indexes[path_slot];
    datagram.traffic_class = get_traffic_class(packet.bytes);
    boost::endian::store_big_u64(&bytes[kTagHeaderSize], packet.stamp.bits);
    MacJob& job = *frame_jobs_end_++;
    write_header(context, channel.header_template, DatagramType::kData,
                 channel.outgoing.get_next_position(), bytes, job);
    retain_payload(
        size, job,
        record_datagram(context.now.boot, channel, size, quota.path_indexes[path_slot], 1));
  }

  void write_payload(const BatchContext& context, std::size_t index);
  /// Writes all of the header but the tag, records the datagram, and fills its `job`.
  void finish_datagram(const BatchContext& context, const Plan& plan,
                       const OutgoingDatagram& datagram, MacJob& job);

  /// Makes the template current, and starts the timeout and the MTU search, for a datagram of
  /// `size`. Returns for how many datagrams that suffices.
  std::uint32_t prepare_channel(const BatchContext& context, Channel& channel, std::size_t size);
  void fill_header_template(const BatchContext& context, const Channel& channel,
                            std::uint64_t stream_number, StreamPosition position,
                            HeaderTemplate& output) const;
  /// Writes a header without a tag, and sets all of `job` but its copy.
  static void write_header(const BatchContext& context, const HeaderTemplate& source,
                           DatagramType type, StreamPosition position,
                           std::span<std::uint8_t> datagram, MacJob& job) {
    auto& header = *reinterpret_cast<TagHeader*>(datagram.data());
    job.key = source.key;
    job.message = datagram;
    job.tag = header.tag.data();
    std::memcpy(datagram.data(), source.header_start.data(), source.header_start.size());
    header.type = type;
    header.timestamp_ns = context.now.wall.time_since_epoch().count();
    header.stream_id = source.stream_id;
    header.sequence = position;
  }

  /// Makes `job` copy the payload of its datagram for `record`. Requires `size` reserved bytes.
  void retain_payload(std::size_t size, MacJob& job, SentDatagram& record) noexcept {
    std::uint8_t* copy =
        retention_pool_.allocate_reserved_bytes(size - kTagHeaderSize + MacJob::kCopyOffset);
    job.copy = copy;
    record.packet_data = copy + MacJob::kCopyOffset;
    record.packet_data_size = size - kTagHeaderSize;
  }
  static SentDatagram& record_datagram(BootTime now, Channel& channel, std::uint16_t size,
                                       std::uint8_t path_index,
                                       std::uint16_t packet_count) noexcept {
    channel.header_template.budget->add_unacknowledged_packets(packet_count);
    channel.neighbor.limiter.record_transmissions(packet_count);
    SentDatagram& record = channel.outgoing.add_datagram(now, size, path_index);
    record.packet_count = packet_count;
    return record;
  }

  const ForwarderConfig& config_;
  NeighborTable& neighbors_;
  BlockPool& retention_pool_ = neighbors_.get_retention_pool();
  PacketPort& port_;
  ForwardingCounters& counters_;
  Bundler bundler_;
  std::uint32_t template_version_ = 1;
  /// By the bundler's datagram index.
  BatchArray<Plan> plans_;
  /// The contents of the acknowledgements that are not written yet, in the order of their plans.
  GrowingRing<std::pair<IncomingStream*, AcknowledgementHeader>> acknowledgements_;
  std::array<MacJob, kFrameGroupSize> jobs_;
  /// The datagrams in their own frames. They use `jobs_` until they are sent.
  std::array<OutgoingDatagram, kFrameGroupSize> frames_;
  OutgoingDatagram* frames_end_ = frames_.data();
  MacJob* frame_jobs_end_ = jobs_.data();
};

}  // namespace zanmere
