#include <gtest/gtest.h>

#include "simulation/paths/signal_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

constexpr SignalKind kKind = SignalKind::kOfferRequest;

struct RecordingHandler final : SignalHandler {
  void handle_signal(const SignalContext&, const Peer&, const Signal& signal) override {
    delivered.push_back(signal);
  }
  bool accept_transit(const SignalContext&, const Peer&, Signal&) override {
    ++transit_count;
    return allows_transit;
  }
  void handle_drop(const SignalContext&, const Peer&, const Signal&, DropReason reason) override {
    drop_reasons.push_back(reason);
  }

  std::vector<Signal> delivered;
  std::vector<DropReason> drop_reasons;
  std::size_t transit_count = 0;
  bool allows_transit = true;
};

class SignalTest : public testing::Test {
 protected:
  static std::shared_ptr<void> make_handler(SignalNetwork&, PathRouter&, SignalRouter& router) {
    auto handler = std::make_shared<RecordingHandler>();
    router.add_handler(*handler, {kKind});
    return handler;
  }

  RecordingHandler& get_handler(std::size_t stage, std::size_t index = 0) {
    return network_.get_handlers<RecordingHandler>(network_.get_router(stage, index));
  }
  std::size_t count_deliveries() {
    return get_handler(5, 0).delivered.size() + get_handler(5, 1).delivered.size();
  }
  void send_signal(const Signal& signal, std::size_t sender_index = 0) {
    const SignalContext context = network_.make_context(network_.get_router(0, sender_index));
    EXPECT_EQ(context.router.send_routed_signal(context, signal).action, Action::kTag);
  }
  /// Bypasses the sender's own rules, as a malicious member can.
  void send_to_border(const Signal& signal) {
    const SignalContext context = network_.make_context(network_.get_router(0, 0));
    context.router.send_to_peer(context, context.snapshot.table->get_peers().front(), signal);
  }

  SignalNetwork network_{
      take_random_seed(),
      {.router_counts = {1, 3, 3, 3, 3, 2}, .max_worker_count = 3, .other_member_count = 1},
      make_handler};
  Signal signal_{kKind, Bytes(kMaxSignalBodySize, 7), parse_address("10.1.0.1"),
                 parse_address("10.2.0.1")};
};

TEST_F(SignalTest, ReachesTheNamedRouterUnchanged) {
  for (const std::size_t index : {0, 1}) {
    signal_.destination_router = network_.get_router(5, index).inputs.signing_key[0] << 24;
    send_signal(signal_);
    network_.scheduler.run_for(20ms);
    EXPECT_EQ(get_handler(5, index).delivered, std::vector{signal_});
  }
  EXPECT_EQ(network_.describe_drops(), "");
}

TEST_F(SignalTest, ConsecutiveAttemptsTakeEachBorder) {
  send_signal(signal_);
  network_.scheduler.run_for(1s);
  for (std::size_t index = 0; index < 3; ++index) get_handler(1, index).transit_count = 0;
  for (signal_.attempt = 0; signal_.attempt < 3; ++signal_.attempt) send_signal(signal_);
  network_.scheduler.run_for(20ms);
  for (std::size_t index = 0; index < 3; ++index) EXPECT_EQ(get_handler(1, index).transit_count, 1);
}

TEST_F(SignalTest, AvoidsDeadBordersWithoutPackets) {
  const auto send_for = [&](Duration duration) {
    for (auto count = duration / 250ms; count > 0; --count, ++signal_.attempt) {
      send_signal(signal_);
      network_.scheduler.run_for(250ms);
    }
  };
  send_for(2s);
  for (std::size_t stage = 1; stage < 5; ++stage)
    PathNetwork::kill_router(network_.get_router(stage, stage % 3));
  send_for(10s);
  const std::size_t count = count_deliveries();
  send_for(3s);
  EXPECT_EQ(count_deliveries(), count + 12);
}

TEST_F(SignalTest, RefusesAForeignSourceAlsoOnTrial) {
  for (std::size_t stage = 0; stage < 2; ++stage) {
    network_.edit_state(
        stage, [](AllianceState& state) { state.stages.unenforced = state.protected_ranges; });
  }
  signal_.source = parse_address("10.1.1.1");
  send_to_border(signal_);
  network_.scheduler.run_for(20ms);
  EXPECT_EQ(get_handler(1).drop_reasons, std::vector{DropReason::kSourceNotOwned});
  EXPECT_EQ(count_deliveries(), 0);
}

TEST_F(SignalTest, EndsAtABorderWhoseHandlerRefusesIt) {
  for (std::size_t index = 0; index < 3; ++index) get_handler(3, index).allows_transit = false;
  send_signal(signal_);
  network_.scheduler.run_for(20ms);
  EXPECT_EQ(count_deliveries(), 0);
}

TEST_F(SignalTest, IsNotSentBeforeTheActivation) {
  network_.edit_state(2, [](AllianceState& state) { state.active_version = kSignalVersion - 1; });
  send_signal(signal_);
  network_.scheduler.run_for(20ms);
  for (std::size_t index = 0; index < 3; ++index) EXPECT_EQ(get_handler(3, index).transit_count, 0);
}

TEST_F(SignalTest, LimitsOneMemberWithoutAffectingAnother) {
  const int rate = get_traits(kKind).member_rate;
  signal_.body.clear();
  Signal other = signal_;
  other.source = parse_address("10.1.1.1");
  for (int step = 0; step < 1000; ++step) {
    for (int count = 0; count < rate / 200; ++count) send_to_border(signal_);
    if (step % 10 == 0) send_signal(other, /*sender_index=*/1);
    network_.scheduler.run_for(1ms);
  }
  network_.scheduler.run_for(20ms);
  std::map<Address, int> counts;
  for (const std::size_t index : {0, 1}) {
    for (const Signal& signal : get_handler(5, index).delivered) ++counts[signal.source];
  }
  EXPECT_EQ(counts[other.source], 100);
  // One burst, and one second at the rate.
  EXPECT_NEAR(counts[signal_.source], 2 * rate, 0.01 * rate);
}

}  // namespace
}  // namespace zanmere::simulation
