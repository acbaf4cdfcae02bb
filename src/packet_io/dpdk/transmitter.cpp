#include "packet_io/dpdk/transmitter.h"

#include "net/fragmentation.h"
#include "net/packet_too_big.h"
#include "platform/clock.h"
#include "tag/constants.h"

namespace zanmere {
namespace {

/// A link that refuses a frame for this long is overloaded or dead. The limit is below the resend
/// timeout, so a datagram never waits beside its own copy.
constexpr std::uint32_t kMaxQueueTimeMs = 25;

static_assert(PacketPort::kMaxDatagramCount + kBatchSize <= Backlog::kMaxExcessCount);

[[gnu::cold, gnu::noinline]] void free_buffer(rte_mbuf* buffer) noexcept {
  rte_pktmbuf_free(buffer);
}

/// Returns the interface that takes all datagrams, or null if the routes must be searched.
const Interface* find_default_interface(const InterfaceTable& table) {
  const PeerRoute default_route{{{table.get_outside().address.family}}};
  const Interface* result = nullptr;
  for (const auto& interface : table.get_interfaces()) {
    const std::vector<PeerRoute>& routes = interface->config.routes;
    if (routes.empty()) continue;
    if (result != nullptr || std::ranges::count(routes, default_route) == 0) return nullptr;
    result = interface.get();
  }
  return result;
}

/// Returns the number of frames that were older than `max_age_ms`.
std::size_t discard_expired_frames(Backlog& backlog, std::uint32_t now_ms,
                                   std::uint32_t max_age_ms) noexcept {
  std::size_t count = 0;
  while (count < backlog.get_size() && now_ms - backlog[count]->hash.usr > max_age_ms) ++count;
  backlog.discard_buffers(count);
  return count;
}

}  // namespace

Transmitter::Transmitter(const InterfaceTable& table, std::size_t worker_index,
                         BacklogBudget& budget, std::atomic<std::uint64_t>& overflow_count)
    : table_(table),
      default_interface_(find_default_interface(table)),
      worker_index_(worker_index),
      overflow_count_(overflow_count),
      outer_header_(table.get_outside().address) {
  for (const auto& interface : table.get_interfaces()) {
    for (const QueueClass queue_class : {QueueClass::kAcknowledgement, QueueClass::kDefault})
      queues_.push_back({*interface, queue_class, Backlog(budget)});
  }
}

inline rte_mbuf* Transmitter::mark_buffer(rte_mbuf* buffer) const noexcept {
  buffer->hash.usr = now_ms_;
  return buffer;
}

void Transmitter::allocate_datagrams(std::span<OutgoingDatagram> datagrams) noexcept {
  const std::size_t header_size = ETH_HLEN + outer_header_.get_size();
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    OutgoingDatagram& datagram = datagrams[index];
    rte_mbuf* buffer = datagram_buffers_[index] =
        table_.get_pool().allocate_frame(header_size + datagram.size);
    datagram.data = buffer == nullptr ? scratch_.data() : get_frame(*buffer).data() + header_size;
    datagram.frame_index = index;
  }
}

void Transmitter::send_frames(std::span<const OutgoingDatagram> datagrams,
                              BatchBuffers batch) noexcept {
  if (default_interface_ != nullptr && default_interface_->is_usable()) {
    queue_datagrams(*default_interface_, datagrams, batch.buffers.data());
  } else {
    // Consecutive datagrams mostly take one path, and share the search for its route.
    for (std::span rest = datagrams; !rest.empty();) {
      const OutgoingDatagram& first = rest.front();
      const std::span run(rest.begin(), std::ranges::find_if(rest, [&](const auto& datagram) {
                            return datagram.destination != first.destination ||
                                   datagram.source_port_index != first.source_port_index;
                          }));
      rest = rest.subspan(run.size());
      if (const auto* interface = table_.find_route(*first.destination, first.source_port_index)) {
        queue_datagrams(*interface, run, batch.buffers.data());
      } else {
        for (const OutgoingDatagram& datagram : run)
          free_buffer(std::exchange(batch.buffers[datagram.frame_index], nullptr));
      }
    }
  }
  flush_queues(kBatchSize);
}

void Transmitter::queue_datagrams(const Interface& interface,
                                  std::span<const OutgoingDatagram> datagrams,
                                  rte_mbuf** buffers) noexcept {
  outer_header_.get_family() == Family::kIpv4
      ? queue_datagrams<Family::kIpv4>(interface, datagrams, buffers)
      : queue_datagrams<Family::kIpv6>(interface, datagrams, buffers);
}

template <Family kFamily>
void Transmitter::queue_datagrams(const Interface& interface,
                                  std::span<const OutgoingDatagram> datagrams,
                                  rte_mbuf** buffers) noexcept {
  // The loop uses copies, because the compiler would load each member again after each store.
  const OuterHeaderWriter writer = outer_header_;
  const EthernetHeader ethernet = interface.get_header();
  const std::size_t max_size = interface.link.mtu - writer.get_size();
  const bool is_checksum_offloaded =
      kFamily == Family::kIpv6 && interface.device.is_udp_checksum_offloaded();
  std::array<rte_mbuf*, PacketPort::kMaxDatagramCount> output;
  rte_mbuf** output_end = output.data();
  for (const OutgoingDatagram& datagram : datagrams) {
    rte_mbuf* buffer = std::exchange(buffers[datagram.frame_index], nullptr);
    if (buffer == nullptr || datagram.size > max_size ||
        datagram.destination->address.family != kFamily) [[unlikely]] {
      free_buffer(buffer);
      continue;
    }
    const std::uint8_t* end = datagram.data + datagram.size;
    std::uint8_t* packet = kFamily == Family::kIpv4
                               ? writer.prepend_ipv4_headers(datagram)
                               : writer.prepend_ipv6_headers(datagram, is_checksum_offloaded);
    const std::uint8_t* frame = ethernet.prepend_to(packet, get_ether_type(kFamily));
    set_frame(*buffer, {frame, end});
    buffer->ol_flags = 0;
    if (is_checksum_offloaded) {
      buffer->ol_flags = RTE_MBUF_F_TX_IPV6 | RTE_MBUF_F_TX_UDP_CKSUM;
      buffer->l2_len = packet - frame;
      buffer->l3_len = kIpv6HeaderSize;
    }
    if (is_acknowledgement({datagram.data, datagram.size})) [[unlikely]] {
      get_queue(interface, /*is_for_acknowledgements=*/true)
          .backlog.push_buffer(mark_buffer(buffer));
    } else {
      *output_end++ = mark_buffer(buffer);
    }
  }
  get_queue(interface).backlog.push_buffers({output.data(), output_end});
}

[[gnu::flatten]] std::size_t Transmitter::send_packets(Exit exit,
                                                       std::span<const BarePacket> packets,
                                                       BatchBuffers batch) noexcept {
  const bool is_transit = batch.opposite != nullptr && batch.opposite->side == exit;
  const Interface* interface = is_transit ? batch.opposite : table_.find_exit(exit);
  if (interface == nullptr) return 0;
  const EthernetHeader header = interface->get_header();
  Queue& queue = get_queue(*interface);
  const bool is_usable = interface->is_usable();
  const std::size_t mtu = is_usable ? interface->link.mtu : 0;
  std::size_t sent_count = 0;
  for (const BarePacket packet : packets) {
    rte_mbuf* buffer = nullptr;
    if (is_transit && packet.frame_index != kNoFrame) {
      buffer = std::exchange(batch.buffers[packet.frame_index], nullptr);
    } else if (packet.size <= mtu) {
      buffer = make_frame(header, packet, batch);
    } else if (is_usable) {
      sent_count += handle_oversized_packet(queue, {packet.data, packet.size});
    }
    if (buffer == nullptr) continue;
    queue.backlog.push_buffer(mark_buffer(buffer));
    ++sent_count;
    if (sent_count % kBurstSize == 0) flush_queues(kBatchSize);
  }
  flush_queues(kBatchSize);
  return sent_count;
}

inline rte_mbuf* Transmitter::make_frame(const EthernetHeader& header, const BarePacket& packet,
                                         BatchBuffers batch) const noexcept {
  auto* data = const_cast<std::uint8_t*>(packet.data);
  rte_mbuf* buffer = nullptr;
  if (packet.frame_index != kNoFrame) {
    buffer = std::exchange(batch.buffers[packet.frame_index], nullptr);
  } else {
    buffer = table_.get_pool().allocate_frame(header.get_size() + packet.size);
    if (buffer == nullptr) return nullptr;
    data = get_frame(*buffer).data() + header.get_size();
    std::memcpy(data, packet.data, packet.size);
  }
  const std::uint16_t ether_type = get_ether_type({packet.data, packet.size});
  set_frame(*buffer, {header.prepend_to(data, ether_type), data + packet.size});
  buffer->ol_flags = 0;
  return buffer;
}

[[gnu::cold, gnu::noinline]] bool Transmitter::handle_oversized_packet(Queue& queue,
                                                                       ByteView packet) noexcept {
  if (!Fragmenter::may_fragment(packet)) {
    if (queue.interface.side == Exit::kInside) add_mtu_report(packet, queue.interface.link.mtu);
    return false;
  }
  const EthernetHeader header = queue.interface.get_header();
  Fragmenter fragmenter(packet, queue.interface.link.mtu);
  while (const std::size_t size = fragmenter.measure_fragment()) {
    rte_mbuf* buffer = table_.get_pool().allocate_frame(header.get_size() + size);
    if (buffer == nullptr) return false;
    const std::span fragment = get_frame(*buffer).last(size);
    fragmenter.write_fragment(fragment);
    header.prepend_to(fragment.data(), ETH_P_IP);
    queue.backlog.push_buffer(mark_buffer(buffer));
    flush_queues(kBatchSize);
  }
  return true;
}

void Transmitter::add_mtu_report(ByteView packet, std::size_t mtu) noexcept {
  const std::size_t size = measure_packet_too_big(packet);
  if (size == 0 || mtu_reports_.size() == MtuReports::capacity()) return;
  rte_mbuf* buffer = table_.get_pool().allocate_frame(size);
  if (buffer == nullptr) return;
  write_packet_too_big(packet, mtu, get_frame(*buffer));
  mtu_reports_.push_back(buffer);
}

[[gnu::noinline]] void Transmitter::flush_queues(std::size_t min_frame_count) noexcept {
  for (Queue& queue : queues_) {
    Backlog& backlog = queue.backlog;
    if (backlog.get_size() < min_frame_count) continue;
    // A worker that hangs within a pass must not deliver it afterwards, because a sibling has.
    std::size_t expired_count = discard_expired_frames(backlog, to_milliseconds(read_boot_clock()),
                                                       kTimestampTolerance.count());
    const std::size_t excess_count = backlog.flush_buffers([&](std::span<rte_mbuf*> buffers) {
      const std::size_t count =
          queue.interface.device.offer_frames(worker_index_, buffers, queue.queue_class);
      output_count_ += count;
      return count;
    });
    expired_count += discard_expired_frames(backlog, now_ms_, kMaxQueueTimeMs);
    if (excess_count + expired_count != 0) overflow_count_ += excess_count + expired_count;
  }
}

}  // namespace zanmere
