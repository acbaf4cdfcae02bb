#include "packet_io/dpdk/worker_port.h"

#include <algorithm>

#include "net/packet_fields.h"
#include "packet_io/dpdk/grace_period.h"
#include "packet_io/dpdk/memif/memif_device.h"
#include "platform/clock.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// A worker polls without a pause for this long after its last frame. Then it sleeps for a fraction
/// of its idle time, which bounds the delay that the sleep adds after a gap in the traffic.
constexpr Duration kSpinDuration = 100us;
constexpr int kIdleTimePerSleepTime = 4;
constexpr Duration kMaxSleepDuration = 1ms;
/// A wake-up costs up to 50 us on a virtual machine, so a worker without traffic sleeps longer.
constexpr Duration kMinLongIdleDuration = 100ms;
constexpr Duration kLongSleepDuration = 2ms;

/// A smaller batch stays open. Each source can thus add at least as many datagrams as it has.
constexpr std::size_t kMinBatchCount = kBatchSize / 2 + 1;

/// The worker's timers run after this many batches.
constexpr std::size_t kMaxPassBatchCount = 4;

/// For a frame that no router forwards. The host sends IP packets only through the outside device,
/// so nothing may make the edge router its next hop.
bool may_reach_host(const Interface& interface, ByteView frame, const ParsedFrame& parsed,
                    const Endpoint& outside) {
  if (interface.side == Exit::kUpstream) return !is_redirect_frame(frame, parsed);
  // Members' packets reach the host through the edge router, which must resolve its addresses. The
  // `LinkMonitor` answers for that of `outside`.
  return parsed.kind == FrameKind::kNeighbor &&
         find_solicited_address(frame, parsed).value_or(outside.address) != outside.address;
}

/// Returns the interface of the aggregated link on which the host's frames leave.
const Interface& select_host_exit(const Interface& interface) {
  auto member = std::ranges::find_if(interface.aggregate, &Interface::is_working);
  if (member == interface.aggregate.end())
    member = std::ranges::find_if(interface.aggregate, &Interface::is_usable);
  return member != interface.aggregate.end() ? **member : interface;
}

}  // namespace

DpdkWorkerPort::DpdkWorkerPort(const InterfaceTable& table, LinkMonitor& monitor,
                               std::size_t worker_index, std::span<HandoffRings> handoff_rings)
    : table_(table),
      monitor_(monitor),
      worker_index_(worker_index),
      worker_count_(handoff_rings.size()),
      budget_{.capacity = table.get_config().backlog_size},
      transmitter_(table, worker_index, budget_, overflow_count_),
      handoff_(table, handoff_rings, worker_index, budget_, overflow_count_),
      prefers_bundles_(table.get_config().use_sockets) {
  for (const auto& interface : table.get_interfaces()) {
    // The classes with few datagrams come first, so that the others complete their batch.
    for (const QueueClass queue_class : {QueueClass::kStranger, QueueClass::kAcknowledgement,
                                         QueueClass::kDefault, QueueClass::kData})
      receive_queues_.emplace_back(table, *interface, worker_index, queue_class, budget_);
    prefers_bundles_ |=
        !interface->config.routes.empty() && is_copying_memif(interface->config.device);
  }
}

FrameBatch DpdkWorkerPort::receive_batch() {
  release_current_batch();
  if (pass_batch_count_ < kMaxPassBatchCount) prepare_batches();
  if (pass_batch_count_ == kMaxPassBatchCount || ready_count_ == 0) {
    pass_batch_count_ = 0;
    if (worker_index_ == 0) transmit_foreign_frames();
    report_quiescent_state();
    return {};
  }
  ++pass_batch_count_;
  has_worked_ = true;
  Batch& batch = *batches_[0];
  current_buffers_ = {{batch.buffers.data(), batch.count}, batch.opposite};
  return {.origin = batch.origin,
          .frames = {batch.frames.data(), batch.count},
          .next_frames = {batches_[1]->frames.data(), batches_[1]->count},
          .has_own_buffers = true,
          .can_send_frames = !prefers_bundles_,
          .next_origin = batches_[1]->origin,
          .may_lose_acknowledgements =
              std::ranges::any_of(receive_queues_, &ReceiveQueue::may_lose_acknowledgements)};
}

void DpdkWorkerPort::wait(BootTime now, BootTime deadline) {
  transmitter_.set_time(read_boot_clock());
  transmitter_.flush_queues();
  handoff_.flush_outputs();
  if (std::exchange(has_worked_, false)) idle_start_time_ = now;
  const Duration idle_duration = now - idle_start_time_;
  if (idle_duration < kSpinDuration || deadline <= now) return;
  pause_device_access();
  const Duration duration = idle_duration < kMinLongIdleDuration
                                ? std::min(idle_duration / kIdleTimePerSleepTime, kMaxSleepDuration)
                                : kLongSleepDuration;
  std::this_thread::sleep_for(std::min(duration, deadline - now));
  resume_device_access();
  transmitter_.set_time(read_boot_clock());
}

void DpdkWorkerPort::discard_input() noexcept {
  transmitter_.set_time(read_boot_clock());
  std::vector<rte_mbuf*> storage(table_.get_config().descriptor_count);
  for (const auto& interface : table_.get_interfaces()) {
    const std::span buffers = interface->device.receive_frames(worker_index_, storage);
    free_buffers(buffers);
    overflow_count_ += buffers.size();
  }
}

void DpdkWorkerPort::release_current_batch() noexcept {
  if (current_buffers_.buffers.empty()) return;
  free_buffers(current_buffers_.buffers);
  current_buffers_ = {};
  batches_[0]->count = 0;
  batches_ = {batches_[1], batches_[2], batches_[0]};
  --ready_count_;
}

void DpdkWorkerPort::prepare_batches() noexcept {
  if (!host_output_.empty() && ready_count_ < 2) [[unlikely]]
    receive_host_packets(host_output_, Origin::kHostOutput);
  if (!transmitter_.get_mtu_reports().empty() && ready_count_ < 2) [[unlikely]]
    receive_mtu_reports();
  const std::span interfaces = table_.get_interfaces();
  // Each source is polled twice, because a single busy source must yield both batches.
  const std::size_t poll_count = 2 * (receive_queues_.size() + 1);
  for (std::size_t poll_index = 0; poll_index < poll_count && ready_count_ < 2; ++poll_index) {
    if (poll_index == poll_count / 2 && budget_.used_count == 0) break;
    // These packets are of one interface, because they precede the next one's poll.
    if (!host_input_.empty()) [[unlikely]] {
      const bool is_interior = interfaces[host_input_[0].buffer->hash.usr]->link.is_interior;
      receive_host_packets(host_input_,
                           is_interior ? Origin::kInteriorHostInput : Origin::kHostInput);
    } else if (source_index_ < receive_queues_.size()) {
      receive_from_queue(receive_queues_[source_index_++]);
    } else {
      source_index_ = 0;
      // The other workers together can hand off more than the rest of one batch in each round.
      if (worker_count_ > 1 && receive_from_workers() >= kMinBatchCount) receive_from_workers();
      commit_datagrams(1);
    }
  }
  if (ready_count_ < 2) commit_datagrams(1);
}

void DpdkWorkerPort::commit_datagrams(std::size_t min_count) noexcept {
  if (ready_count_ < batches_.size() && batches_[ready_count_]->count >= min_count)
    commit_batch(*batches_[ready_count_], Origin::kOutside, nullptr);
}

void DpdkWorkerPort::commit_batch(Batch& batch, Origin origin, const Interface* opposite) noexcept {
  if (batch.count == 0) return;
  batch.origin = origin;
  batch.opposite = opposite;
  std::iter_swap(std::ranges::find(batches_, &batch), &batches_[ready_count_++]);
}

std::size_t DpdkWorkerPort::receive_from_workers() noexcept {
  Batch& datagrams = *batches_[ready_count_];
  InputBacklog& input = handoff_.receive_datagrams();
  input.consume_frames(datagrams.count_free_slots(), [&](rte_mbuf* buffer) {
    // The other worker's cache still shares the lines that this one will write.
    prefetch_for_writing(buffer, 0);
    prefetch_for_writing(get_frame(*buffer).data(), 0);
    prefetch_for_writing(get_frame(*buffer).data(), kCacheLineSize);
    datagrams.add_frame(buffer, get_frame(*buffer), buffer->hash.usr);
  });
  commit_datagrams(kMinBatchCount);
  return input.get_size();
}

void DpdkWorkerPort::receive_mtu_reports() noexcept {
  Batch& packets = *batches_[ready_count_ + 1];
  Transmitter::MtuReports& reports = transmitter_.get_mtu_reports();
  for (rte_mbuf* buffer : reports) packets.add_frame(buffer, get_frame(*buffer), 0);
  reports.clear();
  commit_batch(packets, Origin::kInside, nullptr);
}

void DpdkWorkerPort::receive_host_packets(HostPackets& packets, Origin origin) noexcept {
  Batch& batch = *batches_[ready_count_ + 1];
  for (const auto& [buffer, bytes] : packets) batch.add_frame(buffer, bytes, 0);
  packets.clear();
  commit_batch(batch, origin, nullptr);
}

[[gnu::flatten]] void DpdkWorkerPort::receive_from_queue(ReceiveQueue& queue) noexcept {
  const Interface& interface = queue.get_interface();
  waiting_input_count_ -= queue.get_size();
  const std::size_t discarded_count =
      queue.receive_frames(transmitter_.get_output_count(), waiting_input_count_ != 0);
  if (discarded_count == 0 && queue.get_size() == 0) return;
  if (discarded_count != 0) overflow_count_ += discarded_count;
  has_worked_ = true;
  Batch& datagrams = *batches_[ready_count_];
  Batch& packets = *batches_[ready_count_ + 1];
  const OuterHeaderMatcher matcher(table_.get_outside());
  queue.consume_frames(datagrams.count_free_slots(), [&](rte_mbuf* buffer) {
    const std::span frame = get_frame(*buffer);
    const bool is_usable = buffer->data_off >= kMaxEncapsulationSize && buffer->nb_segs == 1;
    if (is_usable && matcher.matches_frame(frame)) [[likely]] {
      return add_datagram(queue, datagrams, buffer,
                          frame.subspan(OuterHeaderMatcher::kPayloadOffset),
                          frame[OuterHeaderMatcher::kTrafficClassOffset]);
    }
    const std::size_t size = interface.parser.measure_unicast_packet(frame);
    if (!is_usable || size == 0 || size == RouteProber::kProbeSize ||
        ExpiryProber::is_icmp(frame.subspan(ETH_HLEN)) || interface.is_for_host(frame))
      return parse_frame(queue, buffer);
    packets.add_frame(buffer, frame.subspan(ETH_HLEN, size), 0);
  });
  waiting_input_count_ += queue.get_size();
  commit_datagrams(kMinBatchCount);
  commit_batch(packets, interface.get_origin(), interface.opposite);
  handoff_.flush_outputs(kBatchSize);
}

[[gnu::flatten, gnu::noinline]] void DpdkWorkerPort::parse_frame(ReceiveQueue& queue,
                                                                 rte_mbuf* buffer) noexcept {
  const Interface& interface = queue.get_interface();
  // Some drivers chain the segments of a jumbo frame. Only one above the MTU cannot be joined.
  const bool is_usable =
      rte_pktmbuf_linearize(buffer) == 0 && reserve_headroom(*buffer, kMaxEncapsulationSize);
  const std::span bytes = get_frame(*buffer);
  ParsedFrame parsed = is_usable ? interface.parser.parse_frame(bytes) : ParsedFrame{};
  const std::span payload(bytes.data() + parsed.offset, parsed.size);
  const bool is_for_monitor =
      (parsed.kind == FrameKind::kPacket || parsed.kind == FrameKind::kHost) &&
      interface.side == Exit::kInside &&
      (RouteProber::is_probe(payload, table_.get_outside().address) ||
       ExpiryProber::is_answer(payload));
  if (parsed.kind == FrameKind::kPacket && interface.is_for_host(bytes))
    parsed.kind = interface.parser.classify_host_packet(payload);
  if (is_for_monitor) [[unlikely]] {
    monitor_.submit_frame(interface, bytes);
    rte_pktmbuf_free(buffer);
  } else if (parsed.kind == FrameKind::kPacket) [[likely]] {
    batches_[ready_count_ + 1]->add_frame(buffer, payload, 0);
  } else if (parsed.kind == FrameKind::kDatagram) {
    add_datagram(queue, *batches_[ready_count_], buffer, payload, parsed.traffic_class);
  } else if (parsed.kind == FrameKind::kHost && interface.side == Exit::kUpstream) {
    buffer->hash.usr = interface.index;
    host_input_.push_back({buffer, payload});
  } else {
    handle_control_frame(interface, buffer, parsed);
  }
}

void DpdkWorkerPort::add_datagram(ReceiveQueue& queue, Batch& batch, rte_mbuf* buffer,
                                  std::span<std::uint8_t> payload,
                                  std::uint8_t traffic_class) noexcept {
  if (is_acknowledgement(payload)) [[unlikely]]
    queue.record_acknowledgement();
  if (worker_count_ == 1 || !handoff_.hand_off_datagram(buffer, payload, traffic_class))
    batch.add_frame(buffer, payload, traffic_class);
}

[[gnu::noinline]] void DpdkWorkerPort::handle_control_frame(const Interface& interface,
                                                            rte_mbuf* buffer,
                                                            ParsedFrame parsed) noexcept {
  const std::span frame = get_frame(*buffer);
  if (parsed.kind == FrameKind::kUnsupported) {
    ++unsupported_count_;
  } else if (parsed.kind == FrameKind::kHost) {
    send_to_host(interface, frame, parsed.offset);
  } else {
    if (parsed.kind == FrameKind::kNeighbor) monitor_.submit_frame(interface, frame);
    Device* host_device = interface.host_device;
    if (host_device != nullptr && may_reach_host(interface, frame, parsed, table_.get_outside()) &&
        (is_multicast_frame(frame) || host_device->is_destination_of(frame))) {
      send_copy(*host_device, frame);
    }
    const bool is_own = std::ranges::any_of(interface.aggregate, [&](const Interface* member) {
      return member->device.is_destination_of(frame);
    });
    const bool is_blocked = parsed.kind == FrameKind::kLinkScope && table_.is_withdrawn() &&
                            is_routing_frame(frame, parsed);
    if (interface.opposite != nullptr && !is_own && !is_blocked)
      send_copy(interface.opposite->device, frame);
  }
  rte_pktmbuf_free(buffer);
}

void DpdkWorkerPort::send_host_packets(std::span<const BarePacket> packets) {
  for (const BarePacket& packet : packets) {
    rte_mbuf*& buffer = current_buffers_.buffers[packet.frame_index];
    const Interface& interface = *table_.get_interfaces()[buffer->hash.usr];
    if (batches_[0]->origin == Origin::kHostOutput) {
      send_from_host(interface, std::exchange(buffer, nullptr));
    } else {
      const std::span frame = get_frame(*buffer);
      send_to_host(interface, frame, packet.data - frame.data());
    }
  }
}

void DpdkWorkerPort::send_from_host(const Interface& interface, rte_mbuf* buffer) noexcept {
  Device& device = select_host_exit(interface).device;
  if (device.transmit_frames(0, {&buffer, 1}) == 0) ++overflow_count_;
}

void DpdkWorkerPort::send_to_host(const Interface& interface, std::span<std::uint8_t> frame,
                                  std::size_t packet_offset) noexcept {
  if (interface.host_device != nullptr) {
    // A routed address has the MAC address of the router on the other side.
    std::ranges::copy(interface.host_device->get_mac_address(), frame.begin());
    send_copy(*interface.host_device, frame);
  } else if (const Interface* other = table_.find_host_interface()) {
    // Any link can carry a routed address. The kernel expects it in the VLAN of its own link.
    const EthernetHeader header{other->host_device->get_mac_address(),
                                load_mac_address(&frame[ETH_ALEN]), other->link.vlan};
    const std::span packet = frame.subspan(packet_offset);
    send_copy(*other->host_device, {header.prepend_to(packet.data(), get_ether_type(packet)),
                                    header.get_size() + packet.size()});
  }
}

void DpdkWorkerPort::send_copy(Device& device, ByteView frame) noexcept {
  rte_mbuf* copy = table_.get_pool().copy_frame(frame);
  if (copy == nullptr || device.transmit_frames(worker_index_, {&copy, 1}) == 0) ++overflow_count_;
}

void DpdkWorkerPort::transmit_foreign_frames() noexcept {
  for (const auto& device : table_.get_devices()) has_worked_ |= device->transmit_deferred_frames();
  for (const auto& interface : table_.get_interfaces()) {
    if (interface->link.host_device.empty() || interface->side != Exit::kUpstream) continue;
    std::array<rte_mbuf*, kBatchSize> storage;
    const std::span free_storage = std::span(storage).subspan(host_output_.size());
    if (free_storage.empty()) return;
    for (rte_mbuf* buffer : interface->host_device->receive_frames(0, free_storage)) {
      has_worked_ = true;
      const bool is_usable =
          rte_pktmbuf_linearize(buffer) == 0 && reserve_headroom(*buffer, kMaxEncapsulationSize);
      const std::span frame = get_frame(*buffer);
      const ParsedFrame parsed = is_usable ? interface->parser.parse_frame(frame) : ParsedFrame{};
      const std::span packet = frame.subspan(parsed.offset, parsed.size);
      // A packet that the kernel has forwarded from another link gets no tag.
      if (parsed.kind == FrameKind::kPacket && !packet.empty() && !is_multicast_frame(frame) &&
          interface->parser.is_host_address(parse_packet_fields(packet).source.address)) {
        buffer->hash.usr = interface->index;
        host_output_.push_back({buffer, packet});
      } else {
        // The station that the host answers can be on either side.
        if (parsed.kind == FrameKind::kNeighbor && !is_multicast_frame(frame) &&
            interface->opposite != nullptr)
          send_copy(select_host_exit(*interface->opposite).device, frame);
        send_from_host(*interface, buffer);
      }
    }
  }
}

}  // namespace zanmere
