#include "path/stream/outgoing_stream.h"

#include <utility>

namespace zanmere {
namespace {

constexpr Duration kReorderingLifetime = std::chrono::seconds(60);

}  // namespace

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
  const StreamPosition previous_end = std::max(acknowledged_end_, oldest_position_);
  acknowledged_end_ = std::max(acknowledged_end_, highest + 1);
  if (progress.is_current && std::exchange(is_down_, false)) state_position_ = get_next_position();
  if (timeout_position_ && *timeout_position_ <= highest) {
    if (acknowledgement.contains(*timeout_position_))
      progress.oldest_send_time = timeout_send_time_;
    timeout_position_.reset();
  }
  // In a steady stream, about as many packets leave the retention as enter it.
  const StreamPosition begin = datagrams_.get_begin_position();
  const StreamPosition new_count = acknowledged_end_ - std::min(previous_end, acknowledged_end_);
  datagrams_.start_prefetch(begin, std::min(begin + new_count, oldest_position_));
  datagrams_.start_prefetch(previous_end, acknowledged_end_);
  // An acknowledgement that was overtaken states a `retention_time` that may have risen since.
  if (progress.is_current) {
    release_acknowledged_packets(now - lateness - header.retention_time * kRetentionTimeUnit, pool);
  }

  if (highest >= oldest_position_ && !datagrams_.get_item(highest).is_acknowledged)
    progress.newest_send_time = acknowledged_send_time_ = datagrams_.get_item(highest).time;
  acknowledge_datagrams(acknowledgement, std::max(lowest, oldest_position_),
                        std::min(previous_end, highest + 1), now, pool, progress);
  progress.missing_count = -progress.packet_count;
  progress.missing_size = -progress.byte_count;
  const std::uint32_t late_count = progress.datagram_count;
  acknowledge_datagrams(acknowledgement, std::max(lowest, previous_end), highest + 1, now, pool,
                        progress);
  if (previous_end + progress.datagram_count - late_count <= highest) [[unlikely]]
    count_missing_packets(previous_end, highest + 1, progress);
  if (overtaken_position_) detect_reordering(acknowledgement, lowest, highest, now);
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
      datagrams_.continue_prefetch(current, end);
      SentDatagram& datagram = datagrams_.get_item(current);
      if (datagram.is_acknowledged) continue;
      if (!progress.oldest_send_time) [[unlikely]]
        progress.oldest_send_time = datagram.time;
      datagram.time = now;
      datagram.is_acknowledged = true;
      ++progress.datagram_count;
      progress.packet_count += datagram.packet_count;
      progress.byte_count += datagram.packet_data_size;
      if (!are_paths_settled || datagram.is_size_probe) [[unlikely]]
        record_delivery(current, now);
      if (!keeps_packets) pool.release_bytes({std::exchange(datagram.packet_data, nullptr)});
    }
  }
  if (keeps_packets && progress.packet_count > 0) newest_retention_start_ = now;
}

void OutgoingStream::detect_reordering(const StreamAcknowledgement& acknowledgement,
                                       StreamPosition lowest, StreamPosition highest,
                                       BootTime now) noexcept {
  const StreamPosition position = *overtaken_position_;
  const Duration lateness = acknowledged_send_time_ - overtaken_send_time_;
  const bool has_arrived =
      position >= lowest && position <= highest && acknowledgement.contains(position);
  // After the usual timeout, a longer reordering time would have made no difference.
  if (!has_arrived && lateness <= compute_resend_timeout(Duration())) return;
  overtaken_position_.reset();
  if (has_arrived) {
    reordering_time_ = std::max(2 * lateness, get_reordering_time(now));
    reordering_expiry_time_ = now + kReorderingLifetime;
  } else if (reordering_expiry_time_ == BootTime::max()) {
    reordering_expiry_time_ = now;
  }
}

bool OutgoingStream::is_overtaken(Duration min_reordering_time, BootTime now) const noexcept {
  if (is_silent() || oldest_position_ < reported_start_) return false;
  const SentDatagram& datagram = datagrams_.get_item(oldest_position_);
  const Duration reordering_time = std::max(min_reordering_time, get_reordering_time(now));
  return acknowledged_send_time_ > datagram.time + reordering_time &&
         find_carried_size(datagram) >= datagram.size;
}

void OutgoingStream::count_missing_packets(StreamPosition position, StreamPosition end,
                                           Progress& progress) const noexcept {
  // The path MTU explains the loss of a datagram that is larger than all that have arrived.
  std::uint16_t max_size = 0;
  for (StreamPosition current = position; current < end; ++current) {
    const SentDatagram& datagram = datagrams_.get_item(current);
    if (datagram.is_acknowledged) max_size = std::max(max_size, datagram.size);
  }
  for (; position < end; ++position) {
    const SentDatagram& datagram = datagrams_.get_item(position);
    if (datagram.is_acknowledged || datagram.size > max_size) continue;
    progress.missing_count += datagram.packet_count;
    progress.missing_size += datagram.packet_data_size;
  }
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
  if (loss.is_reported && !overtaken_position_) {
    overtaken_position_ = oldest_position_;
    overtaken_send_time_ = loss.datagram.time;
  }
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
