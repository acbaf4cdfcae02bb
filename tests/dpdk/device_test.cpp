#include <gmock/gmock.h>

#include <map>

#include "packet_io/dpdk/environment.h"
#include "packet_io/dpdk/ethernet_device.h"

// Runs `EthernetDevice` on a model of a card, which has the requirements of several physical
// drivers. The definitions of `rte_eth_*` below precede those of DPDK in symbol lookup.

namespace {

struct CardModel {
  static constexpr int kRingSize = 1024;
  /// The vector receive function of i40e refills this many descriptors per call.
  static constexpr int kRefillCount = 32;
  /// The preparation of i40e and ice refuses shorter frames.
  static constexpr std::size_t kMinFrameSize = 17;

  rte_mempool* pool = nullptr;
  /// The driver has returned the buffers of this many descriptors, and has not replaced them.
  int empty_descriptor_count = 0;
  std::uint16_t mtu = ETH_DATA_LEN;
  /// The first byte of each transmitted frame. The preparation sets it to 1.
  std::vector<int> transmitted_bytes;
  std::map<rte_eth_event_type, std::function<void()>> callbacks;
} card;

/// The card is overloaded, so every request is filled.
std::uint16_t receive_burst(void* /*queue*/, rte_mbuf** buffers, std::uint16_t count) {
  if (card.empty_descriptor_count > CardModel::kRefillCount) {
    card.empty_descriptor_count -= CardModel::kRefillCount;
  }
  card.empty_descriptor_count += count;
  return rte_pktmbuf_alloc_bulk(card.pool, buffers, count) == 0 ? count : 0;
}

std::uint16_t prepare_burst(void* /*queue*/, rte_mbuf** buffers, std::uint16_t count) {
  std::uint16_t index = 0;
  for (; index < count && buffers[index]->data_len >= CardModel::kMinFrameSize; ++index) {
    zanmere::get_frame(*buffers[index])[0] = 1;
  }
  return index;
}

std::uint16_t transmit_burst(void* /*queue*/, rte_mbuf** buffers, std::uint16_t count) {
  for (const rte_mbuf* buffer : std::span(buffers, count)) {
    card.transmitted_bytes.push_back(zanmere::get_frame(*buffer)[0]);
  }
  zanmere::free_buffers({buffers, count});
  return count;
}

}  // namespace

// NOLINTBEGIN(readability-named-parameter)
int rte_eth_dev_get_port_by_name(const char*, uint16_t*) { return 0; }
int rte_eth_dev_configure(uint16_t, uint16_t, uint16_t, const rte_eth_conf*) { return 0; }
int rte_eth_dev_adjust_nb_rx_tx_desc(uint16_t, uint16_t*, uint16_t*) { return 0; }
int rte_eth_tx_queue_setup(uint16_t, uint16_t, uint16_t, unsigned, const rte_eth_txconf*) {
  return 0;
}
int rte_eth_macaddr_get(uint16_t, rte_ether_addr*) { return 0; }
int rte_eth_allmulticast_enable(uint16_t) { return 0; }
int rte_eth_dev_socket_id(uint16_t) { return 0; }
int rte_eth_dev_stop(uint16_t) { return 0; }
int rte_eth_dev_close(uint16_t) { return 0; }
int rte_eth_stats_get(uint16_t, rte_eth_stats*) { return 0; }

int rte_eth_dev_info_get(uint16_t, rte_eth_dev_info* dev_info) {
  dev_info->max_rx_queues = dev_info->max_tx_queues = 1;
  dev_info->tx_offload_capa = RTE_ETH_TX_OFFLOAD_UDP_CKSUM;
  return 0;
}

int rte_eth_rx_queue_setup(uint16_t, uint16_t, uint16_t, unsigned, const rte_eth_rxconf*,
                           rte_mempool* mb_pool) {
  card.pool = mb_pool;
  return 0;
}

int rte_eth_dev_set_mtu(uint16_t, uint16_t mtu) {
  card.mtu = mtu;
  return 0;
}

int rte_eth_dev_start(uint16_t port_id) {
  static void* no_data = nullptr;
  rte_eth_fp_ops[port_id] = {.rx_pkt_burst = receive_burst,
                             .rxq = {&no_data, &no_data},
                             .tx_pkt_burst = transmit_burst,
                             .tx_pkt_prepare = prepare_burst,
                             .txq = {&no_data, &no_data}};
  return 0;
}

int rte_eth_dev_callback_register(uint16_t port_id, rte_eth_event_type event,
                                  rte_eth_dev_cb_fn cb_fn, void* cb_arg) {
  card.callbacks[event] = [=] { cb_fn(port_id, event, cb_arg, nullptr); };
  return 0;
}

int rte_eth_dev_callback_unregister(uint16_t, rte_eth_event_type event, rte_eth_dev_cb_fn, void*) {
  card.callbacks.erase(event);
  return 0;
}
// NOLINTEND(readability-named-parameter)

namespace zanmere {
namespace {

class DeviceTest : public testing::Test {
 protected:
  static constexpr std::uint16_t kMtu = 3000;

  /// Without a PCI device in its list, DPDK starts with `--no-pci`.
  static void SetUpTestSuite() { start_environment({.use_huge_pages = false}, {}, 64 << 20); }
  void TearDown() override { card = {}; }

  BufferPool pool{2048, kMtu};
  EthernetDevice device{
      {.specification = "0000:03:00.0", .mtu = kMtu, .should_offload_udp_checksum = true}, pool};
};

TEST_F(DeviceTest, ReceiveRequestsDoNotOvertakeTheRefill) {
  std::array<rte_mbuf*, kBurstSize> storage{};
  for (int index = 0; index < 100; ++index) {
    const std::span buffers = device.receive_frames(0, storage);
    free_buffers(buffers);

    ASSERT_EQ(buffers.size(), kBurstSize);
    ASSERT_LT(card.empty_descriptor_count, CardModel::kRingSize);
  }
}

TEST_F(DeviceTest, PreparesEachFrameAndDropsOnlyTheRefusedOne) {
  std::array buffers{pool.copy_frame(Bytes(60)), pool.copy_frame(Bytes(16)),
                     pool.copy_frame(Bytes(60))};

  device.transmit_frames(0, buffers);

  EXPECT_THAT(card.transmitted_bytes, testing::ElementsAre(1, 1));
  EXPECT_EQ(device.read_overflow_count(), 1);
  EXPECT_EQ(rte_mempool_in_use_count(pool.get_handle()), 0);
}

TEST_F(DeviceTest, SetsTheMtuOfTheCard) { EXPECT_EQ(card.mtu, kMtu); }

TEST_F(DeviceTest, NeedsRestartAfterAReset) {
  ASSERT_TRUE(card.callbacks.contains(RTE_ETH_EVENT_INTR_RESET));
  EXPECT_FALSE(device.needs_restart());

  card.callbacks[RTE_ETH_EVENT_INTR_RESET]();

  EXPECT_TRUE(device.needs_restart());
}

}  // namespace
}  // namespace zanmere
