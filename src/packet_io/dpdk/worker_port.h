#pragma once

#include "packet_io/dpdk/handoff.h"
#include "packet_io/dpdk/link_monitor.h"
#include "packet_io/dpdk/receive_queue.h"
#include "packet_io/dpdk/transmitter.h"

namespace zanmere {

/// One worker's queues of all devices.
///
/// The port parses one batch ahead, so that the worker can prefetch it. An idle worker polls at
/// intervals that grow to 2 ms, which works with every driver.
class alignas(RTE_CACHE_LINE_SIZE) DpdkWorkerPort final : public PacketPort {
 public:
  /// The most buffers that a port holds beyond `DpdkConfig::backlog_size`.
  static constexpr std::size_t kMaxBufferCount =
      HandoffRings::kCapacity + Backlog::kMaxExcessCount + kMaxCachedBufferCount + 2 * kBatchSize;

  /// `handoff_rings` has an element for each worker.
  DpdkWorkerPort(const InterfaceTable& table, LinkMonitor& monitor, std::size_t worker_index,
                 std::span<HandoffRings> handoff_rings);

  [[nodiscard]] FrameBatch receive_batch() override;
  void wait(BootTime now, BootTime deadline) override;
  void wake() override {}

  void allocate_datagrams(std::span<OutgoingDatagram> datagrams) override {
    transmitter_.allocate_datagrams(datagrams);
  }
  void send_datagrams(std::span<const OutgoingDatagram> datagrams) override {
    transmitter_.send_datagrams(datagrams);
  }
  void send_frames(std::span<const OutgoingDatagram> datagrams) override {
    transmitter_.send_frames(datagrams, current_buffers_);
  }
  std::size_t send_packets(Exit exit, std::span<const BarePacket> packets) override {
    return transmitter_.send_packets(exit, packets, current_buffers_);
  }
  void send_host_packets(std::span<const BarePacket> packets) override;

  /// Drops the frames that the devices have received so far. Those from before a worker's start can
  /// be seconds old, and a stale BFD packet would confuse the neighboring routers.
  void discard_input() noexcept;

  /// Counts the current pass as busy, so that `wait` does not sleep.
  void record_activity() noexcept { has_worked_ = true; }

  /// Thread-safe.
  void add_statistics(PortStatistics& statistics) const noexcept {
    statistics.overflow_count += overflow_count_;
    statistics.unsupported_count += unsupported_count_;
  }

 private:
  struct Batch {
    Origin origin = Origin::kOutside;
    /// As in `BatchBuffers`.
    const Interface* opposite = nullptr;
    std::size_t count = 0;
    std::array<Frame, kBatchSize> frames;
    std::array<rte_mbuf*, kBatchSize> buffers;

    [[nodiscard]] std::size_t count_free_slots() const noexcept { return kBatchSize - count; }
    void add_frame(rte_mbuf* buffer, std::span<std::uint8_t> bytes,
                   std::uint8_t traffic_class) noexcept {
      const std::size_t index = count++;
      buffers[index] = buffer;
      frames[index] = {bytes.data(), static_cast<std::uint32_t>(bytes.size()), traffic_class};
    }
  };

  /// A packet to or from a host device that waits for its batch. `hash.usr` of its buffer is the
  /// index of its interface.
  struct HostPacket {
    rte_mbuf* buffer;
    std::span<std::uint8_t> bytes;
  };
  using HostPackets = boost::container::static_vector<HostPacket, kBatchSize>;

  /// Polls the sources round-robin until two batches are ready, or the sources yield too little.
  void prepare_batches() noexcept;
  /// Handles a frame that the two shortcuts for common frames do not recognize.
  void parse_frame(ReceiveQueue& queue, rte_mbuf* buffer) noexcept;
  void add_datagram(ReceiveQueue& queue, Batch& batch, rte_mbuf* buffer,
                    std::span<std::uint8_t> payload, std::uint8_t traffic_class) noexcept;
  /// Makes `batch` the last ready one, unless it is empty.
  void commit_batch(Batch& batch, Origin origin, const Interface* opposite) noexcept;
  /// Commits the open batch if it has at least `min_count` datagrams.
  void commit_datagrams(std::size_t min_count) noexcept;
  void release_current_batch() noexcept;
  /// Returns the number of datagrams that still wait.
  std::size_t receive_from_workers() noexcept;
  void receive_mtu_reports() noexcept;
  void receive_host_packets(HostPackets& packets, Origin origin) noexcept;
  void receive_from_queue(ReceiveQueue& queue) noexcept;
  void handle_control_frame(const Interface& interface, rte_mbuf* buffer,
                            ParsedFrame parsed) noexcept;
  void send_to_host(const Interface& interface, std::span<std::uint8_t> frame,
                    std::size_t packet_offset) noexcept;
  /// Takes `buffer`, which came from the host device of `interface`.
  void send_from_host(const Interface& interface, rte_mbuf* buffer) noexcept;
  void send_copy(Device& device, ByteView frame) noexcept;
  /// For worker 0: transmits the frames of the kernel and of threads without a queue. Those that
  /// could need a tag go to `host_output_` instead.
  void transmit_foreign_frames() noexcept;

  const InterfaceTable& table_;
  LinkMonitor& monitor_;
  std::size_t worker_index_;
  std::size_t worker_count_;
  std::atomic<std::uint64_t> overflow_count_ = 0;
  std::atomic<std::uint64_t> unsupported_count_ = 0;
  BacklogBudget budget_;
  Transmitter transmitter_;
  Handoff handoff_;
  /// For each interface, one of each `QueueClass`.
  std::vector<ReceiveQueue> receive_queues_;
  /// The frames in the backlogs of `receive_queues_`.
  std::size_t waiting_input_count_ = 0;
  /// The next source to poll: a receive queue, or after them the other workers.
  std::size_t source_index_ = 0;
  /// One batch can be ready when an interface yields two more.
  std::array<Batch, 3> batch_storage_;
  /// The ready batches from the oldest to the newest, the open batch of datagrams, and then an
  /// empty one. The worker prefetches one batch ahead, so a small batch would leave it no time to
  /// prefetch the next. The open batch therefore collects the datagrams of several sources.
  std::array<Batch*, 3> batches_{&batch_storage_[0], &batch_storage_[1], &batch_storage_[2]};
  std::size_t ready_count_ = 0;
  /// The number of batches since the last empty one.
  std::size_t pass_batch_count_ = 0;
  /// Those of the first batch, while the worker has it.
  BatchBuffers current_buffers_;
  HostPackets host_input_;
  HostPackets host_output_;
  /// Bundles are faster on sockets, and on a memif that copies, which takes as long for a frame as
  /// the worker does.
  bool prefers_bundles_;
  bool has_worked_ = false;
  BootTime idle_start_time_;
};

}  // namespace zanmere
