#pragma once

#include "path/encoding/stream_writer.h"

namespace zanmere {

/// Turns the frames of one group into datagrams without copying their packets.
class FrameEncoder {
 public:
  /// Both arguments must outlive the encoder.
  FrameEncoder(StreamWriter& writer, PacketPort& port) : writer_(writer), port_(port) {}
  FrameEncoder(const FrameEncoder&) = delete;

  /// Overwrites the bytes before `packet` with a datagram's header, for the path of its flow.
  /// Returns false if the packet needs the `DatagramEncoder` instead.
  [[nodiscard]] bool try_add_packet(const BatchContext& context, Channel& channel,
                                    const StampedPacket& packet) {
    if (!context.can_send_frames || packet.frame_index == kNoFrame) return false;
    const FrameQuota& quota = channel.frame_quota;
    const std::size_t size = packet.measure_datagram();
    const bool is_covered = quota.datagram_count > 0 && size <= quota.max_size &&
                            writer_.get_pool().has_reserved_bytes(size);
    if (!is_covered && !try_grant_quota(context, channel, packet)) [[unlikely]]
      return false;
    add_packet(context, channel, packet);
    return true;
  }

  /// Tags and sends the datagrams. It must follow each group of frames.
  void send_frames(const BatchContext& context);

 private:
  bool try_grant_quota(const BatchContext& context, Channel& channel, const StampedPacket& packet);
  /// Uses the quota and the reserved memory. It calls nothing, so its values stay in registers.
  void add_packet(const BatchContext& context, Channel& channel,
                  const StampedPacket& packet) noexcept {
    const std::span bytes(
        const_cast<std::uint8_t*>(packet.bytes.data()) - kStampSize - kTagHeaderSize,
        packet.measure_datagram());
    const unsigned path_slot = packet.get_path_slot();
    FrameQuota& quota = channel.frame_quota;
    --quota.datagram_count;
    OutgoingDatagram& datagram = *datagrams_end_++;
    datagram.destination = quota.destination;
    datagram.data = bytes.data();
    datagram.frame_index = packet.frame_index;
    datagram.size = bytes.size();
    datagram.source_port_index = quota.source_port_indexes[path_slot];
    datagram.traffic_class = get_traffic_class(packet.bytes);
    boost::endian::store_big_u64(&bytes[kTagHeaderSize], packet.stamp.bits);
    MacJob& job = *jobs_end_++;
    SentDatagram& record = StreamWriter::add_datagram(context, channel, DatagramType::kData,
                                                      quota.path_indexes[path_slot],
                                                      datagram.traffic_class, 1, bytes, job);
    writer_.retain_payload(bytes.size(), job, record);
  }

  StreamWriter& writer_;
  PacketPort& port_;
  std::array<OutgoingDatagram, kFrameGroupSize> datagrams_;
  std::array<MacJob, kFrameGroupSize> jobs_;
  OutgoingDatagram* datagrams_end_ = datagrams_.data();
  MacJob* jobs_end_ = jobs_.data();
};

}  // namespace zanmere
