// Without its registry, a region does less work than with it, so an overload ends by itself.

#include <gtest/gtest.h>

#include "simulation/federation.h"

namespace zanmere::simulation {
namespace {

constexpr unsigned kMemberCount = 30;
/// The CPU times of one message, of one signature or its check, and of one handshake.
constexpr Duration kMessageTime = 50us;
constexpr Duration kSignatureTime = 100us;
constexpr Duration kHandshakeTime = 1ms;

/// An empty `bytes` stands for a new connection.
Duration estimate_cpu_time(const Host& receiver, const Bytes& bytes) {
  if (bytes.empty()) return kHandshakeTime;
  const Message message = decode_message(bytes);
  // A border only relays single requests and their answers.
  const auto* router = dynamic_cast<const RouterHost*>(&receiver);
  int signature_count = std::holds_alternative<SharedAttestationRequest>(message);
  if (router != nullptr && !router->is_border())
    signature_count += std::holds_alternative<AttestationRequest>(message) ||
                       std::holds_alternative<Attestation>(message);
  if (const auto* shared = std::get_if<SharedAttestations>(&message))
    signature_count = static_cast<int>(shared->attestations.size());
  return kMessageTime + signature_count * kSignatureTime;
}

/// All hosts of the federation share one CPU.
class StarvationTest : public testing::Test {
 protected:
  StarvationTest() {
    for (Host* host : network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(5s);
    add_members();
    scheduler.run_for(10s);
    network.charge_cpu_time = [this](const Host& host, const Bytes& bytes) {
      const Duration time = estimate_cpu_time(host, bytes);
      region_message_count += region_hosts.contains(&host);
      total_cpu_time += time;
      const auto busy_count = std::ranges::count_if(network.get_hosts(), &Host::is_busy);
      return Duration(static_cast<Duration::rep>(time.count() * (1 + busy_count) / cpu_speed));
    };
  }

  void add_members() {
    ChangeRequest request{"members"};
    for (unsigned count = 0; count < kMemberCount; ++count) {
      const std::string name = federation.generate_name("member");
      // The federation's invariants take quadratic time, so these routers have no observer.
      const RouterHost& router = federation.routers.emplace_back(
          network, name + ".router", name, region, nullptr, [](const RouterHost& /*router*/) {});
      request.changes.emplace_back(AddParticipant{name, {}, {router.get_descriptor()}});
    }
    region.administrator.send_request(request, [](const Message& /*reply*/) { return true; });
    scheduler.run_for(3s);
    region_hosts.insert(region.replicas.begin(), region.replicas.end());
    for (RouterHost& router : federation.routers) {
      router.set_enabled(true);
      if (std::ranges::count(router.get_sides(), &region, &RouterSide::alliance) == 0) continue;
      region_hosts.insert(&router);
      if (router.is_border()) borders.push_back(&router);
    }
  }

  void set_cpu_speed(double speed) {
    const Duration now = scheduler.get_time();
    for (Host* host : network.get_hosts()) {
      if (host->is_busy())
        host->idle_time =
            now + duration_cast<Duration>((host->idle_time - now) * cpu_speed / speed);
    }
    cpu_speed = speed;
  }

  std::size_t count_region_messages() {
    region_message_count = 0;
    scheduler.run_for(12s);
    return region_message_count;
  }

  [[nodiscard]] std::size_t count_leases(LeaseSource source) const {
    return std::ranges::count_if(federation.routers, [&](const RouterHost& router) {
      return router.has_lease() && !router.is_paused() &&
             std::ranges::count(router.get_status(), source, &AllianceAgentStatus::lease_source) >
                 0;
    });
  }

  EventCounts event_counts;
  Scheduler scheduler{0, false, event_counts};
  Federation federation{scheduler, /*min_border_count=*/3};
  Network& network = federation.network;
  Alliance& region = *std::ranges::find(federation.alliances, true, &Alliance::has_members);
  std::set<const Host*> region_hosts;
  std::vector<Host*> borders;
  /// In CPU seconds per second.
  double cpu_speed = 100;
  std::size_t region_message_count = 0;
  Duration total_cpu_time{};
};

TEST_F(StarvationTest, LeasesFromWitnessesTakeFewerMessagesThanThoseFromTheRegistry) {
  const std::size_t normal_count = count_region_messages();
  for (Host* replica : region.replicas) replica->set_paused(true);
  for (const std::size_t paused_count : {0, 1, 2}) {
    if (paused_count > 0) borders[paused_count - 1]->set_paused(true);
    scheduler.run_for(12s);
    EXPECT_LT(count_region_messages(), normal_count) << "paused_count=" << paused_count;
    EXPECT_EQ(count_leases(LeaseSource::kWitnesses),
              region_hosts.size() - kReplicaCount - paused_count);
  }
}

TEST_F(StarvationTest, LeaderBacksOffItsQueriesForASilentRouter) {
  std::set<Digest> challenges;
  network.filter_message = [&](const Host& sender, const Host& /*receiver*/, const Bytes& bytes) {
    const Message message = decode_message(bytes);
    const auto* query = std::get_if<PositionQuery>(&message);
    if (query != nullptr && std::ranges::count(region.replicas, &sender) > 0)
      challenges.insert(query->challenge);
    return std::vector<Bytes>{bytes};
  };
  borders[0]->set_paused(true);
  scheduler.run_for(12s);
  EXPECT_GT(challenges.size(), 0U);
  EXPECT_LT(challenges.size(), 10U);
}

TEST_F(StarvationTest, ConcurrentChangesReachRoutersInBatches) {
  constexpr unsigned kRequestCount = 100;
  Alliance& root = federation.alliances[0];
  const Participant& child = root.get_state().participants.back();
  const std::string child_name = child.name;
  const Host* border = &federation.get_router(child.routers.back().descriptor.outside);
  std::size_t update_count = 0;
  network.filter_message = [&](const Host& sender, const Host& receiver, const Bytes& bytes) {
    update_count += &receiver == border && std::ranges::count(root.replicas, &sender) > 0 &&
                    std::holds_alternative<StateUpdate>(decode_message(bytes));
    return std::vector<Bytes>{bytes};
  };
  // The paused router keeps each request waiting for the end of its quarantine.
  federation.routers.back().set_paused(true);
  root.administrator.retry_timeout = 60s;
  for (unsigned index = 0; index < kRequestCount; ++index, scheduler.run_for(40ms)) {
    const UpdatePrefixes addition{
        child_name, PrefixAction::kAdd, {parse_prefix(fmt::format("198.18.{}.0/24", index))}};
    root.administrator.send_request(
        ChangeRequest{federation.generate_name("request"), {addition}}, [](const Message& reply) {
          return std::get<ChangeReply>(reply).status == ChangeStatus::kComplete;
        });
  }
  scheduler.run_for(2s);
  EXPECT_GT(update_count, 0U);
  EXPECT_LT(update_count, kRequestCount / 3);
  scheduler.run_for(kLeaseDuration);
  EXPECT_TRUE(root.administrator.is_idle());
}

TEST_F(StarvationTest, FederationIsNormal10SecondsAfterAMinuteOfStarvation) {
  scheduler.run_for(6s);
  const double normal_load = total_cpu_time / 6.0s;
  set_cpu_speed(normal_load / 20);
  scheduler.run_for(60s);
  ASSERT_LT(std::ranges::count_if(federation.routers, &RouterHost::has_lease),
            federation.routers.size() / 2);

  set_cpu_speed(5 * normal_load);
  scheduler.run_for(10s);
  for (int count = 0; count < 10; ++count, scheduler.run_for(1s)) {
    ASSERT_EQ(count_leases(LeaseSource::kRegistry), federation.routers.size());
    ASSERT_EQ(count_leases(LeaseSource::kWitnesses), 0U);
  }
}

}  // namespace
}  // namespace zanmere::simulation
