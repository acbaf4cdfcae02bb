#include "path/encoding/stream_writer.h"

namespace zanmere {

std::uint32_t StreamWriter::prepare_channel(const BatchContext& context, Channel& channel,
                                            std::size_t size) {
  OutgoingStream& stream = channel.outgoing;
  const StreamPosition position = stream.get_next_position();
  if (channel.header_template.version != template_version_ ||
      static_cast<std::uint32_t>(position) == 0) [[unlikely]]
    channel.header_template =
        make_header_template(context, channel, stream.get_stream_number(), position);
  const BootTime now = context.now.boot;
  MtuSearch& search = stream.get_mtu_search();
  if (size > search.get_requested_limit(now)) [[unlikely]]
    search.request_search(now);
  if (search.is_round_due() && !stream.is_down()) [[unlikely]] {
    neighbors_.activate_channel(channel, now);
  } else if (!stream.get_oldest_send_time()) {
    neighbors_.activate_channel(channel, now + channel.neighbor.quality.get_timeout());
  }
  return stream.reserve_datagrams();
}

void StreamWriter::add_acknowledgement(const BatchContext& context, const Channel& channel,
                                       std::span<std::uint8_t> datagram, MacJob& job) const {
  const StreamPosition position = channel.neighbor.take_acknowledgement_position();
  const std::uint64_t stream_number = channel.neighbor.get_acknowledgement_stream_number();
  write_header(context, make_header_template(context, channel, stream_number, position),
               DatagramType::kAcknowledgement, position, datagram, job);
}

HeaderTemplate StreamWriter::make_header_template(const BatchContext& context,
                                                  const Channel& channel,
                                                  std::uint64_t stream_number,
                                                  StreamPosition position) const {
  Neighbor& neighbor = channel.neighbor;
  const Link& link = neighbor.get_peer().link;
  const MacKey* key = neighbor.keys.find_sending_key(link, context.now.wall);
  // The keys outlast the lease, so only a probe or an acknowledgement can get an invalid tag.
  static constexpr MacKey kMissingKey;
  HeaderTemplate result{.version = template_version_,
                        .key = key != nullptr ? key : &kMissingKey,
                        .budget = &neighbor.get_route().budget,
                        .stream_id = make_stream_id(worker_index_, neighbor.get_worker_count(),
                                                    stream_number + (position >> 32))};
  const TagHeader header = make_tag_header(link, {}, channel.peer_worker_index, {});
  std::memcpy(result.header_start.data(), &header, result.header_start.size());
  return result;
}

}  // namespace zanmere
