#include "path/stream/outgoing_stream.h"

#include <utility>

namespace zanmere {

std::optional<StreamPosition> find_highest_position(const AcknowledgementHeader& header,
                                                    std::uint64_t stream_number,
                                                    StreamPosition next_position) noexcept {
  const std::uint64_t wrap_count = (header.stream_id - stream_number) & kStreamNumberMask;
  const StreamPosition highest = wrap_count << 32 | header.highest_sequence;
  if (wrap_count > UINT32_MAX || highest >= next_position) return std::nullopt;
  return highest;
}

std::optional<OutgoingStream::Progress> OutgoingStream::apply_acknowledgement(
    const StreamAcknowledgement& acknowledgement, BootTime now, BlockPool& pool,
    Duration lateness) {
  const AcknowledgementHeader& header = acknowledgement.header;
  const auto highest_position = find_highest_position(header, stream_number_, get_next_position());
  if (!highest_position) return std::nullopt;
  const StreamPosition highest = *highest_position;
  constexpr StreamPosition kBitCount = ReplayWindow::kBlockBitCount;
  const StreamPosition block_count =
      std::min<StreamPosition>(header.block_count, header.highest_sequence / kBitCount + 1);
  const StreamPosition lowest = (highest / kBitCount + 1 - block_count) * kBitCount;
  if (lowest > acknowledged_end_) reported_start_ = lowest;

  Progress progress{.is_current = highest >= std::max(acknowledged_end_, state_position_)};
  progress.has_round_trip = progress.is_current || (!is_down_ && highest >= acknowledged_end_);
  acknowledged_end_ = std::max(acknowledged_end_, highest + 1);
  if (progress.is_current && std::exchange(is_down_, false)) state_position_ = get_next_position();
  if (timeout_position_ && *timeout_position_ <= highest) {
    if (acknowledgement.contains(*timeout_position_))
      progress.oldest_send_time = timeout_send_time_;
    timeout_position_.reset();
  }
  // An acknowledgement that was overtaken states a `retention_time` that may have risen since.
  if (progress.is_current) {
    release_acknowledged_packets(now - lateness - header.retention_time * kRetentionTimeUnit, pool);
  }

  if (highest >= oldest_position_ && !datagrams_.get_item(highest).is_acknowledged)
    acknowledged_send_time_ = datagrams_.get_item(highest).time;
  acknowledge_datagrams(acknowledgement, std::max(lowest, oldest_position_), highest + 1, now, pool,
                        progress);
  progress.late_packet_count = reported_losses_.take_late_packets(acknowledgement, lowest, highest);
  skip_acknowledged_datagrams();
  return progress;
}

void OutgoingStream::acknowledge_datagrams(const StreamAcknowledgement& acknowledgement,
                                           StreamPosition position, StreamPosition end,
                                           BootTime now, BlockPool& pool, Progress& progress) {
  constexpr StreamPosition kBitCount = ReplayWindow::kBlockBitCount;
  const bool keeps_packets = acknowledgement.header.retention_time != 0;
  const bool are_paths_settled = failed_paths_ == 0 && mtu_search_.is_settled();
  for (; position < end; position += kBitCount - position % kBitCount) {
    std::uint64_t bits = acknowledgement.get_block(position) >> position % kBitCount;
    if (end - position < kBitCount) bits &= (std::uint64_t{1} << (end - position)) - 1;
    for (; bits != 0; bits &= bits - 1) {
      const StreamPosition current = position + std::countr_zero(bits);
      SentDatagram& datagram = datagrams_.get_item(current);
      if (datagram.is_acknowledged) continue;
      if (!progress.oldest_send_time) [[unlikely]]
        progress.oldest_send_time = datagram.time;
      datagram.time = now;
      datagram.is_acknowledged = true;
      ++progress.datagram_count;
      progress.packet_count += datagram.packet_count;
      progress.byte_count += datagram.packet_data_size;
      if (datagram.packet_data_size > datagram.size) [[unlikely]]
        progress.further_fragment_count += datagram.packet_data_size / datagram.size;
      if (!are_paths_settled || datagram.is_size_probe) [[unlikely]]
        record_delivery(current, now);
      if (!keeps_packets) pool.release_bytes({std::exchange(datagram.packet_data, nullptr)});
    }
  }
  if (keeps_packets && progress.packet_count > 0) newest_retention_start_ = now;
}

void OutgoingStream::record_delivery(StreamPosition position, BootTime now) noexcept {
  const SentDatagram& datagram = datagrams_.get_item(position);
  failed_paths_ &= ~(1U << datagram.path_index);
  mtu_search_.record_carried_size(datagram.size);
  if (position >= search_position_) mtu_search_.record_delivery(datagram.path_index, datagram.size);
  if (datagram.is_size_probe) record_size_probe(position, now);
}

OutgoingStream::Loss OutgoingStream::expire_datagram(BootTime now) {
  Loss loss{datagrams_.get_item(oldest_position_)};
  loss.is_reported = !is_silent() && oldest_position_ >= reported_start_;
  if (loss.is_reported) reported_losses_.record_loss(oldest_position_, loss.datagram.packet_count);
  if (loss.datagram.is_size_probe) {
    record_size_probe(oldest_position_, now);
  } else {
    if (mtu_search_.record_lost_size(loss.datagram.size, now)) {
      restart_mtu_search(now);
      mtu_search_.reduce_limit();
    }
    loss.is_unexpected = analyze_loss(loss.datagram, now);
  }
  ++oldest_position_;
  skip_acknowledged_datagrams();
  return loss;
}

bool OutgoingStream::analyze_loss(const SentDatagram& lost, BootTime now) {
  const StreamPosition position = oldest_position_;
  if (position < state_position_) return false;
  if (is_down_) {
    lost_probe_count_ += lost.packet_count == 0;
    return false;
  }
  const PathMask path = 1U << lost.path_index;
  // An answer to one probe of a round shows that the others have failed only on their paths.
  if (position >= acknowledged_end_ &&
      (lost.packet_count > 0 || lost.time > acknowledged_send_time_)) {
    is_down_ = true;
    lost_probe_count_ = 0;
    timeout_position_ = position;
    timeout_send_time_ = lost.time;
    state_position_ = get_next_position();
    // Only the paths that answer a probe are used afterwards.
    failed_paths_ = kAllPaths;
    restart_mtu_search(now);
    return true;
  }
  if ((failed_paths_ & path) != 0 || lost.size > mtu_search_.get_limit()) return false;
  // One search of the later datagrams is enough for a burst of losses.
  if (std::exchange(last_analysis_time_, now) == now && lost.packet_count > 0) return true;
  const std::size_t carried_size = find_carried_size(lost);
  if (carried_size == 0) failed_paths_ |= path;
  if (position >= search_position_ &&
      mtu_search_.record_loss(lost.path_index, lost.size, carried_size, now)) {
    restart_mtu_search(now);
  }
  return true;
}

std::size_t OutgoingStream::find_carried_size(const SentDatagram& lost) const noexcept {
  std::size_t size = 0;
  for (StreamPosition position = oldest_position_ + 1;
       position < acknowledged_end_ && size < lost.size; ++position) {
    const SentDatagram& later = datagrams_.get_item(position);
    if (later.is_acknowledged && later.path_index == lost.path_index) {
      size = std::max<std::size_t>(size, later.size);
    }
  }
  return size;
}

void OutgoingStream::record_size_probe(StreamPosition position, BootTime now) noexcept {
  if (position < search_position_) return;
  const SentDatagram& datagram = datagrams_.get_item(position);
  mtu_search_.record_result(datagram.path_index, datagram.is_acknowledged, now);
}

void OutgoingStream::restart_mtu_search(BootTime now) noexcept {
  mtu_search_.restart_search(now);
  search_position_ = get_next_position();
}

void OutgoingStream::skip_acknowledged_datagrams() noexcept {
  StreamPosition position = oldest_position_;
  while (position < get_next_position() && datagrams_.get_item(position).is_acknowledged)
    ++position;
  oldest_position_ = position;
}

}  // namespace zanmere
