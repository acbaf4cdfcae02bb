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
  /// A packet with a `frame_index` stays in its frame, and the bytes before it are overwritten.
  void add_packet(const BatchContext& context, Channel& channel, unsigned path_index,
                  const StampedPacket& packet) {
    const std::uint16_t max_size = channel.outgoing.get_mtu_search().get_limit();
    BundlePath& path = channel.paths[path_index];
    if (kTagHeaderSize + kStampSize + packet.bytes.size() > max_size) [[unlikely]] {
      add_fragments(context, channel, path_index, packet);
    } else if (packet.frame_index != kNoFrame && bundler_.try_add_frame(path, packet)) {
      add_plan(channel, DatagramType::kData, path_index).stamped_packet =
          packet.bytes.data() - kStampSize;
    } else if (bundler_.add_packet(path, max_size, packet) == plans_.size()) {
      add_plan(channel, DatagramType::kData, path_index);
    }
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

  void send_batch(const BatchContext& context);
  /// Must follow each change of a neighbor's worker count.
  void invalidate_header_templates() noexcept { ++template_version_; }

 private:
  /// The datagrams that pass through each stage together. They fit the level 1 cache.
  static constexpr std::size_t kGroupSize = 32;

  /// What the bundler does not know about a datagram.
  struct Plan {
    Channel* channel = nullptr;
    /// For a packet in its own frame, and for a fragment: the start of the whole stamped packet.
    const std::uint8_t* stamped_packet = nullptr;
    DatagramType type{};
    std::uint8_t path_index = 0;
    bool is_size_probe = false;
    FragmentHeader fragment;
  };

  Plan& add_plan(Channel& channel, DatagramType type, unsigned path_index) {
    return plans_.append_item() = {.channel = &channel,
                                   .type = type,
                                   .path_index = static_cast<std::uint8_t>(path_index)};
  }
  Plan& add_datagram(Channel& channel, DatagramType type, unsigned path_index,
                     std::size_t payload_size, std::uint8_t traffic_class = 0);
  void add_fragments(const BatchContext& context, Channel& channel, unsigned path_index,
                     const StampedPacket& packet);

  void write_payload(const BatchContext& context, std::size_t index);
  /// Writes all of the header but the tag, records the datagram, and fills its `job`.
  void write_header(const BatchContext& context, const Plan& plan, const OutgoingDatagram& datagram,
                    MacJob& job);
  void fill_header_template(const BatchContext& context, Channel& channel,
                            std::uint64_t stream_number, StreamPosition position) const;
  /// Adds the datagram to its stream, and returns the value for `MacJob::copy`.
  std::uint8_t* record_datagram(BootTime now, const Plan& plan, const OutgoingDatagram& datagram);

  const ForwarderConfig& config_;
  NeighborTable& neighbors_;
  PacketPort& port_;
  ForwardingCounters& counters_;
  Bundler bundler_;
  /// The table's serial number and the epoch of the latest batch.
  std::pair<std::uint64_t, Epoch> key_version_;
  std::uint64_t template_version_ = 1;
  /// By the bundler's datagram index.
  BatchArray<Plan> plans_;
  /// The contents of the acknowledgements that are not written yet, in the order of their plans.
  GrowingRing<std::pair<IncomingStream*, AcknowledgementHeader>> acknowledgements_;
  std::array<MacJob, kGroupSize> jobs_;
};

}  // namespace zanmere
