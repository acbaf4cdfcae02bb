#include <gmock/gmock.h>
#include <rte_ethdev.h>
#include <rte_flow.h>

#include <deque>
#include <map>
#include <numeric>
#include <thread>

#include "packet_io/dpdk/device.h"
#include "packet_io/dpdk/grace_period.h"
#include "packet_io/dpdk/port_group.h"
#include "packet_io/ethernet/outer_header.h"
#include "tag/constants.h"
#include "tag/header.h"

// Runs the ports of several workers on one thread. The device is DPDK's null driver, with the burst
// functions and the flow rules of a model of a card.

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// The time of the workers.
BootTime now;

/// It does not divide `kFirstOuterSourcePort`.
constexpr std::size_t kWorkerCount = 5;
constexpr std::uint32_t kBacklogSize = 10'000;
constexpr std::size_t kPayloadOffset = ETH_HLEN + kIpv4HeaderSize + kUdpHeaderSize;
constexpr Endpoint kOutside{{Family::kIpv4, 0xc0'00'02'01}, 7400};

constexpr QueueSecrets kSecrets{0x1234, 0xabcd};
constexpr std::uint32_t kFloodSequence = UINT32_MAX;

/// The sequence numbers of tagged datagrams.
using Sequences = std::vector<std::uint32_t>;

struct CardModel {
  rte_mempool* pool = nullptr;
  /// The frames in the receive queues of worker 0, by `QueueClass`.
  std::array<std::deque<Bytes>, kQueueClassCount> inputs;
  std::deque<Bytes>& input = inputs[0];
  /// The number of frames that the transmit queues still take.
  std::size_t free_descriptor_count = 0;
  Sequences output;
  std::uint16_t headroom = RTE_PKTMBUF_HEADROOM;
  /// The start of the buffer that has received the latest frame.
  const void* last_storage = nullptr;
  /// By UDP source port.
  std::map<std::uint16_t, std::uint16_t> rule_queue_indexes;
  /// By the type and the queue byte of a datagram, and its queue secret.
  std::map<std::array<std::uint16_t, 2>, std::uint16_t> secret_rules;
  /// Of the rule with the lower priority.
  std::optional<std::uint16_t> stranger_queue_index;
  /// The card refuses further rules for secrets.
  bool is_rule_table_full = false;
} card;

/// Returns null for the queues of other workers.
std::deque<Bytes>* find_input(const void* queue) {
  for (std::size_t index = 0; index < kQueueClassCount; ++index) {
    if (queue == rte_eth_fp_ops[0].rxq.data[index * kWorkerCount]) return &card.inputs[index];
  }
  return nullptr;
}

std::uint16_t receive_burst(void* queue, rte_mbuf** buffers, std::uint16_t max_count) {
  std::deque<Bytes>* input = find_input(queue);
  if (input == nullptr) return 0;
  std::uint16_t count = 0;
  for (; count < max_count && !input->empty(); ++count, input->pop_front()) {
    buffers[count] = rte_pktmbuf_alloc(card.pool);
    buffers[count]->data_off = card.headroom;
    card.last_storage = buffers[count]->buf_addr;
    const Bytes& frame = input->front();
    std::ranges::copy(frame, rte_pktmbuf_append(buffers[count], frame.size()));
  }
  return count;
}

int get_receive_status(void* queue, std::uint16_t offset) {
  const std::deque<Bytes>* input = find_input(queue);
  return input != nullptr && input->size() > offset ? RTE_ETH_RX_DESC_DONE : RTE_ETH_RX_DESC_AVAIL;
}

std::uint16_t transmit_burst(void* /*queue*/, rte_mbuf** buffers, std::uint16_t max_count) {
  const std::span taken(buffers, std::min<std::size_t>(max_count, card.free_descriptor_count));
  for (const rte_mbuf* buffer : taken) {
    card.output.push_back(load_tag_header(get_frame(*buffer).subspan(kPayloadOffset)).sequence);
  }
  free_buffers(taken);
  card.free_descriptor_count -= taken.size();
  return taken.size();
}

Sequences list_sequences(std::uint32_t begin, std::uint32_t end) {
  Sequences sequences(end - begin);
  std::iota(sequences.begin(), sequences.end(), begin);
  return sequences;
}

class WorkerPortTest : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    const DpdkConfig config{.links = {{.outside = {{"net_null0", MacAddress(), {PeerRoute()}}}}},
                            .descriptor_count = 4096,
                            .backlog_size = kBacklogSize,
                            .use_huge_pages = false};
    group = open_dpdk_ports(config, kOutside, kWorkerCount);
    card.pool = rte_mempool_lookup("zanmere0");
    rte_eth_fp_ops[0].rx_pkt_burst = receive_burst;
    rte_eth_fp_ops[0].rx_descriptor_status = get_receive_status;
    rte_eth_fp_ops[0].tx_pkt_burst = transmit_burst;
    for (int index = 0; index < 1000; ++index) add_input({.type = DatagramType::kData});
    for (std::size_t index = 0; index < kWorkerCount; ++index) {
      ports[index] = &group->bind_worker(index);
    }
    stale_frame_count = std::exchange(card.input, {}).size();
    while (!group->get_fault().empty()) std::this_thread::sleep_for(1ms);
  }

  static void TearDownTestSuite() {
    pause_device_access();
    group.reset();
  }

  void TearDown() override {
    EXPECT_EQ(rte_mempool_in_use_count(card.pool), 0);
    card.output.clear();
    card.free_descriptor_count = 0;
    card.headroom = RTE_PKTMBUF_HEADROOM;
  }

  static void add_input(const TagHeader& header) {
    const auto rule = card.secret_rules.find(
        {static_cast<std::uint16_t>(static_cast<int>(header.type) << 8 | header.queue_index),
         static_cast<std::uint16_t>(header.timestamp_ns)});
    const std::size_t queue_index =
        rule == card.secret_rules.end() ? card.stranger_queue_index.value_or(0) : rule->second;
    Bytes& frame =
        card.inputs[queue_index / kWorkerCount].emplace_back(kPayloadOffset + sizeof header);
    const OutgoingDatagram datagram{
        .destination = &kOutside, .data = &frame[kPayloadOffset], .size = sizeof header};
    std::memcpy(datagram.data, &header, sizeof header);
    EthernetHeader().prepend_to(OuterHeaderWriter(kOutside.address).prepend_ipv4_headers(datagram),
                                ETH_P_IP);
  }

  /// Adds `count` genuine datagrams, each before `flood_count` forged ones.
  static void add_flooded_input(std::uint32_t count, int flood_count) {
    for (const std::uint32_t sequence : list_sequences(0, count)) {
      add_input({.type = DatagramType::kData,
                 .timestamp_ns = sequence % 2 == 0 ? kSecrets.current : kSecrets.previous,
                 .sequence = sequence});
      for (int index = 0; index < flood_count; ++index) {
        add_input({.type = index % 2 == 0 ? DatagramType::kData : DatagramType::kAcknowledgement,
                   .timestamp_ns = index,
                   .sequence = kFloodSequence});
      }
    }
  }

  /// Runs the loop of a worker until a pass moves no frame, and returns what the worker has got.
  /// If it `forwards_frames`, it sends each frame on.
  Sequences run_worker(std::size_t worker_index, bool forwards_frames = false) {
    PacketPort& port = *ports[worker_index];
    Sequences sequences;
    for (bool is_busy = true; is_busy; port.wait(now, now)) {
      is_busy = worker_index == 0 && !std::ranges::all_of(card.inputs, &std::deque<Bytes>::empty);
      for (FrameBatch batch; batch = port.receive_batch(), !batch.frames.empty(); is_busy = true) {
        may_lose_acknowledgements |= batch.may_lose_acknowledgements;
        if (batch.origin != Origin::kOutside) continue;
        for (const Frame& frame : batch.frames) {
          sequences.push_back(load_tag_header(frame.get_bytes()).sequence);
          const OutgoingDatagram datagram{
              .destination = &kOutside,
              .data = frame.data,
              .frame_index = static_cast<FrameIndex>(&frame - batch.frames.data()),
              .size = static_cast<std::uint16_t>(frame.size)};
          if (forwards_frames) port.send_frames({&datagram, 1});
        }
      }
    }
    return sequences;
  }

  void send_datagrams(const Sequences& sequences) const {
    ports[0]->wait(now, now);
    for (const std::uint32_t sequence : sequences) {
      const TagHeader header{.sequence = sequence};
      OutgoingDatagram datagram{.destination = &kOutside, .size = sizeof header};
      ports[0]->allocate_datagrams({&datagram, 1});
      std::memcpy(datagram.data, &header, sizeof header);
      ports[0]->send_datagrams({&datagram, 1});
    }
    ports[0]->wait(now, now);
  }

  [[nodiscard]] std::uint64_t count_overflows() const {
    return group->read_statistics().overflow_count - initial_overflow_count;
  }

  static inline std::unique_ptr<PortGroup> group;
  static inline std::array<PacketPort*, kWorkerCount> ports;
  /// The frames from before the start of the workers that were still queued afterwards.
  static inline std::size_t stale_frame_count = 0;
  std::uint64_t initial_overflow_count = group->read_statistics().overflow_count;
  bool may_lose_acknowledgements = false;
};

TEST_F(WorkerPortTest, InputFromBeforeTheStartIsDroppedAndCounted) {
  EXPECT_EQ(stale_frame_count, 0);
  EXPECT_GE(initial_overflow_count, 1000);
}

TEST_F(WorkerPortTest, OutputWaitsForAFullQueueUpToTheLimitOfTheBacklog) {
  card.free_descriptor_count = 100;
  send_datagrams(list_sequences(0, 30'000));

  card.free_descriptor_count = SIZE_MAX;
  run_worker(0);

  Sequences expected = list_sequences(0, 100);
  std::ranges::copy(list_sequences(22'000, 30'000), std::back_inserter(expected));
  EXPECT_EQ(card.output, expected);
  EXPECT_EQ(count_overflows(), 30'000 - expected.size());
}

TEST_F(WorkerPortTest, MovesAFrameThatHasNoSpaceForNewHeaders) {
  card.headroom = 0;
  add_input({.type = DatagramType::kData, .sequence = 7});

  const Frame frame = ports[0]->receive_batch().frames.front();

  EXPECT_EQ(load_tag_header(frame.get_bytes()).sequence, 7);
  const std::uint8_t* start = frame.data - kPayloadOffset - kMaxEncapsulationSize;
  EXPECT_EQ(start, card.last_storage);
  run_worker(0);
}

TEST_F(WorkerPortTest, OutputWaitsFor25Milliseconds) {
  send_datagrams({1});
  now += 1ms;
  send_datagrams({2});
  now += 25ms;
  send_datagrams({3});

  card.free_descriptor_count = SIZE_MAX;
  run_worker(0);

  EXPECT_THAT(card.output, testing::ElementsAre(2, 3));
  EXPECT_EQ(count_overflows(), 1);
}

TEST_F(WorkerPortTest, OutputIsDiscardedAfterTheWorkerHasHung) {
  send_datagrams({1});
  now += kTimestampTolerance + 1ms;

  card.free_descriptor_count = SIZE_MAX;
  send_datagrams({2});

  EXPECT_THAT(card.output, testing::ElementsAre(2));
  EXPECT_EQ(count_overflows(), 1);
}

TEST_F(WorkerPortTest, InputWithinTheLimitOfTheBacklogArrivesInOrder) {
  add_input({.type = DatagramType::kAcknowledgement});
  for (const std::uint32_t sequence : list_sequences(1, 8000)) {
    add_input({.type = DatagramType::kData, .sequence = sequence});
  }

  EXPECT_EQ(run_worker(0), list_sequences(0, 8000));
  EXPECT_FALSE(may_lose_acknowledgements);
}

TEST_F(WorkerPortTest, InputStaysInAQueueThatIsAtMostHalfFull) {
  for (int index = 0; index < 2048; ++index) add_input({.type = DatagramType::kData});

  std::ignore = ports[0]->receive_batch();

  EXPECT_EQ(card.input.size(), 2048 - 4 * kBatchSize);
  run_worker(0);
}

TEST_F(WorkerPortTest, OverloadDiscardsDataButNoAcknowledgement) {
  constexpr std::uint32_t kCount = 100'000;
  constexpr std::uint32_t kInterval = 100;
  const auto is_urgent = [](std::uint32_t sequence) { return sequence % kInterval == 0; };
  for (const std::uint32_t sequence : list_sequences(0, kCount)) {
    add_input({.type = is_urgent(sequence) ? DatagramType::kAcknowledgement : DatagramType::kData,
               .sequence = sequence});
  }

  card.free_descriptor_count = SIZE_MAX;
  const Sequences sequences = run_worker(0, /*forwards_frames=*/true);

  EXPECT_TRUE(std::ranges::is_sorted(sequences));
  EXPECT_EQ(std::ranges::count_if(sequences, is_urgent), kCount / kInterval);
  EXPECT_GT(count_overflows(), kCount * 2 / 5);
  EXPECT_LE(count_overflows(), card.output.size());
  EXPECT_EQ(sequences.size() + count_overflows(), kCount);
}

TEST_F(WorkerPortTest, FloodThatCausesNoOutputCausesNoDiscards) {
  constexpr std::uint32_t kCount = 100'000;
  add_input({.type = DatagramType::kAcknowledgement});
  for (const std::uint32_t sequence : list_sequences(1, kCount)) {
    add_input({.type = DatagramType::kData, .sequence = sequence});
  }

  // Earlier output permits one request.
  EXPECT_GE(run_worker(0).size(), kCount - 8 * kBatchSize);
  EXPECT_TRUE(may_lose_acknowledgements);
}

TEST_F(WorkerPortTest, DatagramsWaitForAStalledWorker) {
  std::array<Sequences, 2> expected;
  for (const std::uint32_t sequence : list_sequences(0, 7000)) {
    const bool is_for_other = sequence % 10 != 9;
    add_input({.type = DatagramType::kData,
               .queue_index = static_cast<std::uint8_t>(kWorkerCount + is_for_other),
               .sequence = sequence});
    expected[is_for_other].push_back(sequence);
  }

  EXPECT_EQ(run_worker(0), expected[0]);

  Sequences sequences;
  for (Sequences part; part = run_worker(1), !part.empty(); run_worker(0)) {
    std::ranges::copy(part, std::back_inserter(sequences));
  }
  EXPECT_EQ(sequences, expected[1]);
}

TEST_F(WorkerPortTest, BatchAnnouncesTheFramesOfTheNextOne) {
  for (const std::uint32_t sequence : list_sequences(0, kBatchSize + 1)) {
    add_input({.type = DatagramType::kData, .sequence = sequence});
  }

  const FrameBatch batch = ports[0]->receive_batch();

  ASSERT_EQ(batch.next_frames.size(), 1);
  EXPECT_EQ(load_tag_header(batch.next_frames[0].get_bytes()).sequence, kBatchSize);
  EXPECT_THAT(run_worker(0), testing::ElementsAre(kBatchSize));
}

TEST_F(WorkerPortTest, FlowRulesSelectTheWorkerThatTheSourcePortNames) {
  for (std::size_t index = 0; index <= UINT8_MAX; ++index) {
    EXPECT_EQ(card.rule_queue_indexes.at(kFirstOuterSourcePort + index), index % kWorkerCount);
  }
}

// Secrets cannot be withdrawn, and a refused rule is final. The following tests therefore run last,
// in this order.

TEST_F(WorkerPortTest, RulesFollowTheSecretsAndSelectTheWorkerAndTheClass) {
  group->set_queue_secrets({kSecrets.previous, 7});
  group->set_queue_secrets(kSecrets);

  EXPECT_THAT(card.rule_queue_indexes, testing::IsEmpty());
  EXPECT_EQ(card.secret_rules.size(), 2 * 4 * kWorkerCount);
  EXPECT_EQ(card.secret_rules.at({0x20'03, kSecrets.current}), 2 * kWorkerCount + 3);
  EXPECT_EQ(card.secret_rules.at({0x23'00, kSecrets.previous}), 2 * kWorkerCount);
  EXPECT_EQ(card.secret_rules.at({0x21'04, kSecrets.previous}), kWorkerCount + 4);
  EXPECT_EQ(card.stranger_queue_index, 3 * kWorkerCount);
}

TEST_F(WorkerPortTest, DatagramsOfSeveralQueuesShareABatch) {
  group->set_queue_secrets(kSecrets);
  add_input({.type = DatagramType::kAcknowledgement, .timestamp_ns = kSecrets.current});
  add_flooded_input(3 * kBatchSize - 1, 0);

  for (int index = 0; index < 3; ++index)
    EXPECT_EQ(ports[0]->receive_batch().frames.size(), kBatchSize);

  run_worker(0);
}

TEST_F(WorkerPortTest, DatagramsWithTheSecretOvertakeAFloodWhichStillGetsAShare) {
  group->set_queue_secrets(kSecrets);
  add_flooded_input(2000, 20);

  Sequences sequences = run_worker(0);

  const auto flood_count = std::ranges::find(sequences, 1999) - sequences.begin() - 1999;
  EXPECT_GT(flood_count, 100);
  EXPECT_LT(flood_count, 1500);
  std::erase(sequences, kFloodSequence);
  EXPECT_EQ(sequences, list_sequences(0, 2000));
}

TEST_F(WorkerPortTest, AcknowledgementOvertakesAnOverloadThatCausesNoDiscards) {
  constexpr std::uint32_t kCount = 50'000;
  group->set_queue_secrets(kSecrets);
  add_flooded_input(kCount, 0);
  add_input({.type = DatagramType::kAcknowledgement,
             .timestamp_ns = kSecrets.current,
             .sequence = kCount});

  card.free_descriptor_count = SIZE_MAX;
  const Sequences sequences = run_worker(0, /*forwards_frames=*/true);

  EXPECT_LE(std::ranges::find(sequences, kCount) - sequences.begin(), kBatchSize);
  EXPECT_EQ(sequences.size(), kCount + 1);
  EXPECT_FALSE(may_lose_acknowledgements);
}

TEST_F(WorkerPortTest, WorkerFiltersAFloodItselfOnceTheCardRefusesARule) {
  card.is_rule_table_full = true;
  group->set_queue_secrets({1, 2});
  group->set_queue_secrets(kSecrets);
  EXPECT_THAT(card.secret_rules, testing::IsEmpty());
  EXPECT_EQ(card.rule_queue_indexes.size(), 256);
  add_flooded_input(5000, 20);

  Sequences sequences = run_worker(0);

  EXPECT_EQ(sequences.size() + count_overflows(), 5000 * 21);
  const std::size_t flood_count = std::erase(sequences, kFloodSequence);
  EXPECT_GT(flood_count, 500);
  EXPECT_LT(flood_count, 2500);
  EXPECT_EQ(sequences, list_sequences(0, 5000));
}

TEST_F(WorkerPortTest, WorkerKeepsAFloodedQueueEmpty) {
  group->set_queue_secrets(kSecrets);
  add_flooded_input(2000, 5);

  std::size_t received_count = 0;
  while (!card.input.empty()) received_count += ports[0]->receive_batch().frames.size();

  EXPECT_LT(received_count, 1500);
  run_worker(0);
}

TEST_F(WorkerPortTest, FloodForAnotherPortOfTheRouterIsFilteredToo) {
  group->set_queue_secrets(kSecrets);
  add_flooded_input(1000, 20);
  for (Bytes& frame : card.input) {
    const bool is_flood =
        load_tag_header(ByteView(frame).subspan(kPayloadOffset)).sequence == kFloodSequence;
    frame[ETH_HLEN + kIpv4HeaderSize + offsetof(rte_udp_hdr, dst_port)] ^= is_flood;
  }

  EXPECT_EQ(run_worker(0), list_sequences(0, 1000));
  EXPECT_GT(count_overflows(), 18'000);
  EXPECT_LT(count_overflows(), 19'900);
}

TEST_F(WorkerPortTest, WorkerThatKeepsUpFiltersNothing) {
  group->set_queue_secrets(kSecrets);

  for (int round = 0; round < 20; ++round) {
    for (int poll_count = 0; poll_count < 100; ++poll_count) run_worker(0);
    add_flooded_input(20, 20);
    EXPECT_EQ(run_worker(0).size(), 20 * 21);
  }
}

TEST_F(WorkerPortTest, IdleWorkerPassesNoFloodToOneThatIsBehind) {
  group->set_queue_secrets(kSecrets);
  for (const std::uint32_t sequence : list_sequences(0, 4000)) {
    add_input({.type = DatagramType::kData,
               .queue_index = 1,
               .timestamp_ns = kSecrets.current,
               .sequence = sequence});
    for (int index = 0; index < 4; ++index)
      add_input({.type = DatagramType::kData, .queue_index = 1, .sequence = kFloodSequence});
    run_worker(0);
  }

  Sequences sequences;
  for (Sequences part; part = run_worker(1), !part.empty(); run_worker(0))
    std::ranges::copy(part, std::back_inserter(sequences));

  EXPECT_LT(std::erase(sequences, kFloodSequence), 2048);
  EXPECT_EQ(sequences, list_sequences(0, 4000));
}

}  // namespace

// The linker's option --wrap directs the calls of `read_boot_clock` here.
BootTime read_test_clock() noexcept asm("__wrap__ZN7zanmere15read_boot_clockEv");
BootTime read_test_clock() noexcept { return now; }

}  // namespace zanmere

// These definitions precede those of DPDK in symbol lookup.

// NOLINTBEGIN(readability-named-parameter)
int rte_flow_validate(uint16_t, const rte_flow_attr*, const rte_flow_item*, const rte_flow_action*,
                      rte_flow_error*) {
  return 0;
}

int rte_flow_flush(uint16_t, rte_flow_error*) {
  zanmere::card.rule_queue_indexes.clear();
  zanmere::card.secret_rules.clear();
  zanmere::card.stranger_queue_index.reset();
  return 0;
}

int rte_flow_destroy(uint16_t, rte_flow* flow, rte_flow_error*) {
  std::erase_if(zanmere::card.secret_rules,
                [&](const auto& rule) { return &rule == static_cast<void*>(flow); });
  return 0;
}
// NOLINTEND(readability-named-parameter)

rte_flow* rte_flow_create(uint16_t /*port_id*/, const rte_flow_attr* attr,
                          const rte_flow_item* pattern, const rte_flow_action* actions,
                          rte_flow_error* /*error*/) {
  using namespace zanmere;
  const rte_ipv4_hdr& ipv4 = static_cast<const rte_flow_item_ipv4*>(pattern[1].spec)->hdr;
  const rte_udp_hdr& udp = static_cast<const rte_flow_item_udp*>(pattern[2].spec)->hdr;
  const Endpoint destination{{Family::kIpv4, rte_be_to_cpu_32(ipv4.dst_addr)},
                             rte_be_to_cpu_16(udp.dst_port)};
  EXPECT_EQ(destination, kOutside);
  const auto queue_index = static_cast<const rte_flow_action_queue*>(actions[0].conf)->index;
  if (pattern[3].type == RTE_FLOW_ITEM_TYPE_RAW) {
    if (card.is_rule_table_full) return nullptr;
    const auto& first = *static_cast<const rte_flow_item_raw*>(pattern[3].spec);
    const auto& second = *static_cast<const rte_flow_item_raw*>(pattern[4].spec);
    EXPECT_EQ(first.offset + first.length + second.offset, kQueueSecretOffset);
    const std::array key{boost::endian::load_big_u16(first.pattern),
                         boost::endian::load_big_u16(second.pattern)};
    return reinterpret_cast<rte_flow*>(&*card.secret_rules.emplace(key, queue_index).first);
  }
  if (attr->priority > 0) {
    card.stranger_queue_index = queue_index;
  } else {
    card.rule_queue_indexes[rte_be_to_cpu_16(udp.src_port)] = queue_index;
  }
  return reinterpret_cast<rte_flow*>(&card);
}
