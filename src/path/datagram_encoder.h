#pragma once

#include "path/forwarder_context.h"
#include "path/neighbor_table.h"

namespace zanmere {

/// Collects one batch of output for channels. `send_batch` then writes it into a port's buffers,
/// tags it and retains it.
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
  void add_packet(const BatchContext& context, Channel& channel, unsigned path_index,
                  const StampedPacket& packet) {
    const std::uint16_t max_size = channel.outgoing.get_mtu_search().get_limit();
    if (kTagHeaderSize + kStampSize + packet.bytes.size() > max_size) [[unlikely]] {
      add_fragments(context, channel, path_index, packet);
    } else {
      const std::size_t index = bundler_.add_packet(channel.paths[path_index], max_size, packet);
      if (index == plans_.size()) {
        plans_.emplace_back() = {&channel, DatagramType::kData,
                                 static_cast<std::uint8_t>(path_index)};
      }
      ++plans_[index].packet_count;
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
                           AcknowledgementHeader header);

  void send_batch(const BatchContext& context);

 private:
  /// What the bundler does not know about a datagram.
  struct Plan {
    Channel* channel;
    DatagramType type;
    std::uint8_t path_index;
    bool is_size_probe = false;
    /// A fragmented packet counts in its first fragment.
    std::uint16_t packet_count = 0;
    FragmentHeader fragment;
    /// For an acknowledgement other than a poll, the index in `acknowledgements_`.
    std::optional<std::uint16_t> acknowledgement_index;
    /// The whole stamped packet of a fragment.
    PooledBytes fragmented_packet;
    StreamPosition position = 0;
  };

  void add_fragments(const BatchContext& context, Channel& channel, unsigned path_index,
                     const StampedPacket& packet);
  void add_datagram(const Plan& plan, std::size_t payload_size, std::uint8_t traffic_class = 0);
  void write_payload(const BatchContext& context, std::size_t index);
  /// Writes all but the tag, for which it adds to `jobs_`.
  void write_header(const BatchContext& context, std::size_t index);
  void retain_datagram(Instant now, std::size_t index);

  const ForwarderConfig& config_;
  NeighborTable& neighbors_;
  PacketPort& port_;
  ForwardingCounters& counters_;
  Bundler bundler_;
  /// By the bundler's datagram index.
  std::vector<Plan> plans_;
  std::vector<std::pair<IncomingStream*, AcknowledgementHeader>> acknowledgements_;
  std::vector<MacJob> jobs_;
};

}  // namespace zanmere
