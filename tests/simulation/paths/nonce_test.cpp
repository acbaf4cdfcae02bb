// Packets are tagged for one process of their receiver.

#include <gtest/gtest.h>

#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

void activate_version(PathRouter& router, ProtocolVersion version) {
  for (auto& [side, pointer] : router.inputs.states) {
    AllianceState state = pointer->state;
    state.active_version = version;
    pointer = std::make_shared<SignedState>(SignedState{.state = state});
  }
  router.inputs.first_epoch = {};
}

class NonceTest : public testing::Test {
 protected:
  void start_network(ProtocolVersion version) {
    for (PathRouter& router : network.routers) activate_version(router, version);
    network.scheduler.run_for(7s);
    network.send_traffic(1s, 1ms);
    ASSERT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
  }

  /// Returns a datagram with a packet for `receiver` that has not arrived there.
  PortOutput withhold_datagram() {
    std::optional<PortOutput> result;
    drop_datagrams(network, [&](const Transmission& transmission) {
      const bool is_withheld =
          &transmission.receiver == &receiver && transmission.datagram.has_packets();
      if (is_withheld && !result) result = transmission.datagram;
      return is_withheld;
    });
    network.send_packet(network.routers.front(), 64);
    network.scheduler.run_for(4s);
    network.faults.clear();
    return result.value();
  }

  /// Delivers `datagram` while the receiver's clock and its reference repeat the datagram's time.
  void replay_datagram(const PortOutput& datagram) {
    receiver.clock_error +=
        load_tag_header(datagram.bytes).get_timestamp() - network.read_clock(receiver).wall;
    receiver.snapshot.authorization.reference_wall_offset =
        network.read_clock(receiver).get_wall_offset();
    network.deliver_datagram(datagram);
    network.scheduler.run_for(10ms);
  }

  void restart_receiver() {
    PathNetwork::kill_router(receiver);
    network.start_router(receiver);
    network.scheduler.run_for(4s);
  }

  [[nodiscard]] std::uint64_t count_drops(DropReason reason) const {
    return receiver.counters.drop_counts[static_cast<std::size_t>(reason)].get_value();
  }

  PathNetwork network{take_random_seed(), {.max_worker_count = 3}};
  PathRouter& receiver = network.routers.back();
};

TEST_F(NonceTest, DatagramForAnEarlierProcessIsInvalidWhenItsTimeRepeats) {
  start_network(kReceiverNonceVersion);
  const PortOutput datagram = withhold_datagram();
  restart_receiver();

  replay_datagram(datagram);

  EXPECT_FALSE(network.packets.back().delay);
  EXPECT_EQ(count_drops(DropReason::kTagMismatch), 1);
}

TEST_F(NonceTest, DatagramFromBeforeAClockStepIsInvalid) {
  start_network(kReceiverNonceVersion);
  const PortOutput datagram = withhold_datagram();
  ++receiver.snapshot.authorization.clock_history.step_count;

  replay_datagram(datagram);

  EXPECT_FALSE(network.packets.back().delay);
  EXPECT_EQ(count_drops(DropReason::kTagMismatch), 1);
}

TEST_F(NonceTest, DatagramFromBeforeTheActivationIsRefusedAfterARestart) {
  start_network(kReceiverNonceVersion - 1);
  const PortOutput datagram = withhold_datagram();
  activate_version(receiver, kReceiverNonceVersion);
  restart_receiver();

  replay_datagram(datagram);

  EXPECT_FALSE(network.packets.back().delay);
  EXPECT_EQ(count_drops(DropReason::kBeforeRestart), 1);
}

TEST_F(NonceTest, IdlePeersUseTheNonceOfARestartedRouterAtOnce) {
  start_network(kReceiverNonceVersion);
  restart_receiver();

  network.send_traffic(200ms, 1ms);

  EXPECT_EQ(network.count_lost_packets(), 0);
  EXPECT_EQ(count_drops(DropReason::kTagMismatch), 0);
}

TEST_F(NonceTest, LostAnnouncementOnlyDelaysTheFirstPackets) {
  start_network(kReceiverNonceVersion);
  drop_datagrams(network, [](const Transmission& transmission) {
    const Bytes& bytes = transmission.datagram.bytes;
    return bytes.size() > kTagHeaderSize && bytes[kTagHeaderSize] == NonceRecord::kRecordType;
  });
  restart_receiver();

  network.send_traffic(200ms, 1ms);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST_F(NonceTest, ActivationInAnyOrderDropsNoDatagram) {
  start_network(kReceiverNonceVersion - 1);
  std::vector<PathRouter*> routers;
  for (PathRouter& router : network.routers)
    routers.insert(routers.begin() + network.scheduler.draw_number(routers.size() + 1), &router);

  for (PathRouter* router : routers) {
    activate_version(*router, kReceiverNonceVersion);
    router->snapshot.authorization.epoch_key_deadlines.fill(network.read_clock(*router).boot + 1s);
    network.send_traffic(300ms, 1ms);
  }
  network.send_traffic(2s, 1ms);

  EXPECT_EQ(network.count_lost_packets(), 0);
  EXPECT_EQ(network.describe_drops(), "");
}

TEST_F(NonceTest, RouterThatOnlyReceivesLearnsTheQueueSecretAfterItsRestart) {
  start_network(kReceiverNonceVersion);
  std::size_t marked_count = 0;
  std::size_t unmarked_count = 0;
  drop_datagrams(network, [&](const Transmission& transmission) {
    const TagHeader& header = load_tag_header(transmission.datagram.bytes);
    const bool is_marked = has_queue_secret(header, transmission.receiver.snapshot.get_nonce());
    if (header.type != DatagramType::kProbe) ++(is_marked ? marked_count : unmarked_count);
    // The answers to its own probes would also carry the nonce.
    return &transmission.sender == &receiver && header.type == DatagramType::kProbe;
  });
  restart_receiver();
  network.send_traffic(1s, 1ms);
  marked_count = unmarked_count = 0;

  network.send_traffic(11s, 5ms);

  EXPECT_GT(marked_count, 2000);
  EXPECT_EQ(unmarked_count, 0);
}

}  // namespace
}  // namespace zanmere::simulation
