#include "packet_io/dpdk/worker_port.h"

#include <algorithm>

#include "packet_io/dpdk/grace_period.h"
#include "tag/header.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// A worker polls without a pause for this long after its last frame. Then it sleeps for a fraction
/// of its idle time, which bounds the delay that the sleep adds after a gap in the traffic.
constexpr Duration kSpinDuration = 100us;
constexpr int kIdleTimePerSleepTime = 4;
constexpr Duration kMaxSleepDuration = 1ms;

/// The forwarder loads the rest of a frame while it computes, and only if it needs it.
constexpr std::size_t kHeaderPrefetchSize = 2 * kCacheLineSize;

bool is_addressed_to(const Device& device, ByteView frame) noexcept {
  return frame.size() >= ETH_HLEN && load_mac_address(frame.data()) == device.get_mac_address();
}

}  // namespace

FrameBatch DpdkWorkerPort::receive_batch() {
  free_buffers(std::exchange(current_buffers_, {}).buffers);
  const std::span interfaces = table_.get_interfaces();
  for (;; ++source_index_) {
    if (datagrams_.count != 0) return start_batch(Origin::kOutside, datagrams_, nullptr);
    if (packets_.count != 0) {
      const Interface& source = *interfaces[source_index_ - 1];
      return start_batch(source.get_origin(), packets_, source.opposite);
    }
    if (source_index_ > interfaces.size()) break;
    if (source_index_ < interfaces.size()) {
      receive_from_interface(*interfaces[source_index_]);
    } else if (workers_.size() > 1) {
      receive_from_workers();
    }
  }
  source_index_ = 0;
  if (worker_index_ == 0) transmit_foreign_frames();
  report_quiescent_state();
  return {};
}

void DpdkWorkerPort::wait(BootTime now, BootTime deadline) {
  if (std::exchange(has_worked_, false)) idle_start_time_ = now;
  const Duration idle_duration = now - idle_start_time_;
  if (idle_duration < kSpinDuration || deadline <= now) return;
  pause_device_access();
  std::this_thread::sleep_for(
      std::min({idle_duration / kIdleTimePerSleepTime, kMaxSleepDuration, deadline - now}));
  resume_device_access();
}

FrameBatch DpdkWorkerPort::start_batch(Origin origin, Batch& batch,
                                       const Interface* opposite) noexcept {
  const std::size_t count = std::exchange(batch.count, 0);
  current_buffers_ = {{batch.buffers.data(), count}, opposite};
  return {origin, {batch.frames.data(), count}};
}

void DpdkWorkerPort::receive_from_workers() noexcept {
  std::array<rte_mbuf*, kBurstSize> storage;
  // A flood of forged acknowledgements cannot take the whole burst.
  for (const auto& [ring, max_count] :
       {std::pair(&acknowledgement_ring_, kBurstSize / 2), std::pair(&data_ring_, kBurstSize)}) {
    visit_buffers(ring->pop_buffers({storage.data(), max_count - datagrams_.count}),
                  kHeaderPrefetchSize, [&](rte_mbuf* buffer) {
                    const std::span payload = get_frame(*buffer);
                    datagrams_.add_frame(buffer, {payload.data(), buffer->data_len,
                                                  static_cast<std::uint8_t>(buffer->hash.usr)});
                    has_worked_ = true;
                  });
  }
}

void DpdkWorkerPort::receive_from_interface(const Interface& interface) noexcept {
  std::array<rte_mbuf*, kBurstSize> storage;
  const std::span buffers = receive_queues_[interface.index].receive_frames(storage);
  if (buffers.empty()) return;
  has_worked_ = true;
  visit_buffers(buffers, kHeaderPrefetchSize, [&](rte_mbuf* buffer) {
    const std::span bytes = get_frame(*buffer);
    // Only a frame above the MTU has several segments.
    ParsedFrame parsed = buffer->nb_segs == 1 ? interface.parser.parse_frame(bytes) : ParsedFrame{};
    if (parsed.kind == FrameKind::kPacket && interface.host_device != nullptr &&
        is_addressed_to(*interface.host_device, bytes)) {
      parsed.kind = FrameKind::kHost;
    }
    const Frame frame{bytes.data() + parsed.offset, parsed.size, parsed.traffic_class};
    if (parsed.kind == FrameKind::kPacket) {
      packets_.add_frame(buffer, frame);
    } else if (parsed.kind == FrameKind::kDatagram) {
      datagrams_.add_frame(buffer, frame);
    } else {
      handle_control_frame(interface, buffer, parsed.kind);
    }
  });
  if (workers_.size() > 1) hand_over_datagrams();
}

void DpdkWorkerPort::handle_control_frame(const Interface& interface, rte_mbuf* buffer,
                                          FrameKind kind) noexcept {
  const std::span frame = get_frame(*buffer);
  const auto send_copy = [&](Device& device) {
    rte_mbuf* copy = table_.get_pool().copy_frame(frame);
    if (copy == nullptr || device.transmit_frames(worker_index_, {&copy, 1}) == 0) {
      ++overflow_count_;
    }
  };
  Device* host_device = interface.host_device;
  if (kind == FrameKind::kUnsupported) {
    ++unsupported_count_;
  } else if (kind != FrameKind::kHost) {
    if (kind == FrameKind::kNeighbor) monitor_.submit_frame(interface, frame);
    const bool is_own = is_addressed_to(interface.device, frame);
    const bool is_multicast = (frame[0] & 1) != 0;
    if (host_device != nullptr && interface.side == Exit::kUpstream && (is_own || is_multicast)) {
      send_copy(*host_device);
    }
    if (interface.opposite != nullptr && !is_own) send_copy(interface.opposite->device);
  } else if (host_device != nullptr) {
    // A routed address has the MAC address of the router on the other side.
    std::ranges::copy(host_device->get_mac_address(), frame.begin());
    send_copy(*host_device);
  }
  rte_pktmbuf_free(buffer);
}

void DpdkWorkerPort::hand_over_datagrams() noexcept {
  std::array<rte_mbuf*, kBurstSize> buffers;
  std::array<BufferRing*, kBurstSize> rings;
  std::size_t count = 0;
  for (std::size_t index = 0, end = std::exchange(datagrams_.count, 0); index < end; ++index) {
    const Frame frame = datagrams_.frames[index];
    rte_mbuf* buffer = datagrams_.buffers[index];
    DpdkWorkerPort& owner = !is_tagged_datagram(frame.get_bytes())
                                ? *this
                                : *workers_[select_worker(frame.get_bytes(), workers_.size())];
    if (&owner == this) {
      datagrams_.add_frame(buffer, frame);
      continue;
    }
    set_frame(*buffer, frame.get_bytes());
    buffer->hash.usr = frame.traffic_class;
    const bool is_acknowledgement = DatagramType{frame.data[0]} == DatagramType::kAcknowledgement;
    rings[count] = is_acknowledgement ? &owner.acknowledgement_ring_ : &owner.data_ring_;
    buffers[count++] = buffer;
  }
  // Each round moves the buffers for one ring in one operation, and keeps the rest in order.
  while (count != 0) {
    BufferRing* ring = rings[0];
    std::array<rte_mbuf*, kBurstSize> selected;
    std::size_t selected_count = 0;
    for (std::size_t index = 0, end = std::exchange(count, 0); index < end; ++index) {
      const bool is_selected = rings[index] == ring;
      selected[selected_count] = buffers[count] = buffers[index];
      rings[count] = rings[index];
      selected_count += is_selected;
      count += !is_selected;
    }
    const std::size_t pushed_count = ring->push_buffers({selected.data(), selected_count});
    if (pushed_count != selected_count) overflow_count_ += selected_count - pushed_count;
  }
}

void DpdkWorkerPort::transmit_foreign_frames() noexcept {
  for (const auto& device : table_.get_devices()) has_worked_ |= device->transmit_deferred_frames();
  for (const auto& interface : table_.get_interfaces()) {
    if (interface->host_device == nullptr || interface->side != Exit::kUpstream) continue;
    std::array<rte_mbuf*, kBurstSize> storage;
    const std::span buffers = interface->host_device->receive_frames(0, storage);
    if (buffers.empty()) continue;
    has_worked_ = true;
    overflow_count_ += buffers.size() - interface->device.transmit_frames(0, buffers);
  }
}

}  // namespace zanmere
