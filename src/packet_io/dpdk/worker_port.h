#pragma once

#include "packet_io/dpdk/link_monitor.h"
#include "packet_io/dpdk/receive_queue.h"
#include "packet_io/dpdk/transmitter.h"

namespace zanmere {

/// One worker's queues of all devices.
///
/// Receive-side scaling cannot read the tag header, so a worker hands the datagrams of other
/// workers over to them. An idle worker polls at intervals that grow to 1 ms, which works with
/// every driver.
class alignas(RTE_CACHE_LINE_SIZE) DpdkWorkerPort final : public PacketPort {
 public:
  static constexpr std::size_t kDataRingCapacity = 4096;
  static constexpr std::size_t kAcknowledgementRingCapacity = 512;
  /// The most buffers that a port holds.
  static constexpr std::size_t kMaxBufferCount = kDataRingCapacity + kAcknowledgementRingCapacity +
                                                 kMaxDatagramCount + 2 * kBurstSize +
                                                 kMaxCachedBufferCount;

  /// `workers` has the ports of all workers by the time that any is used.
  DpdkWorkerPort(const InterfaceTable& table, LinkMonitor& monitor, std::size_t worker_index,
                 const std::vector<std::unique_ptr<DpdkWorkerPort>>& workers)
      : table_(table),
        monitor_(monitor),
        worker_index_(worker_index),
        workers_(workers),
        transmitter_(table, worker_index) {
    for (const auto& interface : table.get_interfaces()) {
      receive_queues_.emplace_back(*interface, worker_index, overflow_count_);
    }
  }

  [[nodiscard]] FrameBatch receive_batch() override;
  void wait(BootTime now, BootTime deadline) override;
  void wake() override {}

  void allocate_datagrams(std::span<OutgoingDatagram> datagrams) override {
    transmitter_.allocate_datagrams(datagrams, current_buffers_);
  }
  void send_datagrams(std::span<const OutgoingDatagram> datagrams) override {
    transmitter_.send_datagrams(datagrams);
  }
  std::size_t send_packets(Exit exit, std::span<const BarePacket> packets) override {
    return transmitter_.send_packets(exit, packets, current_buffers_);
  }

  /// Counts the current pass as busy, so that `wait` does not sleep.
  void record_activity() noexcept { has_worked_ = true; }

  /// Thread-safe.
  void add_statistics(PortStatistics& statistics) const noexcept {
    statistics.overflow_count += overflow_count_;
    statistics.unsupported_count += unsupported_count_;
  }

 private:
  /// The frames of one burst that have one `Origin`.
  struct Batch {
    std::size_t count = 0;
    std::array<Frame, kBurstSize> frames;
    std::array<rte_mbuf*, kBurstSize> buffers;

    void add_frame(rte_mbuf* buffer, const Frame& frame) noexcept {
      frames[count] = frame;
      buffers[count++] = buffer;
    }
  };

  FrameBatch start_batch(Origin origin, Batch& batch, const Interface* opposite) noexcept;
  void receive_from_workers() noexcept;
  void receive_from_interface(const Interface& interface) noexcept;
  void handle_control_frame(const Interface& interface, rte_mbuf* buffer, FrameKind kind) noexcept;
  void hand_over_datagrams() noexcept;
  /// For worker 0: transmits the frames of the kernel and of threads without a queue.
  void transmit_foreign_frames() noexcept;

  const InterfaceTable& table_;
  LinkMonitor& monitor_;
  std::size_t worker_index_;
  const std::vector<std::unique_ptr<DpdkWorkerPort>>& workers_;
  /// Other workers push buffers whose frame is a UDP payload, with the traffic class in `hash.usr`.
  BufferRing data_ring_{kDataRingCapacity};
  BufferRing acknowledgement_ring_{kAcknowledgementRingCapacity};

  alignas(RTE_CACHE_LINE_SIZE) Transmitter transmitter_;
  /// By interface index.
  std::vector<ReceiveQueue> receive_queues_;
  /// The next source in the current pass: an interface, or after them the other workers.
  std::size_t source_index_ = 0;
  Batch datagrams_;
  Batch packets_;
  BatchBuffers current_buffers_;
  bool has_worked_ = false;
  BootTime idle_start_time_;
  std::atomic<std::uint64_t> overflow_count_ = 0;
  std::atomic<std::uint64_t> unsupported_count_ = 0;
};

}  // namespace zanmere
