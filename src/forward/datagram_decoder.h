#pragma once

#include "path/path_manager.h"
#include "path/reassembler.h"

namespace zanmere {

/// The packets of some frames, whose addresses are looked up together.
struct ReceivedPackets {
  struct Details {
    /// Valid for a tagged packet only, like `sender`.
    Stamp stamp;
    FrameIndex frame_index = kNoFrame;
    const Neighbor* sender = nullptr;

    [[nodiscard]] bool is_tagged() const noexcept { return stamp.has_flag(Stamp::kMarker); }
  };

  void add_packet(ByteView packet, const Details& packet_details) {
    bytes.emplace_back() = packet;
    details.emplace_back() = packet_details;
  }

  /// They refer to mutable memory.
  std::vector<ByteView> bytes;
  std::vector<Details> details;
};

/// Turns received frames into packets. It verifies tagged datagrams, and passes on what they say
/// about paths (docs/protocol.md).
class DatagramDecoder {
 public:
  /// Frames whose tags are verified together. They fit the level 1 cache.
  static constexpr std::size_t kMaxFrameCount = 16;

  /// All arguments must outlive the decoder.
  DatagramDecoder(const ForwarderConfig& config, PathManager& paths, ForwardingCounters& counters)
      : config_(config), paths_(paths), counters_(counters) {}

  /// Adds the packets of at most `kMaxFrameCount` frames, from `first_index` on, to `packets`. They
  /// are valid until `PathManager::send_batch`.
  void decode_frames(const BatchContext& context, const FrameBatch& batch, FrameIndex first_index,
                     ReceivedPackets& packets);

  /// Call it every few seconds.
  void release_idle_resources() { reassembler_.free_if_idle(); }

 private:
  /// A frame whose header is valid, or a bare one.
  struct Claim {
    FrameIndex frame_index;
    /// Null for a bare frame.
    Neighbor* sender;
    MacTag expected_tag;
  };

  /// Returns null if it drops the datagram. Otherwise sets `key`.
  Neighbor* check_header(const BatchContext& context, ByteView datagram, const MacKey*& key);
  void accept_bare_frame(const BatchContext& context, Origin origin, const Frame& frame,
                         FrameIndex index, ReceivedPackets& packets);
  /// Requires a verified tag. Returns why the datagram, or its remainder, is dropped.
  [[nodiscard]] std::optional<DropReason> accept_datagram(const BatchContext& context,
                                                          Neighbor& sender, const Frame& frame,
                                                          FrameIndex index,
                                                          ReceivedPackets& packets);
  /// Returns the rest of `payload`.
  ByteView accept_packets(const BatchContext& context, const Neighbor& sender, const Frame& payload,
                          FrameIndex index, ReceivedPackets& packets);

  const ForwarderConfig& config_;
  PathManager& paths_;
  ForwardingCounters& counters_;
  Reassembler reassembler_;
  std::array<MacJob, kMaxFrameCount> jobs_;
};

}  // namespace zanmere
