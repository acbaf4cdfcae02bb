#pragma once

#include "forward/datagram_sealer.h"
#include "forwarding/role_topology.h"
#include "lab/load/scenario.h"
#include "packet_io/udp/datagram_layout.h"
#include "path/delivery/reassembler.h"
#include "path/encoding/bundler.h"
#include "path/stream/incoming_streams.h"

namespace zanmere {

/// Lets the generator and the sink stand in for peer routers: it bundles and tags what they send,
/// and verifies and acknowledges what they receive. A resent packet counts as lost.
class PeerEncapsulator final : public Encapsulator {
 public:
  /// Without `has_tags`, it uses the format of `UntaggedRouter`.
  PeerEncapsulator(std::shared_ptr<const RoleTopology> topology, bool has_tags);

  void write_packets(std::span<const NetworkPorts> ports, std::size_t lane_index,
                     std::span<const BurstPacket> packets, DatagramWriter& writer) override;
  void extract_packets(std::uint32_t destination_index, std::span<const Frame> datagrams,
                       std::vector<ByteView>& packets) override;
  void poll(DatagramWriter& writer) override;

 private:
  /// The exchange between one neighbor and one worker of a tested router.
  struct Session {
    DatagramSealer sealer;
    KeyCache keys;
    BundlePath path;
    IncomingStreams incoming;
    BootTime acknowledgement_time;
    /// This thread may see only a part of the stream, so it cannot just count the datagrams.
    std::uint32_t acknowledged_interval = 0;
  };

  [[nodiscard]] Session& get_session(std::size_t neighbor_index, std::size_t router_index,
                                     std::size_t worker_index);
  /// Keeps the order of the packets, as the wire from many peers would.
  void write_single_packets(std::span<const BurstPacket> packets, DatagramWriter& writer);
  /// Returns false if the datagram is invalid.
  bool extract_tagged_packets(std::uint32_t neighbor_index, ByteView datagram, Instant now,
                              std::vector<ByteView>& packets);
  static void accept_payload(Session& session, const TagHeader& header, ByteView payload,
                             Instant now, std::vector<ByteView>& packets);

  std::shared_ptr<const RoleTopology> topology_;
  bool has_tags_;
  std::size_t worker_count_;
  std::uint16_t max_datagram_size_;
  /// By neighbor index. Empty for a member's own network.
  std::vector<std::vector<Session>> sessions_;
  Reassembler reassembler_;
  /// The time of the first call of `extract_packets` since `poll`.
  std::optional<Instant> receive_time_;
  Bundler bundler_;
  DatagramLayout layout_;
  /// By the bundler's path index.
  std::vector<Session*> batch_sessions_;
  std::uint32_t stamp_counter_;
};

}  // namespace zanmere
