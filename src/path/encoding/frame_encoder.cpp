#include "path/encoding/frame_encoder.h"

namespace zanmere {

bool FrameEncoder::try_grant_quota(const BatchContext& context, Channel& channel,
                                   const StampedPacket& packet) {
  FrameQuota& quota = channel.frame_quota;
  const std::size_t size = packet.measure_datagram();
  // Only the `DatagramEncoder` retains the packets of a stalled channel in separate blocks.
  if (writer_.get_pool().is_half_full() && StreamWriter::is_stalled(channel, context.now.boot))
    return false;
  if (quota.is_blocked || !channel.can_carry_packet(packet) ||
      !writer_.get_pool().reserve_bytes(size))
    return false;
  quota.datagram_count = writer_.prepare_channel(context, channel, size);
  quota.max_size = channel.outgoing.get_mtu_search().get_requested_limit(context.now.boot);
  quota.destination = channel.paths[0].destination;
  for (unsigned slot = 0; slot < kMaxPathCount; ++slot) {
    const unsigned index = channel.outgoing.select_path(slot, channel.neighbor.get_path_count());
    quota.path_indexes[slot] = index;
    quota.source_port_indexes[slot] = channel.paths[index].source_port_index;
  }
  return true;
}

void FrameEncoder::send_frames(const BatchContext& context) {
  if (datagrams_end_ == datagrams_.data()) return;
  context.prefetch_cursor = compute_tags({jobs_.data(), jobs_end_}, context.prefetch_cursor);
  port_.send_frames({datagrams_.data(), datagrams_end_});
  datagrams_end_ = datagrams_.data();
  jobs_end_ = jobs_.data();
}

}  // namespace zanmere
