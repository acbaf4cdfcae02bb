#include "path/encoding/stream_writer.h"

namespace zanmere {
namespace {

const MacKey* find_sending_key(const BatchContext& context, Neighbor& neighbor,
                               ReceiverNonce nonce) {
  const MacKey* key =
      neighbor.keys.find_sending_key(neighbor.get_peer().link, context.now.wall, nonce);
  // The keys outlast the lease, so only a probe or an acknowledgement can get an invalid tag.
  static constexpr MacKey kMissingKey;
  return key != nullptr ? key : &kMissingKey;
}

}  // namespace

std::uint32_t StreamWriter::prepare_channel(const BatchContext& context, Channel& channel,
                                            std::size_t size) {
  OutgoingStream& stream = channel.outgoing;
  const StreamPosition position = stream.get_next_position();
  // A busy channel gets a new nonce with an acknowledgement, and an idle one from another worker.
  if (!stream.get_oldest_send_time()) update_nonce(channel.neighbor);
  if (channel.header_template.version != template_version_ ||
      static_cast<std::uint32_t>(position) == 0) [[unlikely]]
    channel.header_template = make_header_template(context, channel, stream.get_stream_number(),
                                                   position, channel.neighbor.nonce);
  const BootTime now = context.now.boot;
  MtuSearch& search = stream.get_mtu_search();
  if (size > search.get_requested_limit(now)) [[unlikely]]
    search.request_search(now);
  if (search.is_round_due() && !stream.is_down()) [[unlikely]] {
    neighbors_.activate_channel(channel, now);
  } else if (!stream.get_oldest_send_time()) {
    const Duration round_trip = channel.neighbor.quality.get_round_trip().value_or(Duration());
    neighbors_.activate_channel(channel, now + round_trip + kMaxAcknowledgementDelay);
  }
  return stream.reserve_datagrams();
}

void StreamWriter::add_acknowledgement(const BatchContext& context, const Channel& channel,
                                       std::span<std::uint8_t> datagram, MacJob& job) const {
  const StreamPosition position = channel.neighbor.take_acknowledgement_position();
  const std::uint64_t stream_number = channel.neighbor.get_acknowledgement_stream_number();
  write_header(context, make_header_template(context, channel, stream_number, position, kNoNonce),
               DatagramType::kAcknowledgement, position, datagram, job);
}

void StreamWriter::use_epoch_key(const BatchContext& context, Neighbor& neighbor,
                                 std::span<std::uint8_t> datagram, MacJob& job) {
  datagram[offsetof(TagHeader, flags)] &= ~TagHeader::kHasDataKey;
  job.key = find_sending_key(context, neighbor, kNoNonce);
}

HeaderTemplate StreamWriter::make_header_template(const BatchContext& context,
                                                  const Channel& channel,
                                                  std::uint64_t stream_number,
                                                  StreamPosition position,
                                                  ReceiverNonce nonce) const {
  Neighbor& neighbor = channel.neighbor;
  const Link& link = neighbor.get_peer().link;
  HeaderTemplate result{
      .version = template_version_,
      .timestamp_marker = {neighbor.get_peer().state->nonce.load(std::memory_order_relaxed),
                           compute_epoch(context.now.wall)},
      .key = find_sending_key(context, neighbor, nonce),
      .unacknowledged_count = &neighbor.get_route().unacknowledged_count,
      .stream_id = make_stream_id(worker_index_, neighbor.get_worker_count(),
                                  stream_number + (position >> 32))};
  const TagHeader header = make_tag_header(link, {}, channel.peer_worker_index, {}, nonce);
  std::memcpy(result.header_start.data(), &header, result.header_start.size());
  return result;
}

}  // namespace zanmere
