#include "forwarding/wire/card_load.h"

#include "forwarding/wire/ipsec_gateway.h"
#include "lab/load/checker.h"
#include "lab/load/load_threads.h"
#include "packet_io/ethernet/frame.h"
#include "packet_io/ethernet/outer_header.h"
#include "platform/clock.h"
#include "tag/header.h"

namespace zanmere {
namespace {

constexpr std::size_t kOuterHeaderSize = ETH_HLEN + kIpv4HeaderSize + kUdpHeaderSize;

struct Wiring {
  std::shared_ptr<const CardPair> cards;
  std::shared_ptr<const RoleTopology> topology;
  DeviceKind device;
};

/// Puts each datagram into a frame, and selects its queue as a card would.
class CardWriter final : public DatagramWriter {
 public:
  explicit CardWriter(const Wiring& wiring)
      : wiring_(wiring), outside_(wiring.topology->routers.front().config.outside) {}

  std::span<const DatagramBuffer> append_datagrams(const Endpoint& destination,
                                                   std::span<const std::size_t> sizes) override {
    if (count_ + sizes.size() > kCapacity || destination != destination_) flush();
    destination_ = destination;
    for (const std::size_t size : sizes) {
      payloads_[count_++] = {&storage_[used_size_ + kOuterHeaderSize], size};
      used_size_ += kOuterHeaderSize + size;
    }
    return std::span(payloads_).first(count_).last(sizes.size());
  }

  void flush() override {
    if (count_ == 0) return;
    const bool is_outside = destination_ == outside_;
    const std::span rings =
        (is_outside ? wiring_.cards->outside : wiring_.cards->inside).get_receive_rings();
    queues_.resize(rings.size());
    for (const DatagramBuffer payload : std::span(payloads_).first(count_)) {
      const bool is_bare =
          !is_outside || (wiring_.device == DeviceKind::kRouter && !is_tagged_datagram(payload));
      queues_[rings.size() == 1 ? 0 : select_queue(payload) % rings.size()].push_back(
          is_bare ? wrap_packet(payload) : wrap_datagram(payload));
    }
    for (std::size_t index = 0; index < rings.size(); ++index) {
      rings[index].push_frames(queues_[index]);
      queues_[index].clear();
    }
    count_ = used_size_ = 0;
  }

 private:
  static constexpr std::size_t kCapacity = kMaxBurstSize;

  [[nodiscard]] std::size_t select_queue(ByteView payload) const {
    if (!is_tagged_datagram(payload)) return mix_bits(hash_flow(payload));
    const TagHeader header = load_tag_header(payload);
    // Receive-side scaling hashes the sender's address and source port.
    return mix_bits(header.stream_id + header.sender_id + header.queue_index);
  }

  static ByteView wrap_packet(std::span<std::uint8_t> packet) {
    return {EthernetHeader().prepend_to(packet.data(), get_ether_type(packet)),
            packet.data() + packet.size()};
  }

  [[nodiscard]] ByteView wrap_datagram(std::span<std::uint8_t> payload) const {
    const OutgoingDatagram datagram{.destination = &outside_,
                                    .data = payload.data(),
                                    .size = static_cast<std::uint16_t>(payload.size())};
    return wrap_packet({OuterHeaderWriter(outside_.address).prepend_to(datagram, false),
                        payload.data() + payload.size()});
  }

  Wiring wiring_;
  Endpoint outside_;
  Endpoint destination_;
  std::unique_ptr<std::uint8_t[]> storage_ = std::make_unique_for_overwrite<std::uint8_t[]>(
      kCapacity * ETH_FRAME_LEN + MemifRing::kLineSize);
  std::size_t used_size_ = 0;
  std::array<DatagramBuffer, kCapacity> payloads_;
  std::size_t count_ = 0;
  std::vector<std::vector<ByteView>> queues_;
};

/// A transmit ring that all threads of a sink read. Each checks the frames of its own peers or
/// flows.
struct SharedRing {
  struct alignas(64) Cursor {
    std::atomic<MemifSlot> slot;
  };

  const MemifRing& ring;
  bool is_outside;
  /// By thread index.
  std::vector<Cursor> cursors;
};

class CardSink final : public LoadTask {
 public:
  CardSink(const Wiring& wiring, const LoadContext& context,
           std::shared_ptr<std::vector<SharedRing>> rings, std::shared_ptr<DeliveryChecker> checker,
           std::size_t thread_index)
      : wiring_(wiring),
        context_(context),
        rings_(std::move(rings)),
        checker_(std::move(checker)),
        thread_index_(thread_index),
        encapsulator_(context.scenario.make_encapsulator()),
        statistics_{.destinations = std::vector<DeliveryCounts>(context.scenario.ports.size())} {}

  LoadStatistics run_until_stopped(const std::stop_token& stop_token) override {
    for (BootTime poll_time; !stop_token.stop_requested();) {
      const BootTime now = read_clocks().boot;
      for (SharedRing& ring : *rings_) read_ring(ring, now - context_.progress.start_time.load());
      if (now < poll_time) continue;
      poll_time = now + kPollInterval;
      encapsulator_->poll(writer_);
      context_.progress.received_count += std::exchange(unreported_count_, 0);
    }
    return statistics_;
  }

 private:
  static constexpr Duration kPollInterval = std::chrono::microseconds(250);
  static constexpr MemifSlot kMaxFrameCount = 256;
  static constexpr MemifSlot kPrefetchDistance = 16;

  void read_ring(SharedRing& shared, Duration receive_time) {
    const MemifRing& ring = shared.ring;
    std::atomic<MemifSlot>& cursor = shared.cursors[thread_index_].slot;
    const MemifSlot first_slot = cursor;
    const MemifSlot backlog = ring.get_end_slot() - first_slot;
    statistics_.sink_drop_count += backlog + std::size_t{kMaxFrameCount} > ring.get_size();
    const MemifSlot count = std::min(backlog, kMaxFrameCount);
    for (MemifSlot index = 0; index < count; ++index) {
      if (index + kPrefetchDistance < backlog) {
        __builtin_prefetch(ring.get_frame(first_slot + index + kPrefetchDistance).data());
      }
      select_frame(ring.get_frame(first_slot + index), shared.is_outside);
    }
    frames_.consume_queues([&](std::uint32_t neighbor_index, std::span<const Frame> frames) {
      check_frames(neighbor_index, frames, receive_time);
    });
    if (count != 0) cursor = first_slot + count;
    if (thread_index_ == 0) release_frames(shared);
  }

  [[nodiscard]] bool is_from_router(ByteView packet) const {
    return packet[0] >> 4 == 4 &&
           boost::endian::load_big_u32(&packet[12]) ==
               wiring_.topology->routers.front().config.outside.address.value;
  }

  void select_frame(std::span<std::uint8_t> frame, bool is_outside) {
    std::span payload = frame.subspan(ETH_HLEN);
    // A member's own network is its first neighbor.
    std::size_t neighbor_index = 0;
    std::size_t key = 0;
    if (is_outside && wiring_.device != DeviceKind::kIpsecGateway && is_from_router(payload)) {
      payload = frame.subspan(kOuterHeaderSize);
      key = neighbor_index =
          boost::endian::load_big_u16(&frame[ETH_HLEN + kIpv4HeaderSize + 2]) - kFirstNeighborPort;
    } else {
      if (wiring_.device == DeviceKind::kIpsecGateway) payload = get_esp_contents(payload);
      key = context_.codec.find_flow_index(payload).value_or(0);
      if (is_outside) neighbor_index = context_.codec.get_destination_index(key);
    }
    if (key % context_.options.sink.thread_count != thread_index_) return;
    for (std::size_t offset = 0; offset < payload.size(); offset += 64) {
      __builtin_prefetch(&payload[offset]);
    }
    frames_.add_item(neighbor_index, {payload.data(), static_cast<std::uint32_t>(payload.size())});
  }

  void check_frames(std::uint32_t neighbor_index, std::span<const Frame> frames,
                    Duration receive_time) {
    packets_.clear();
    encapsulator_->extract_packets(neighbor_index, frames, packets_);
    const std::uint32_t network_index = wiring_.topology->neighbors[neighbor_index].network_index;
    const std::uint64_t& received_count = statistics_.destinations[network_index].received_count;
    unreported_count_ -= received_count;
    checker_->check_packets(packets_, network_index, receive_time, statistics_);
    unreported_count_ += received_count;
  }

  static void release_frames(const SharedRing& shared) {
    const MemifSlot first_slot = shared.ring.get_begin_slot();
    MemifSlot count = UINT16_MAX;
    for (const auto& cursor : shared.cursors)
      count = std::min<MemifSlot>(count, cursor.slot - first_slot);
    if (count != 0) shared.ring.release_frames(first_slot + count);
  }

  Wiring wiring_;
  LoadContext context_;
  std::shared_ptr<std::vector<SharedRing>> rings_;
  std::shared_ptr<DeliveryChecker> checker_;
  std::size_t thread_index_;
  std::unique_ptr<Encapsulator> encapsulator_;
  CardWriter writer_{wiring_};
  LoadStatistics statistics_;
  std::uint64_t unreported_count_ = 0;
  /// By neighbor index.
  BatchQueues<Frame> frames_;
  std::vector<ByteView> packets_;
};

LoadTasks make_card_sinks(const Wiring& wiring, const LoadContext& context) {
  const std::size_t thread_count = context.options.sink.thread_count;
  const auto rings = std::make_shared<std::vector<SharedRing>>();
  for (const VirtualCard* card : {&wiring.cards->inside, &wiring.cards->outside}) {
    for (const MemifRing& ring : card->get_transmit_rings()) {
      // These frames belong to an earlier run.
      ring.release_frames(ring.get_end_slot());
      rings->push_back(
          {ring, card == &wiring.cards->outside, std::vector<SharedRing::Cursor>(thread_count)});
      for (auto& cursor : rings->back().cursors) cursor.slot = ring.get_begin_slot();
    }
  }
  const auto checker = std::make_shared<DeliveryChecker>(context.codec);
  LoadTasks tasks;
  while (tasks.size() < thread_count) {
    tasks.push_back(std::make_unique<CardSink>(wiring, context, rings, checker, tasks.size()));
  }
  return tasks;
}

}  // namespace

void connect_cards(LoadScenario& scenario, const std::shared_ptr<const CardPair>& cards,
                   const std::shared_ptr<const RoleTopology>& topology, DeviceKind device) {
  const Wiring wiring{cards, topology, device};
  scenario.make_writer = [=] { return std::make_unique<CardWriter>(wiring); };
  scenario.make_sink_tasks = std::bind_front(make_card_sinks, wiring);
}

}  // namespace zanmere
