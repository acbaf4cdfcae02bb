#include "packet_io/dpdk/receive_queue.h"

#include "tag/header.h"

namespace zanmere {
namespace {

/// The device's queue stays empty up to 8 times the worker's capacity.
constexpr std::size_t kMaxFrameCountPerCall = 8 * kBatchSize;
/// A flood of forged acknowledgements can take no more than this part of a batch.
constexpr std::size_t kUrgentTokenCountPerCall = kBatchSize / 8;
constexpr std::size_t kMaxUrgentTokenCount = 256;
constexpr std::size_t kPrefetchDistance = 32;

}  // namespace

std::size_t ReceiveQueue::receive_frames() noexcept {
  urgent_token_count_ =
      std::min(urgent_token_count_ + kUrgentTokenCountPerCall, kMaxUrgentTokenCount);
  const std::size_t free_count = get_limit() - std::min(get_limit(), get_size());
  // Discarding a frame costs a third as much as forwarding it, so the device drops the excess if
  // that cannot include an acknowledgement.
  if (!has_acknowledgements_ && free_count == 0) return 0;
  std::array<rte_mbuf*, kMaxFrameCountPerCall> storage;
  const std::span buffers = interface_.device.receive_frames(queue_index_, storage);
  const std::size_t kept_count =
      std::min(buffers.size(), has_acknowledgements_ ? free_count : SIZE_MAX);
  push_buffers(buffers.first(kept_count));
  return kept_count == buffers.size() ? 0 : discard_excess(buffers.subspan(kept_count));
}

std::size_t ReceiveQueue::discard_excess(std::span<rte_mbuf*> buffers) noexcept {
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
  const ParsedFrame parsed = interface_.parser.parse_frame(frame);
  if (parsed.kind == FrameKind::kNeighbor || parsed.kind == FrameKind::kLinkScope) return true;
  return parsed.kind == FrameKind::kDatagram &&
         is_acknowledgement(frame.subspan(parsed.offset, parsed.size));
}

}  // namespace zanmere
