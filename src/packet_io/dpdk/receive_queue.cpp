#include "packet_io/dpdk/receive_queue.h"

#include "tag/header.h"

namespace zanmere {
namespace {

constexpr std::size_t kRequestSize = 2 * kBatchSize;
constexpr std::size_t kMaxFrameCountPerCall = 8 * kBatchSize;
/// A flood of forged acknowledgements can take no more than this part of a batch.
constexpr std::size_t kUrgentTokenCountPerCall = kBatchSize / 8;
constexpr std::size_t kMaxUrgentTokenCount = 256;
constexpr std::size_t kPrefetchDistance = 32;

}  // namespace

std::size_t ReceiveQueue::receive_frames(std::size_t output_count) noexcept {
  urgent_token_count_ =
      std::min(urgent_token_count_ + kUrgentTokenCountPerCall, kMaxUrgentTokenCount);
  Device& device = interface_.device;
  std::array<rte_mbuf*, kMaxFrameCountPerCall> storage;
  if (get_size() < kLookaheadCount) {
    const std::span buffers = device.receive_frames(queue_index_, {storage.data(), kRequestSize});
    push_buffers(buffers);
    if (get_size() == 0) {
      is_overloaded_ = false;
      busy_frame_count_ = 0;
    }
    if (buffers.size() < kRequestSize) return 0;
    busy_frame_count_ += kRequestSize;
  }
  // Most virtual devices cannot tell, so a long time without a pause stands for a filling queue.
  if (!device.is_half_full(queue_index_).value_or(busy_frame_count_ >= get_limit())) return 0;
  // The rest of the budget remains for output.
  is_overloaded_ |= get_size() >= get_limit() * 3 / 4;
  if (!is_overloaded_) {
    push_buffers(device.receive_frames(queue_index_, storage));
    return 0;
  }
  // The device drops the excess at no cost if that cannot include an acknowledgement.
  const std::size_t quota = std::min(output_count - discard_output_count_, storage.size());
  if (!has_acknowledgements_ || quota < kRequestSize) return 0;
  discard_output_count_ = output_count;
  return discard_excess(device.receive_frames(queue_index_, {storage.data(), quota}));
}

[[gnu::flatten]] std::size_t ReceiveQueue::discard_excess(std::span<rte_mbuf*> buffers) noexcept {
  std::size_t discarded_count = 0;
  for (std::size_t index = 0; index < buffers.size() + kPrefetchDistance; ++index) {
    if (index < buffers.size()) {
      rte_prefetch0(get_frame(*buffers[index]).data());
      rte_mbuf_prefetch_part2(buffers[index]);
    }
    if (index < kPrefetchDistance) continue;
    rte_mbuf* buffer = buffers[index - kPrefetchDistance];
    if (urgent_token_count_ != 0 && is_urgent(*buffer)) {
      --urgent_token_count_;
      push_buffer(buffer);
    } else {
      buffers[discarded_count++] = buffer;
    }
  }
  free_buffers(buffers.first(discarded_count));
  return discarded_count;
}

bool ReceiveQueue::is_urgent(const rte_mbuf& buffer) const noexcept {
  const ByteView frame = get_frame(buffer);
  if (matcher_.matches_frame(frame))
    return is_acknowledgement(frame.subspan(OuterHeaderMatcher::kPayloadOffset));
  if (interface_.parser.measure_unicast_packet(frame) != 0) return false;
  const ParsedFrame parsed = interface_.parser.parse_frame(frame);
  if (parsed.kind == FrameKind::kNeighbor || parsed.kind == FrameKind::kLinkScope) return true;
  return parsed.kind == FrameKind::kDatagram &&
         is_acknowledgement(frame.subspan(parsed.offset, parsed.size));
}

}  // namespace zanmere
