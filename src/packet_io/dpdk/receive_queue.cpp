#include "packet_io/dpdk/receive_queue.h"

#include <rte_cycles.h>

#include "tag/header.h"

namespace zanmere {
namespace {

/// A worker at 75% of its capacity needs this many bursts to empty a queue of 16,384 frames. They
/// take less than the timeout for an acknowledgement.
constexpr std::size_t kMinFullBurstCount = 256;
/// Applies for a second after a discard, so that a short gap in the traffic does not end an
/// overload.
constexpr std::size_t kRepeatedFullBurstCount = 64;
/// No acknowledgement is lost up to this multiple of the worker's capacity.
constexpr std::size_t kMaxBurstCountPerCall = 8;
/// A flood of forged acknowledgements can take no more of a burst.
constexpr std::size_t kMaxUrgentCount = 32;

}  // namespace

std::span<rte_mbuf*> ReceiveQueue::receive_frames(
    std::span<rte_mbuf*, kBurstSize> buffers) noexcept {
  Device& device = interface_.device;
  const bool is_overloaded =
      full_burst_count_ >= kRepeatedFullBurstCount && !interface_.config.routes.empty() &&
      (full_burst_count_ >= kMinFullBurstCount || rte_get_timer_cycles() < overload_end_cycles_);
  const std::size_t burst_size = is_overloaded ? kBurstSize - kMaxUrgentCount : kBurstSize;
  std::size_t count = device.receive_frames(queue_index_, buffers.first(burst_size)).size();
  full_burst_count_ = count == burst_size ? full_burst_count_ + 1 : 0;
  if (!is_overloaded || count < burst_size) return buffers.first(count);

  overload_end_cycles_ = rte_get_timer_cycles() + rte_get_timer_hz();
  for (std::size_t burst_index = 1; burst_index < kMaxBurstCountPerCall; ++burst_index) {
    std::array<rte_mbuf*, kBurstSize> storage;
    const std::span burst = device.receive_frames(queue_index_, storage);
    std::size_t drop_count = 0;
    visit_buffers(burst, kCacheLineSize, [&](rte_mbuf* buffer) {
      (count < kBurstSize && is_urgent(*buffer) ? buffers[count++] : storage[drop_count++]) =
          buffer;
    });
    free_buffers(burst.first(drop_count));
    overflow_count_ += drop_count;
    if (burst.size() < kBurstSize) break;
  }
  return buffers.first(count);
}

bool ReceiveQueue::is_urgent(const rte_mbuf& buffer) const noexcept {
  const ByteView frame = get_frame(buffer);
  const ParsedFrame parsed = interface_.parser.parse_frame(frame);
  if (parsed.kind == FrameKind::kNeighbor || parsed.kind == FrameKind::kLinkScope) return true;
  return parsed.kind == FrameKind::kDatagram && parsed.size != 0 &&
         DatagramType{frame[parsed.offset]} == DatagramType::kAcknowledgement;
}

}  // namespace zanmere
