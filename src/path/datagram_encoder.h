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

  /// Splits a packet that exceeds the channel's MTU. Its bytes must stay valid until `send_batch`.
  /// A packet with a `frame_index` may stay in its frame, and the bytes before it are overwritten.
  void add_packet(const BatchContext& context, Channel& channel, unsigned path_index,
                  const StampedPacket& packet) {
    const std::uint16_t max_size = channel.outgoing.get_mtu_search().get_limit();
    if (kTagHeaderSize + kStampSize + packet.bytes.size() > max_size) [[unlikely]]
      return add_fragments(context, channel, path_index, packet);
    if (context.can_send_frames && packet.frame_index != kNoFrame &&
        !channel.header_template.has_planned_datagram)
      return add_frame(context, channel, path_index, packet);
    if (bundler_.add_packet(channel.paths[path_index], max_size, packet) != plans_.size()) return;
    add_plan(channel, DatagramType::kData, path_index);
    if (bundler_.is_full()) [[unlikely]]
      send_batch(context);
  }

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
  void invalidate_header_templates() noexcept { ++template_version_; }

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
    FragmentHeader fragment;
  };

  Plan& add_plan(Channel& channel, DatagramType type, unsigned path_index) {
    channel.header_template.has_planned_datagram = true;
    return plans_.append_item() = {.channel = &channel,
                                   .type = type,
                                   .path_index = static_cast<std::uint8_t>(path_index)};
  }
  Plan& add_datagram(Channel& channel, DatagramType type, unsigned path_index,
                     std::size_t payload_size, std::uint8_t traffic_class = 0);
  void add_fragments(const BatchContext& context, Channel& channel, unsigned path_index,
                     const StampedPacket& packet);

  /// Turns the frame of `packet` into a datagram, which then lacks only its tag.
  void add_frame(const BatchContext& context, Channel& channel, unsigned path_index,
                 const StampedPacket& packet) {
    MacJob& job = jobs_[frame_count_];
    OutgoingDatagram& datagram = frames_[frame_count_++];
    const std::span bytes(
        const_cast<std::uint8_t*>(packet.bytes.data()) - kStampSize - kTagHeaderSize,
        kTagHeaderSize + kStampSize + packet.bytes.size());
    const HeaderTemplate& source = get_header_template(context, channel);
    datagram.destination = source.destination;
    datagram.data = bytes.data();
    datagram.frame_index = packet.frame_index;
    datagram.size = bytes.size();
    datagram.source_port_index = source.source_port_indexes[path_index];
    datagram.traffic_class = get_traffic_class(packet.bytes);
    boost::endian::store_big_u64(&bytes[kTagHeaderSize], packet.stamp.bits);
    write_header(context, source, channel.outgoing.get_next_position(), bytes, job);
    record_packets(context.now.boot, channel, path_index, 1, job);
  }

  void write_payload(const BatchContext& context, std::size_t index);
  /// Writes all of the header but the tag, records the datagram, and fills its `job`.
  void finish_datagram(const BatchContext& context, const Plan& plan,
                       const OutgoingDatagram& datagram, MacJob& job);

  /// Returns the template for the next datagram of the channel's stream.
  [[nodiscard]] const HeaderTemplate& get_header_template(const BatchContext& context,
                                                          Channel& channel) const {
    const StreamPosition position = channel.outgoing.get_next_position();
    if (channel.header_template.version != template_version_ ||
        static_cast<std::uint32_t>(position) == 0) [[unlikely]]
      fill_header_template(context, channel, channel.outgoing.get_stream_number(), position,
                           channel.header_template);
    return channel.header_template;
  }
  void fill_header_template(const BatchContext& context, const Channel& channel,
                            std::uint64_t stream_number, StreamPosition position,
                            HeaderTemplate& output) const;
  /// Writes a header of type `kData` without a tag, and sets all of `job` but its copy.
  static void write_header(const BatchContext& context, const HeaderTemplate& source,
                           StreamPosition position, std::span<std::uint8_t> datagram, MacJob& job) {
    auto& header = *reinterpret_cast<TagHeader*>(datagram.data());
    job.key = source.key;
    job.message = datagram;
    job.tag = header.tag.data();
    std::memcpy(datagram.data(), source.header_start.data(), source.header_start.size());
    header.timestamp_ns = context.now.wall.time_since_epoch().count();
    header.stream_id = source.stream_id;
    header.sequence = position;
  }

  /// Adds the data datagram of `job` to its stream, and makes `job` retain the packets.
  void record_packets(BootTime now, Channel& channel, std::uint8_t path_index,
                      std::uint16_t packet_count, MacJob& job) {
    const std::uint16_t size = job.message.size();
    const std::uint16_t payload_size = size - kTagHeaderSize;
    std::uint8_t* copy = job.copy =
        retention_pool_.allocate_bytes(MacJob::kCopyOffset + payload_size).data;
    record_datagram(channel, {.send_time = now,
                              .packet_data = copy != nullptr ? copy + MacJob::kCopyOffset : nullptr,
                              .packet_data_size = copy != nullptr ? payload_size : std::uint16_t{0},
                              .size = size,
                              .packet_count = packet_count,
                              .path_index = path_index});
  }
  void record_datagram(Channel& channel, const SentDatagram& datagram) {
    OutgoingStream& stream = channel.outgoing;
    if (!stream.get_oldest_send_time() ||
        stream.get_mtu_search().needs_request(datagram.size, datagram.send_time)) [[unlikely]]
      activate_channel(channel, datagram.size, datagram.send_time);
    stream.add_datagram(datagram);
    channel.header_template.budget->add_unacknowledged_packets(datagram.packet_count);
    channel.neighbor.limiter.record_transmissions(datagram.packet_count);
  }
  /// Starts the timeout of a datagram of `size`, and the MTU search if it needs one.
  void activate_channel(Channel& channel, std::size_t size, BootTime now);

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
  /// The datagrams in their own frames. They use `jobs_` until they are sent.
  std::size_t frame_count_ = 0;
  std::array<OutgoingDatagram, kFrameGroupSize> frames_;
  std::array<MacJob, kFrameGroupSize> jobs_;
};

}  // namespace zanmere
