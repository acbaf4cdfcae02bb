#pragma once

#include <boost/container/static_vector.hpp>

#include "packet_io/dpdk/backlog.h"
#include "packet_io/dpdk/interface_table.h"
#include "packet_io/ethernet/outer_header.h"

namespace zanmere {

/// The buffers of a `FrameBatch`, by frame index. One that has been taken for output is null.
struct BatchBuffers {
  std::span<rte_mbuf*> buffers;
  /// Where the batch's bare packets can pass in their own frames. Null for datagrams.
  const Interface* opposite = nullptr;
};

/// The output half of one worker's port. The first four methods are those of `PacketPort`.
///
/// Output collects in a backlog for each interface. The driver therefore gets few, large bursts,
/// and a queue that is full for a moment loses nothing.
class Transmitter {
 public:
  using MtuReports = boost::container::static_vector<rte_mbuf*, kBatchSize>;

  Transmitter(const InterfaceTable& table, std::size_t worker_index, BacklogBudget& budget,
              std::atomic<std::uint64_t>& overflow_count);

  void allocate_datagrams(std::span<OutgoingDatagram> datagrams) noexcept;
  void send_datagrams(std::span<const OutgoingDatagram> datagrams) noexcept {
    send_frames(datagrams, {datagram_buffers_});
  }
  void send_frames(std::span<const OutgoingDatagram> datagrams, BatchBuffers batch) noexcept;
  std::size_t send_packets(Exit exit, std::span<const BarePacket> packets,
                           BatchBuffers batch) noexcept;

  /// Returns the ICMP errors about packets that were too large for the inside, without Ethernet
  /// headers. The caller removes them, and routes them like packets from the inside.
  [[nodiscard]] MtuReports& get_mtu_reports() noexcept { return mtu_reports_; }

  /// Returns the number of frames that the devices have taken so far.
  [[nodiscard]] std::size_t get_output_count() const noexcept { return output_count_; }

  /// Offers each backlog of at least `min_frame_count` frames to its device.
  void flush_queues(std::size_t min_frame_count = 1) noexcept;
  /// Sets the time from which the age of further output counts.
  void set_time(BootTime now) noexcept { now_ms_ = to_milliseconds(now); }

 private:
  [[nodiscard]] static std::uint32_t to_milliseconds(BootTime time) noexcept {
    return time.time_since_epoch() / std::chrono::milliseconds(1);
  }

  struct Queue {
    const Interface& interface;
    QueueClass queue_class;
    /// `hash.usr` of each buffer is the value of `now_ms_` at which it was added.
    Backlog backlog;
  };

  [[nodiscard]] Queue& get_queue(const Interface& interface,
                                 bool is_for_acknowledgements = false) noexcept {
    return queues_[2 * interface.index + !is_for_acknowledgements];
  }
  /// Returns `packet` in a frame with `header`, or null if no buffer is free.
  [[nodiscard]] rte_mbuf* make_frame(const EthernetHeader& header, const BarePacket& packet,
                                     BatchBuffers batch) const noexcept;
  /// Writes the headers of `datagrams`, and moves their `buffers` to a backlog.
  template <Family kFamily>
  void queue_datagrams(const Interface& interface, std::span<const OutgoingDatagram> datagrams,
                       rte_mbuf** buffers) noexcept;
  void queue_datagrams(const Interface& interface, std::span<const OutgoingDatagram> datagrams,
                       rte_mbuf** buffers) noexcept;
  /// Prepares `buffer` for a backlog, and returns it.
  rte_mbuf* mark_buffer(rte_mbuf* buffer) const noexcept;
  /// Queues the fragments of `packet`, or reports the MTU. Returns whether the packet is sent.
  bool handle_oversized_packet(Queue& queue, ByteView packet) noexcept;
  void add_mtu_report(ByteView packet, std::size_t mtu) noexcept;

  const InterfaceTable& table_;
  const Interface* default_interface_;
  std::size_t worker_index_;
  std::atomic<std::uint64_t>& overflow_count_;
  OuterHeaderWriter outer_header_;
  std::uint32_t now_ms_ = 0;
  std::size_t output_count_ = 0;
  /// Two for each interface: first that of its acknowledgements, which overtake other frames.
  std::vector<Queue> queues_;
  /// By datagram index; null for a datagram in `scratch_`.
  std::array<rte_mbuf*, PacketPort::kMaxDatagramCount> datagram_buffers_{};
  MtuReports mtu_reports_;
  Bytes scratch_ = Bytes(UINT16_MAX);
};

}  // namespace zanmere
