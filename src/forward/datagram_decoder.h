#pragma once

#include "forward/group_lines.h"
#include "forward/packet_group.h"
#include "forward/signal_port.h"
#include "forward/stream_index.h"
#include "path/delivery/reassembler.h"
#include "path/path_manager.h"

namespace zanmere {

/// The pipeline's first three stages, which turn frames into packets (docs/protocol.md).
///
/// The first two only read. A datagram that is forged or replayed therefore changes no state of a
/// peer, causes no output, and costs neither an address lookup nor a second MAC.
class DatagramDecoder {
 public:
  /// `index_secret` and `first_nonce` must be random, and peers learn the latter. The other
  /// arguments must outlive the decoder.
  DatagramDecoder(const ForwarderConfig& config, std::uint64_t index_secret,
                  std::uint64_t first_nonce, PathManager& paths, ForwardingCounters& counters)
      : config_(config),
        paths_(paths),
        counters_(counters),
        streams_(index_secret),
        first_nonce_(first_nonce) {}

  /// Adds the packets of `frames` to `packets`. They are at most `kFrameGroupSize` frames of
  /// `batch`.
  void decode_frames(const BatchContext& context, const FrameBatch& batch,
                     std::span<const Frame> frames, GroupLines& lines, PacketGroup& packets);

  [[nodiscard]] SignalPort& get_signal_port() noexcept { return signal_port_; }

  /// Ends the validity of the packets that were joined from parts.
  void finish_batch() { reassembler_.release_packets(); }
  /// Call it every second.
  void release_idle_resources() { reassembler_.expire_packets(); }

 private:
  /// A datagram whose header is valid.
  struct Claim {
    [[nodiscard]] bool has_valid_tag() const noexcept {
      return are_tags_equal(expected_tag.data(), load_tag_header(frame.get_bytes()).tag.data());
    }

    const StreamRecord* record;
    Frame frame;
    FrameIndex frame_index;
    MacTag expected_tag;
  };

  /// Fills `claims_` and `jobs_`, and returns their length. Bare frames go straight to `packets`.
  std::size_t check_headers(const BatchContext& context, const FrameBatch& batch,
                            std::span<const Frame> frames, PacketGroup& packets);
  /// Drops the replays among the first `count` claims without verifying their tags. Returns the
  /// number of the others, which it moves to the front.
  std::size_t remove_replays(const BatchContext& context, std::size_t count);
  void record_replay(const BatchContext& context, const Frame& frame);
  /// The slow way to fill `record`, for a header that `streams_` lacks. Returns false after
  /// dropping the datagram.
  bool find_sender(const BatchContext& context, ByteView datagram, StreamRecord& record);
  void accept_bare_frame(const BatchContext& context, const FrameBatch& batch, const Frame& frame,
                         PacketGroup& packets);

  void accept_datagrams(const BatchContext& context, std::span<Claim> claims, PacketGroup& packets);
  /// Accepts a datagram that has a valid tag, continues a busy stream, and is one packet without a
  /// congestion mark. For any other, it returns false and changes nothing.
  [[nodiscard]] static bool try_accept_single_packet(const BatchContext& context,
                                                     const Claim& claim, PacketGroup& packets);
  /// Accepts or drops any datagram.
  void accept_datagram(const BatchContext& context, const Claim& claim, PacketGroup& packets);
  // These three return why the datagram is dropped.
  /// Removes the parts from the start of `payload`, and adds the packets that they complete.
  [[nodiscard]] std::optional<DropReason> accept_parts(const BatchContext& context,
                                                       const Claim& claim, ByteView& payload,
                                                       PacketGroup& packets);
  [[nodiscard]] std::optional<DropReason> accept_part(const BatchContext& context,
                                                      const Claim& claim, const PacketPart& part,
                                                      PacketGroup& packets);
  /// After a drop, the caller must remove the added packets.
  [[nodiscard]] std::optional<DropReason> accept_payload(
      const BatchContext& context, StreamRecord& record, const TagHeader& header,
      const Frame& payload, FrameIndex frame_index, PacketGroup& packets);
  /// Sets the channel and the stream of `record`.
  [[nodiscard]] std::optional<DropReason> open_stream(const BatchContext& context,
                                                      const TagHeader& header,
                                                      StreamRecord& record);
  /// For a datagram with a repeated timestamp. Records a response in it, or challenges its stream.
  /// Returns false if it has packets that may be older than a backward clock step.
  [[nodiscard]] bool check_freshness(const BatchContext& context, Channel& channel,
                                     const TagHeader& header, const ChallengeRecord& record);
  /// Marks or drops the packets from `first_index` on.
  void propagate_congestion(const BatchContext& context, std::uint8_t outer_class,
                            std::size_t first_index, PacketGroup& packets);

  const ForwarderConfig& config_;
  PathManager& paths_;
  ForwardingCounters& counters_;
  StreamIndex streams_;
  std::uint64_t first_nonce_;
  /// Rises with each replay, and falls with each datagram. It is high while replays are frequent.
  std::uint32_t replay_score_ = 0;
  Reassembler reassembler_;
  std::array<Claim, kFrameGroupSize> claims_;
  /// By claim index, for the headers that `streams_` lacks.
  std::array<StreamRecord, kFrameGroupSize> new_records_;
  std::array<MacJob, kFrameGroupSize> jobs_;
  SignalPort signal_port_{paths_};
};

}  // namespace zanmere
