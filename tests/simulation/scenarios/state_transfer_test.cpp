// A large update reaches a router once and within its lease, on slow paths and with faulty sources.

#include <gtest/gtest.h>

#include "simulation/federation.h"

namespace zanmere::simulation {
namespace {

class StateTransferTest : public testing::Test {
 protected:
  StateTransferTest() {
    for (Host* host : network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(8s);
    network.filter_message = [this](const Host& sender, const Host& receiver, const Bytes& bytes) {
      if (&receiver != &router) return std::vector<Bytes>{bytes};
      Message message = decode_message(bytes);
      if (alter_message && !alter_message(sender, message)) return std::vector<Bytes>();
      observe_message(sender, message);
      return std::vector<Bytes>{encode_message(message)};
    };
  }

  void observe_message(const Host& sender, const Message& message) {
    if (const auto* offer = std::get_if<StateOffer>(&message); offer && first_source == nullptr) {
      first_source = &sender;
      chunk_count = offer->manifest->get_chunk_count();
    }
    if (const auto* reply = std::get_if<ChunkReply>(&message); reply && !reply->content.empty())
      chunk_sources.push_back(&sender);
  }

  /// Each prefix takes about 12 bytes of the update. Returns once the router has been offered that.
  void import_prefixes(std::size_t prefix_count) {
    UpdatePrefixes update{federation.routers.back().participant};
    const Uint128 block = 0x2400'0000 + import_count++;
    while (update.prefixes.size() < prefix_count) {
      const Uint128 address =
          block << 96 | Uint128{scheduler.draw_number(UINT32_MAX)} << 64 | scheduler.draw_number();
      update.prefixes.push_back(make_prefix({Family::kIpv6, address}, 128));
    }
    submit_change(update);
    while (first_source == nullptr) run_with_lease(10ms);
  }

  /// Returns when the first source has sent over a fifth of the chunks.
  void start_slow_transfer() {
    network.link_rates[&router] = 200'000;
    import_prefixes(50'000);
    while (chunk_sources.size() <= chunk_count / 5) run_with_lease(10ms);
  }

  void submit_change(const Change& change) {
    root.administrator.send_request(ChangeRequest{federation.generate_name("request"), {change}},
                                    [](const Message& /*reply*/) { return true; });
  }

  void run_with_lease(Duration duration) {
    for (const Duration end = scheduler.get_time() + duration; scheduler.get_time() < end;) {
      scheduler.run_for(10ms);
      require_that(router.has_lease(), "{} has lost its lease", router.name);
    }
  }

  void expect_current_state() const {
    EXPECT_EQ(router.get_sides()[0].get_state().version, root.get_state().version);
  }

  void expect_one_copy() const {
    expect_current_state();
    EXPECT_GE(chunk_sources.size(), chunk_count);
    EXPECT_LE(chunk_sources.size(), chunk_count * 12 / 10);
  }

  EventCounts event_counts;
  Scheduler scheduler{0, false, event_counts};
  Federation federation{scheduler, 1, /*is_flat=*/true};
  Network& network = federation.network;
  Alliance& root = federation.alliances[0];
  RouterHost& router = federation.routers.front();
  /// Sees the messages to `router`, and returns false to drop one.
  std::function<bool(const Host& sender, Message&)> alter_message;
  const Host* first_source = nullptr;
  unsigned import_count = 0;
  std::size_t chunk_count = 0;
  std::vector<const Host*> chunk_sources;
};

TEST_F(StateTransferTest, FastLinkCarriesOneCopyFromOneSource) {
  import_prefixes(20'000);
  run_with_lease(5s);
  expect_current_state();
  EXPECT_EQ(chunk_sources, std::vector(chunk_count, first_source));
}

TEST_F(StateTransferTest, SlowLinkCarriesOneCopyAndTheRouterKeepsItsLeader) {
  network.link_rates[&router] = 150'000;
  import_prefixes(80'000);
  for (int count = 0; count < 100; ++count) {
    run_with_lease(100ms);
    ASSERT_TRUE(router.get_status()[0].is_registry_connected);
  }
  expect_one_copy();
}

// That is the rate of CUBIC with segments of 536 bytes, at a round trip of 150 ms and 1% loss.
TEST_F(StateTransferTest, UpdateThatOneConnectionCannotCarryWithinALeaseArrivesInTime) {
  constexpr std::size_t kRate = 43'000;
  network.connection_rates[&router] = kRate;
  import_prefixes(80'000);
  ASSERT_GT(chunk_count * kChunkSize / kRate * 1s, kLeaseDuration);
  run_with_lease(20s);
  expect_one_copy();
}

TEST_F(StateTransferTest, TransferResumesAfterAllConnectionsHaveFailed) {
  start_slow_transfer();
  for (const Host* replica : root.replicas)
    network.cut_links.insert({{replica, &router}, {&router, replica}});
  scheduler.run_for(22s);
  network.cut_links.clear();
  scheduler.run_for(15s);
  expect_one_copy();
  EXPECT_TRUE(router.has_lease());
}

TEST_F(StateTransferTest, TransferResumesAtAnotherServerAfterItsSourceHasCrashed) {
  start_slow_transfer();
  (*std::ranges::find(root.replicas, first_source))->stop_process();
  run_with_lease(15s);
  expect_one_copy();
}

TEST_F(StateTransferTest, RouterThatNeverHasTheNewestRevisionKeepsItsLease) {
  network.link_rates[&router] = 50'000;
  for (int count = 0; count < 12; ++count) {
    import_prefixes(11'000);
    run_with_lease(2500ms);
    ASSERT_LT(router.get_sides()[0].get_state().version, root.get_state().version);
  }
  run_with_lease(15s);
  expect_current_state();
}

TEST_F(StateTransferTest, OtherServersReplaceASourceThatWithholdsChunks) {
  alter_message = [&](const Host& sender, Message& message) {
    return &sender != first_source || !std::holds_alternative<ChunkReply>(message);
  };
  import_prefixes(20'000);
  run_with_lease(3s);
  expect_one_copy();
}

TEST_F(StateTransferTest, OtherServersReplaceASourceOfWrongChunks) {
  alter_message = [&](const Host& sender, Message& message) {
    auto* reply = std::get_if<ChunkReply>(&message);
    if (reply != nullptr && &sender == first_source) reply->content = {1};
    return true;
  };
  import_prefixes(20'000);
  run_with_lease(3s);
  expect_current_state();
}

// The source offers the longest possible update, and answers each request slowly.
TEST_F(StateTransferTest, FalseManifestDoesNotEndTheLease) {
  const Bytes content(kChunkSize);
  const Digest digest = compute_digest(content);
  std::uint32_t next_index = 0;
  network.connection_rates[&router] = 200'000;
  alter_message = [&](const Host& sender, Message& message) {
    if (first_source != nullptr && &sender != first_source) return true;
    if (auto* offer = std::get_if<StateOffer>(&message)) {
      Bytes& digests = offer->manifest->chunk_digests = {};
      for (int count = 0; count < 2'000; ++count)
        digests.insert(digests.end(), digest.begin(), digest.end());
    } else if (auto* reply = std::get_if<ChunkReply>(&message)) {
      *reply = {.update_id = reply->update_id, .index = next_index++, .content = content};
    }
    return true;
  };
  import_prefixes(20'000);
  run_with_lease(20s);
  expect_current_state();
  EXPECT_GT(next_index, 5U);
}

}  // namespace
}  // namespace zanmere::simulation
