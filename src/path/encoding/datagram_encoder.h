#pragma once

#include "path/encoding/frame_encoder.h"

namespace zanmere {

/// From this version on, the parts of a split packet share datagrams with other packets.
constexpr ProtocolVersion kPacketPartVersion = 5;

/// Collects one batch of bundles, fragments, probes and acknowledgements. `send_batch` then runs
/// the pipeline's last stages, which write it into the port's buffers, tag it and retain it.
class DatagramEncoder {
 public:
  /// All arguments must outlive the encoder.
  DatagramEncoder(const ForwarderConfig& config, StreamWriter& writer, FrameEncoder& frames,
                  PacketPort& port, ForwardingCounters& counters)
      : config_(config),
        writer_(writer),
        frames_(frames),
        port_(port),
        counters_(counters),
        bundler_(kTagHeaderSize, config.use_bundles) {}

  /// Splits a packet that exceeds the channel's MTU. Its bytes must stay valid until `send_batch`.
  /// With `is_best_effort`, a whole packet's datagram has its ECN bits, but the DSCP value 0.
  void add_packet(const BatchContext& context, Channel& channel, unsigned path_index,
                  const StampedPacket& packet, bool is_best_effort = false) {
    if (packet.stamp.get_resend_count() > 0) [[unlikely]] {
      channel.neighbor.class_streams.record_resend(
          channel.peer_worker_index, channel.outgoing.get_next_position(), context.now.boot);
      if (packet.measure_datagram() > get_size_limit(channel, packet))
        return split_packet(context, channel, path_index, packet);
    }
    if (!channel.can_carry_packet(packet)) [[unlikely]]
      return split_packet(context, channel, path_index, packet);
    const std::uint16_t max_size = channel.outgoing.get_mtu_search().get_limit();
    const std::uint8_t traffic_class =
        get_traffic_class(packet.bytes) & (is_best_effort ? 3 : 0xff);
    if (bundler_.add_packet(channel.paths[path_index], max_size, packet, traffic_class) !=
        plans_.size())
      return;
    add_plan(channel, DatagramType::kData, path_index);
    if (bundler_.is_full()) [[unlikely]]
      send_batch(context);
  }
  /// Adds the stamped packet `whole` in fragments of `MtuSearch::get_safe_limit`. It is not
  /// retained, and must follow a packet of the same channel.
  void add_redundant_copy(const BatchContext& context, Channel& channel, unsigned path_index,
                          const PooledBytes& whole);

  /// Adds an empty probe or, with a `size`, one of the MTU search.
  void add_probe(const BatchContext& context, Channel& channel, unsigned path_index,
                 std::optional<std::uint16_t> size = std::nullopt);
  /// Adds a probe with `record`.
  void add_challenge_record(const BatchContext& context, Channel& channel,
                            const ChallengeRecord& record);
  /// Unlike a probe, a poll bypasses the peer's data queue, so an overloaded peer answers it too.
  void add_poll(const BatchContext& context, Channel& channel, unsigned path_index);
  /// Sends this router's nonce without an acknowledgement. The peer does not answer.
  void add_nonce(const BatchContext& context, Channel& channel);
  /// Sends optional `records` in the same way.
  void add_records(const BatchContext& context, Channel& channel, ByteView records);
  /// `channel` must record no datagram before `send_batch`. `header` needs only its
  /// `retention_time`, `sibling_report` and `is_congested`. Optional `records` follow it.
  void add_acknowledgement(const BatchContext& context, Channel& channel, IncomingStream& stream,
                           AcknowledgementHeader header, unsigned path_rotation, ByteView records);

  void send_batch(const BatchContext& context);

 private:
  /// The bundles that pass through each stage together. They and their packets fit the level 1
  /// cache.
  static constexpr std::size_t kPlanGroupSize = kFrameGroupSize / 2;

  [[nodiscard]] static std::size_t get_size_limit(Channel& channel,
                                                  const StampedPacket& packet) noexcept {
    // A full queue explains the losses, and would drop some fragment of most packets.
    const unsigned loss_count = channel.neighbor.quality.has_full_queue()
                                    ? 0
                                    : packet.stamp.get_resend_count() % kRewoundResendCount;
    return channel.outgoing.get_mtu_search().get_resend_limit(loss_count);
  }

  /// What the bundler does not know about a datagram.
  struct Plan {
    Channel* channel = nullptr;
    /// For a fragment: the start of the whole stamped packet.
    std::uint8_t* stamped_packet = nullptr;
    DatagramType type{};
    std::uint8_t path_index = 0;
    bool is_size_probe = false;
    /// This fragment's record stands for the whole packet.
    bool awaits_acknowledgement = false;
    /// That record also owns `stamped_packet`.
    bool is_retained = false;
    /// The datagram is identical to the previous one, and has no record.
    bool is_repetition = false;
    FragmentHeader fragment;
    ChallengeRecord challenge;
    /// The elements of `split_packets_` that have a part in this data datagram. One may continue or
    /// end here, and then another may start.
    std::uint8_t part_count = 0;
    std::array<std::uint16_t, 2> packet_indexes{};
    /// The size of those parts with their headers.
    std::uint16_t parts_size = 0;
  };

  /// A packet whose parts share their datagrams.
  struct SplitPacket {
    /// That of the next part to write.
    PartHeader header;
    Stamp stamp;
    const std::uint8_t* data = nullptr;
    /// The record of the packet owns it. It is null if the retention pool is exhausted.
    std::uint8_t* retained_copy = nullptr;
  };

  Plan& add_plan(Channel& channel, DatagramType type, unsigned path_index) {
    channel.frame_quota.datagram_count = 0;
    channel.frame_quota.is_blocked = true;
    // GCC would build a temporary on the stack, whose loads wait for all earlier stores.
    Plan& plan = *std::construct_at(&plans_.append_item());
    plan.channel = &channel;
    plan.type = type;
    plan.path_index = path_index;
    return plan;
  }
  Plan& add_datagram(Channel& channel, DatagramType type, unsigned path_index,
                     std::size_t payload_size, std::uint8_t traffic_class = 0);
  void split_packet(const BatchContext& context, Channel& channel, unsigned path_index,
                    const StampedPacket& packet);
  /// Fills the newest datagram of the path, and further ones, with `packet`.
  void add_parts(Channel& channel, unsigned path_index, const StampedPacket& packet,
                 const PooledBytes& copy);
  void add_fragments(Channel& channel, unsigned path_index, const StampedPacket& packet,
                     const PooledBytes& copy);
  /// Returns the plan of the first fragment. Each fragment is sent up to `max_copy_count` times.
  Plan& plan_fragments(Channel& channel, unsigned path_index, std::span<std::uint8_t> whole,
                       std::size_t max_datagram_size, unsigned max_copy_count = 1);

  void write_payload(std::size_t index);
  /// Writes all of the header but the tag, records the datagram, and fills its `job`.
  void finish_datagram(const BatchContext& context, const Plan& plan,
                       const OutgoingDatagram& datagram, MacJob& job);

  /// Writes the parts in `datagram`, and records each packet that starts there.
  void finish_parts(const BatchContext& context, const Plan& plan,
                    const OutgoingDatagram& datagram);

  const ForwarderConfig& config_;
  StreamWriter& writer_;
  FrameEncoder& frames_;
  PacketPort& port_;
  ForwardingCounters& counters_;
  Bundler bundler_;
  /// By the bundler's datagram index.
  BatchArray<Plan> plans_;
  BatchArray<SplitPacket> split_packets_;
  /// The records of the acknowledgements in the order of their plans, and the next one to write.
  Bytes acknowledgements_;
  std::size_t acknowledgement_offset_ = 0;
  /// The split packets of this batch for which the retention pool had no memory.
  std::vector<Bytes> unretained_packets_;
  std::array<MacJob, kPlanGroupSize> jobs_;
};

}  // namespace zanmere
