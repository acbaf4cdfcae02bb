#include "packet_io/dpdk/receive_queue.h"

#include "tag/header.h"

namespace zanmere {
namespace {

/// A shorter backlog stays in the device, because moving it costs time. This is less than
/// the interval between two acknowledgements, each of which repeats the previous ones.
constexpr std::size_t kMinFullBurstCount = 128;
/// No acknowledgement is lost up to this multiple of the worker's capacity.
constexpr std::size_t kMaxBurstCountPerCall = 8;

}  // namespace

std::span<rte_mbuf*> ReceiveQueue::receive_frames(
    std::span<rte_mbuf*, kBurstSize> buffers) noexcept {
  Device& device = interface_.device;
  if (backlog_.empty() &&
      (full_burst_count_ < kMinFullBurstCount || interface_.config.routes.empty())) {
    const std::span burst = device.receive_frames(queue_index_, buffers);
    full_burst_count_ = burst.size() == kBurstSize ? full_burst_count_ + 1 : 0;
    return burst;
  }
  full_burst_count_ = 0;
  std::size_t count = 0;
  for (std::size_t burst_index = 0; burst_index < kMaxBurstCountPerCall; ++burst_index) {
    std::array<rte_mbuf*, kBurstSize> storage;
    const std::span burst = device.receive_frames(queue_index_, storage);
    for (rte_mbuf* buffer : burst) {
      rte_prefetch0(get_frame(*buffer).data());
      rte_mbuf_prefetch_part2(buffer);
    }
    std::size_t drop_count = 0;
    for (rte_mbuf* buffer : burst) {
      // A flood of forged acknowledgements cannot take the whole result.
      if (count < kBurstSize / 2 && is_urgent(*buffer)) {
        buffers[count++] = buffer;
      } else if (totals_.backlog_count == kMaxBacklogCount) {
        storage[drop_count++] = buffer;
      } else {
        backlog_.push_back(buffer);
        ++totals_.backlog_count;
      }
    }
    free_buffers(burst.first(drop_count));
    if (drop_count != 0) totals_.overflow_count += drop_count;
    if (burst.size() < kBurstSize) break;
  }
  const std::size_t backlog_count = std::min(kBurstSize - count, backlog_.size());
  std::copy_n(backlog_.begin(), backlog_count, buffers.begin() + count);
  backlog_.erase_begin(backlog_count);
  totals_.backlog_count -= backlog_count;
  return buffers.first(count + backlog_count);
}

bool ReceiveQueue::is_urgent(const rte_mbuf& buffer) const noexcept {
  const ByteView frame = get_frame(buffer);
  const ParsedFrame parsed = interface_.parser.parse_frame(frame);
  if (parsed.kind == FrameKind::kNeighbor || parsed.kind == FrameKind::kLinkScope) return true;
  return parsed.kind == FrameKind::kDatagram && parsed.size != 0 &&
         DatagramType{frame[parsed.offset]} == DatagramType::kAcknowledgement;
}

}  // namespace zanmere
