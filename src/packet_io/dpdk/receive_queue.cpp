#include "packet_io/dpdk/receive_queue.h"

#include "tag/header.h"

namespace zanmere {
namespace {

constexpr std::size_t kRequestSize = 2 * kBatchSize;
constexpr std::size_t kMaxFrameCountPerCall = 8 * kBatchSize;
/// A worker is behind once the device has filled its requests for this many frames in a row.
constexpr std::size_t kMinBehindFrameCount = 4 * kRequestSize;
/// The most frames that one call filters if no other input waits. They take about 50 us.
constexpr std::size_t kMaxFilteredFrameCount = 2048;
/// Forged acknowledgements and the frames of strangers can take no more than these parts of a
/// batch.
constexpr std::size_t kUrgentTokenCountPerCall = kBatchSize / 8;
constexpr std::size_t kStrangerTokenCountPerCall = kBatchSize / 16;
/// While other input waits, a flooded queue beside priority queues is polled once in this many
/// calls.
constexpr std::size_t kDeferredPollCount = 8;
constexpr std::size_t kPrefetchDistance = 32;

bool try_take_token(std::size_t& token_count) {
  if (token_count == 0) return false;
  --token_count;
  return true;
}

}  // namespace

void ReceiveQueue::filter_buffers(std::span<rte_mbuf*> buffers, const auto& should_keep) noexcept {
  std::size_t count = 0;
  for (std::size_t index = 0; index < buffers.size() + kPrefetchDistance; ++index) {
    if (index < buffers.size()) rte_prefetch0(get_frame(*buffers[index]).data());
    if (index < kPrefetchDistance) continue;
    rte_mbuf* buffer = buffers[index - kPrefetchDistance];
    if (should_keep(get_frame(*buffer))) {
      push_buffer(buffer);
    } else {
      buffers[count++] = buffer;
    }
  }
  free_buffers(buffers.first(count));
  discarded_count_ += count;
}

std::size_t ReceiveQueue::receive_frames(std::size_t output_count, bool has_other_input) noexcept {
  urgent_token_count_ = std::min(urgent_token_count_ + kUrgentTokenCountPerCall, kMaxTokenCount);
  for (std::size_t* token_count : {&stranger_token_count_, &host_token_count_})
    *token_count = std::min(*token_count + kStrangerTokenCountPerCall, kMaxTokenCount);
  discarded_count_ = 0;
  const bool is_flooded = stranger_token_count_ < kMaxTokenCount;
  const bool has_rules = interface_.device.separates_acknowledgements();
  // With flow rules, the card drops the flood at no cost, so other input has the worker's time.
  const bool is_deferrable = has_other_input && is_flooded && has_rules && get_size() == 0;
  if (is_deferrable && ++deferred_poll_count_ % kDeferredPollCount != 0) return 0;
  // The one poll makes up for the omitted ones if native traffic shares the queue.
  const bool has_native_traffic =
      interface_.opposite != nullptr && queue_class_ == QueueClass::kDefault;
  const std::size_t max_filtered_count = !has_other_input ? kMaxFilteredFrameCount
                                         : is_deferrable && has_native_traffic
                                             ? kDeferredPollCount * kRequestSize
                                             : 0;
  if (get_size() < kLookaheadCount) {
    std::size_t count = fetch_frames(kRequestSize);
    if (get_size() == 0 && count == 0) {
      is_overloaded_ = false;
      busy_frame_count_ = 0;
    }
    if (count < kRequestSize) return discarded_count_;
    busy_frame_count_ += kRequestSize;
    // The filter goes on until it has found enough frames for the worker.
    while (discarded_count_ != 0 && get_size() < kLookaheadCount && count < max_filtered_count) {
      if (fetch_frames(kBurstSize) < kBurstSize) return discarded_count_;
      count += kBurstSize;
    }
    if (discarded_count_ != 0 && get_size() < kLookaheadCount) return discarded_count_;
  }
  Device& device = interface_.device;
  // A flood fills the device's queue within a short stall. The worker therefore keeps that queue
  // empty, and the frames that pass the filter wait in the backlog.
  if (is_flooded && !has_rules && !is_overloaded_ && get_size() < get_limit() / 2) {
    for (std::size_t count = 0; count < kMaxFilteredFrameCount; count += kBurstSize) {
      if (fetch_frames(kBurstSize) < kBurstSize) break;
    }
    return discarded_count_;
  }
  // Most virtual devices cannot tell, so a long time without a pause stands for a filling queue.
  if (!device.is_half_full(queue_index_, queue_class_).value_or(busy_frame_count_ >= get_limit()))
    return discarded_count_;
  // The rest of the budget remains for output.
  is_overloaded_ |= get_size() >= get_limit() * 3 / 4;
  if (!is_overloaded_) {
    fetch_frames(kMaxFrameCountPerCall);
    return discarded_count_;
  }
  // The device drops the excess at no cost if that cannot include an acknowledgement.
  std::array<rte_mbuf*, kMaxFrameCountPerCall> storage;
  const std::size_t quota = std::min(output_count - discard_output_count_, storage.size());
  if (!shares_queue_with_acknowledgements() || quota < kRequestSize) return discarded_count_;
  discard_output_count_ = output_count;
  filter_buffers(
      device.receive_frames(queue_index_, {storage.data(), quota}, queue_class_),
      [&](ByteView frame) { return is_urgent(frame) && try_take_token(urgent_token_count_); });
  return discarded_count_;
}

[[gnu::flatten]] std::size_t ReceiveQueue::fetch_frames(std::size_t max_count) noexcept {
  std::array<rte_mbuf*, kMaxFrameCountPerCall> storage;
  const std::span buffers =
      interface_.device.receive_frames(queue_index_, {storage.data(), max_count}, queue_class_);
  // The filter itself can empty the queue while the worker is still busy with other input. It
  // therefore stays on until the strangers' frames have needed fewer tokens than the polls add.
  const bool is_behind = filled_frame_count_ >= kMinBehindFrameCount ||
                         std::min(stranger_token_count_, host_token_count_) < kMaxTokenCount;
  filled_frame_count_ = buffers.size() == max_count ? filled_frame_count_ + max_count : 0;
  if (buffers.empty()) return 0;
  const std::optional secrets = table_.get_queue_secrets();
  const bool has_strangers =
      queue_class_ == QueueClass::kDefault || queue_class_ == QueueClass::kStranger;
  if (is_behind && secrets && has_strangers && !interface_.config.routes.empty()) {
    filter_buffers(buffers, [&](ByteView frame) { return try_admit_frame(frame, *secrets); });
  } else {
    push_buffers(buffers);
  }
  return buffers.size();
}

bool ReceiveQueue::try_admit_frame(ByteView frame, QueueSecrets secrets) noexcept {
  const auto try_admit_datagram = [&](ByteView payload) {
    return (payload.size() >= kTagHeaderSize && secrets.matches_datagram(payload)) ||
           try_take_token(stranger_token_count_);
  };
  // A link without an inside carries no bare packet, except for the host.
  const auto try_admit_packet = [&] {
    return interface_.opposite != nullptr || try_take_token(stranger_token_count_);
  };
  if (matcher_.matches_frame(frame)) [[likely]]
    return try_admit_datagram(frame.subspan(OuterHeaderMatcher::kPayloadOffset));
  const FrameParser& parser = interface_.parser;
  if (parser.measure_unicast_packet(frame) != 0 && !interface_.is_for_host(frame))
    return try_admit_packet();
  ParsedFrame parsed = parser.parse_frame(frame);
  const ByteView payload = frame.subspan(parsed.offset, parsed.size);
  if (parsed.kind == FrameKind::kPacket && interface_.is_for_host(frame))
    parsed.kind = parser.classify_host_packet(payload);
  switch (parsed.kind) {
    case FrameKind::kDatagram:
      return try_admit_datagram(payload);
    case FrameKind::kPacket:
      return try_admit_packet();
    case FrameKind::kHost:
      return try_take_token(host_token_count_);
    case FrameKind::kUnsupported:
      return try_take_token(stranger_token_count_);
    default:
      return true;
  }
}

bool ReceiveQueue::is_urgent(ByteView frame) const noexcept {
  const auto is_urgent_datagram = [&](ByteView payload) {
    if (!is_tagged_datagram(payload) || !is_acknowledgement(payload)) return false;
    const std::optional secrets = table_.get_queue_secrets();
    return !secrets || secrets->matches_datagram(payload);
  };
  if (matcher_.matches_frame(frame))
    return is_urgent_datagram(frame.subspan(OuterHeaderMatcher::kPayloadOffset));
  if (interface_.parser.measure_unicast_packet(frame) != 0) return false;
  const ParsedFrame parsed = interface_.parser.parse_frame(frame);
  if (parsed.kind == FrameKind::kNeighbor || parsed.kind == FrameKind::kLinkScope) return true;
  return parsed.kind == FrameKind::kDatagram &&
         is_urgent_datagram(frame.subspan(parsed.offset, parsed.size));
}

}  // namespace zanmere
