// What a direct peer, a border and a receiver may not do with offers.

#include <gtest/gtest.h>

#include "forward/datagram_sealer.h"
#include "simulation/paths/peering_network.h"
#include "simulation/paths/test_seed.h"
#include "unit/forward/state_fixture.h"

namespace zanmere::simulation {
namespace {

bool has_offer_part(const PortOutput& datagram) {
  return is_acknowledgement(datagram.bytes) &&
         parse_signal_kind(find_optional_record(ByteView(datagram.bytes).subspan(kTagHeaderSize),
                                                kSignalRecordType)) == SignalKind::kOfferPart;
}

class PeeringRulesTest : public testing::Test {
 protected:
  static const Peer& get_direct_router(const PathRouter& router) {
    return *std::ranges::find_if(router.snapshot.table->get_peers(), &Peer::is_direct);
  }
  /// Changes only the state that the first member's router has, as its operator can.
  void falsify_own_state(const std::function<void(Participant&)>& edit) {
    AllianceState state = first_.inputs.states[Side::kUpper]->state;
    state.version.revision += 1000;
    edit(state.participants[1]);
    first_.inputs.states[Side::kUpper] = std::make_shared<SignedState>(SignedState{.state = state});
    network_.publish_table(first_);
    network_.schedule_poll(first_);
  }
  /// Returns what the last member's router does with a packet that has a valid direct tag.
  std::string send_forged_packet(const std::string& source) {
    sealer_.set_receiver_nonce(last_.snapshot.get_nonce());
    Bytes datagram =
        sealer_.seal_packet(0, network_.read_clock(first_).wall, make_packet(source, "10.2.0.1"));
    const auto count_drops = [&](DropReason reason) {
      return last_.counters.drop_counts[static_cast<std::size_t>(reason)].get_value();
    };
    const std::uint64_t unowned_count = count_drops(DropReason::kSourceNotOwned);
    PathRouter::Worker& worker = last_.workers[select_worker(datagram, last_.workers.size())];
    const Frame frame = make_frame(datagram);
    Instant now = network_.read_clock(last_);
    worker.forwarder->forward_batch(last_.snapshot, now, {Origin::kOutside, {&frame, 1}});
    now.boot += kMaxAcknowledgementDelay;
    std::ignore = worker.forwarder->poll(last_.snapshot, now);
    bool is_acknowledged = false;
    for (const PortOutput& output : worker.port.take_outputs()) {
      if (output.exit) return "delivered";
      const auto record = parse_acknowledgement(ByteView(output.bytes).subspan(kTagHeaderSize));
      is_acknowledged |= record && record->header.stream_id == load_tag_header(datagram).stream_id;
    }
    if (count_drops(DropReason::kSourceNotOwned) > unowned_count) return "source_not_owned";
    return is_acknowledged ? "acknowledged" : "ignored";
  }
  void drop_offer_parts() {
    network_.faults.emplace_back([](Transmission& sent) {
      if (has_offer_part(sent.datagram) && sent.receiver.stage == PeeringNetwork::kLastStage)
        sent.delays.clear();
    });
  }

  PeeringNetwork network_{take_random_seed(), 1};
  PathRouter& first_ = network_.get_router(0, 0);
  PathRouter& last_ = network_.get_router(PeeringNetwork::kLastStage, 0);
  /// It keeps the first keys of the peering.
  DatagramSealer sealer_{get_direct_router(first_).link, 7};
};

TEST_F(PeeringRulesTest, PeerMayUseOnlyItsOfferedSources) {
  EXPECT_EQ(send_forged_packet("10.1.0.255"), "delivered");
  // Its neighbour, an unassigned address of its region, the receiver's neighbour, the receiver, and
  // a non-member.
  for (const char* source : {"10.1.1.1", "10.1.200.1", "10.2.1.1", "10.2.0.2", "192.0.2.1"})
    EXPECT_EQ(send_forged_packet(source), "source_not_owned") << source;
}

TEST_F(PeeringRulesTest, ReceiverAlsoAppliesItsOwnState) {
  AllianceState state = last_.inputs.states[Side::kUpper]->state;
  state.delegation->ranges = state.delegation->ranges | make_ranges({"10.1.0.0/25"});
  last_.inputs.states[Side::kUpper] = std::make_shared<SignedState>(SignedState{.state = state});
  network_.publish_table(last_);
  EXPECT_EQ(send_forged_packet("10.1.0.1"), "source_not_owned");
  EXPECT_EQ(send_forged_packet("10.1.0.129"), "delivered");
}

TEST_F(PeeringRulesTest, WorkerEndsAnOfferWithoutItsControlThread) {
  EXPECT_EQ(send_forged_packet("10.1.0.1"), "delivered");
  const BootTime deadline = get_direct_router(last_).get_offer_deadline();
  EXPECT_LE(deadline, network_.read_clock(last_).boot + kOfferLifetime);
  // The handlers of a control thread that hangs see neither signals nor timeouts.
  network_.stop_control_thread(last_);
  network_.scheduler.run_for(deadline - network_.read_clock(last_).boot - 20ms);
  EXPECT_EQ(send_forged_packet("10.1.0.1"), "delivered");
  network_.scheduler.run_for(20ms);
  EXPECT_EQ(send_forged_packet("10.1.0.1"), "ignored");

  std::size_t direct_count = 0;
  network_.faults.emplace_back([&](const Transmission& sent) {
    direct_count += PeeringNetwork::is_direct(sent) && sent.datagram.has_packets();
  });
  network_.send_packet(last_, first_, 1, 100);
  EXPECT_EQ(network_.describe_losses(), "");
  EXPECT_EQ(direct_count, 0);
}

TEST_F(PeeringRulesTest, RouterWithoutALeaseAcceptsNothing) {
  last_.snapshot.authorization.lease_deadline = network_.read_clock(last_).boot;
  EXPECT_EQ(send_forged_packet("10.1.0.1"), "ignored");
}

TEST_F(PeeringRulesTest, KeyOfAnEarlierOfferIsNotAcknowledged) {
  network_.edit_member(0, [](Participant& member) { member.owned = make_ranges({"10.1.0.0/25"}); });
  network_.scheduler.run_for(500ms);
  EXPECT_TRUE(get_direct_router(last_).has_offer(network_.read_clock(last_).boot));
  EXPECT_EQ(send_forged_packet("10.1.0.1"), "ignored");
}

TEST_F(PeeringRulesTest, DelayedPartExpiresWithItsChallenge) {
  network_.faults.emplace_back([](Transmission& sent) {
    // Each hop keeps the datagram within the tolerance of its timestamp.
    if (has_offer_part(sent.datagram) && sent.sender.stage < sent.receiver.stage)
      sent.delays = {550ms};
  });
  network_.scheduler.run_for(5s);
  for (int count = 0; count < 300; ++count) {
    network_.scheduler.run_for(10ms);
    ASSERT_LE(get_direct_router(last_).get_offer_deadline(),
              network_.read_clock(last_).boot + kOfferLifetime - 5 * 550ms);
  }
}

TEST_F(PeeringRulesTest, RemovalAtAnyLevelEndsTheOfferInTime) {
  for (const std::size_t stage : {0, 1, 2}) {
    SCOPED_TRACE(stage);
    const SignedStatePointer own_state = first_.inputs.states[Side::kUpper];
    RangeSet owned;
    network_.edit_state(
        stage, [&](AllianceState& state) { std::swap(owned, state.participants[1].owned); });
    // The peer ignores the change.
    falsify_own_state([&](Participant& member) { member = own_state->state.participants[1]; });
    network_.scheduler.run_for(kOfferLifetime);
    EXPECT_EQ(network_.describe_path(last_), "no_offer");
    EXPECT_EQ(send_forged_packet("10.1.0.1"), "ignored");
    network_.edit_state(stage, [&](AllianceState& state) { state.participants[1].owned = owned; });
    network_.scheduler.run_for(3s);
    EXPECT_EQ(network_.describe_path(last_), "direct");
  }
}

struct FalseOffer {
  const char* name;
  /// What the borders of the first region know about the member.
  std::function<void(Participant&)> edit_member;
};

TEST_F(PeeringRulesTest, BorderForwardsNoRangeThatTheSenderMayNotOffer) {
  const RangeSet block = make_ranges({"10.1.0.0/24"});
  const RangeSet part = make_ranges({"10.1.0.64/26"});
  for (const auto& [name, edit_member] : std::vector<FalseOffer>{
           {"a nested prefix", [&](Participant& member) { member.owned = block - part; }},
           {"a share",
            [&](Participant& member) {
              member.owned = block - part;
              member.sendable = part;
            }},
           {"a transfer",
            [&](Participant& member) { member.sendable = member.receivable = part; }}}) {
    SCOPED_TRACE(name);
    const Participant original = first_.inputs.states[Side::kUpper]->state.participants[1];
    network_.edit_member(0, edit_member);
    network_.scheduler.run_for(3s);
    const DirectPeerStatus status =
        network_.get_agent(last_).list_statuses(*last_.snapshot.table, {}).at(0);
    EXPECT_EQ(status.addresses, block - part);

    falsify_own_state([&](Participant& member) { member = original; });
    network_.scheduler.run_for(3s);
    EXPECT_EQ(network_.describe_path(last_), "no_offer");
    network_.edit_member(0, [&](Participant& member) { member = original; });
  }
}

TEST_F(PeeringRulesTest, BorderNeedsItsLeaseBeyondTheOffer) {
  const auto set_leases = [&](Duration duration) {
    for (std::size_t index = 0; index < 3; ++index) {
      PathRouter& border = network_.get_router(1, index);
      border.snapshot.authorization.lease_deadline = network_.read_clock(border).boot + duration;
    }
  };
  set_leases(4s);
  network_.scheduler.run_for(4s);
  EXPECT_EQ(send_forged_packet("10.1.0.1"), "ignored");
}

TEST_F(PeeringRulesTest, BorderForwardsNoAddressThatEmbedsAnother) {
  const RangeSet relay_prefix = make_ranges({"64:ff9b::/96"});
  network_.edit_member(0, [&](Participant& member) { member.owned = member.owned | relay_prefix; });
  PathRouter& border = network_.get_router(1, 0);
  const SignalContext context = network_.make_context(first_);
  context.router.send_to_peer(
      context, first_.snapshot.table->get_peers().front(),
      {SignalKind::kOfferPart, encode_offer_answer(1, split_addresses(relay_prefix)[0]),
       parse_address("10.1.0.1"), parse_address("10.2.0.1")});
  network_.scheduler.run_for(2s);
  EXPECT_EQ(network_.make_context(border)
                .router.get_queues()
                .refused_counts[static_cast<std::size_t>(SignalKind::kOfferPart)]
                .get_value(),
            1);
  EXPECT_EQ(network_.describe_path(last_), "direct");
}

TEST_F(PeeringRulesTest, BorderNeedsTheVersionInBothAlliances) {
  // The offer must not pass, whether or not other signals do.
  network_.edit_state(3, [](AllianceState& state) { state.active_version = 4; });
  PathRouter& border = network_.get_router(3, 0);
  OfferDeadlines deadlines(/*is_border=*/true);
  OfferChecker checker([&](Side) -> OfferDeadlines& { return deadlines; });
  Signal signal{SignalKind::kOfferPart,
                encode_offer_answer(1, split_addresses(make_ranges({"10.1.0.0/24"})).front())};
  const auto accept_offer = [&] {
    return checker.accept_transit(network_.make_context(border),
                                  border.snapshot.table->get_peers().front(), signal);
  };
  EXPECT_FALSE(accept_offer());
  network_.edit_state(3, [](AllianceState& state) { state.active_version = kNewestVersion; });
  EXPECT_TRUE(accept_offer());
}

TEST_F(PeeringRulesTest, OfferOverTheDirectLinkIsRefused) {
  const SignalContext context = network_.make_context(first_);
  SignalCounters& refused_counts = network_.make_context(last_).router.get_queues().refused_counts;
  context.router.send_to_peer(
      context, get_direct_router(first_),
      {SignalKind::kOfferPart,
       encode_offer_answer(1, split_addresses(make_ranges({"10.1.0.0/16"}))[0]),
       parse_address("10.1.0.1"), parse_address("10.2.0.1")});
  network_.scheduler.run_for(100ms);
  EXPECT_EQ(refused_counts[static_cast<std::size_t>(SignalKind::kOfferPart)].get_value(), 1);
}

TEST_F(PeeringRulesTest, OnlyEnforcedAndOfferedAddressesGoDirect) {
  const auto count_border_packets = [&](PathRouter& sender, const PathRouter& receiver) {
    const std::uint64_t count = network_.count_border_packets();
    network_.send_packet(sender, receiver, 0, 100);
    EXPECT_EQ(network_.describe_losses(), "");
    return network_.count_border_packets() - count;
  };
  EXPECT_EQ(count_border_packets(first_, last_), 0);
  EXPECT_EQ(count_border_packets(first_, network_.get_router(5, 1)), 4);

  // The first member may send from an address of its neighbour.
  network_.edit_member(0,
                       [](Participant& member) { member.sendable = make_ranges({"10.1.1.1/32"}); });
  first_.address = "10.1.1.1";
  EXPECT_EQ(count_border_packets(first_, last_), 4);
  first_.address = "10.1.0.1";

  for (const char* prefix : {"10.1.0.0/25", "10.2.0.0/25"}) {
    network_.edit_state(
        0, [&](AllianceState& state) { state.stages.unenforced = make_ranges({prefix}); });
    EXPECT_EQ(count_border_packets(first_, last_), 4) << prefix;
  }
}

TEST_F(PeeringRulesTest, OverlappingOffersDisableBoth) {
  PeeringNetwork network(take_random_seed(), 2);
  PathRouter& router = network.get_router(0, 0);
  PeerConfig first = network.make_peer_config(PeeringNetwork::kLastStage);
  const PeerConfig second{"other", first.address, {first.routers.back()}};
  first.routers.pop_back();
  network.set_peers(router, {first, second});
  network.scheduler.run_for(2s);
  for (const auto& status : network.get_agent(router).list_statuses(*router.snapshot.table, {}))
    EXPECT_EQ(status.cause, FallbackCause::kOverlap);
}

TEST_F(PeeringRulesTest, DirectPeerDoesNotMakeARouterReady) {
  network_.faults.emplace_back([&](Transmission& sent) {
    if (&sent.sender == &first_ && !PeeringNetwork::is_direct(sent)) sent.delays.clear();
  });
  network_.scheduler.run_for(15s);
  ASSERT_EQ(get_direct_router(first_).state->reachability, Reachability::kUnknown);
  get_direct_router(first_).state->reachability = Reachability::kReady;
  EXPECT_FALSE(first_.snapshot.table->is_reachable());
  EXPECT_EQ(first_.snapshot.get_unready_reason(network_.read_clock(first_)), "no peer answers");
}

}  // namespace
}  // namespace zanmere::simulation
