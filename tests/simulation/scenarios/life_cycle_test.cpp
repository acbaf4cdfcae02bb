#include <gtest/gtest.h>

#include "ledger/addresses/departures.h"
#include "simulation/command_checker.h"
#include "simulation/traffic.h"

namespace zanmere::simulation {
namespace {

/// A live network follows the manual while random nodes lose their control connections, for too
/// short a time to lose a lease. Routers therefore apply each step in any order.
class LifeCycleTest : public testing::TestWithParam<int> {
 protected:
  LifeCycleTest() {
    federation.network.max_delay = 60ms;
    for (RouterHost& router : federation.routers) {
      if (!router.is_border()) members.push_back(&router);
    }
    gateway = &create_gateway("first");
    gateway->set_passes_until_enrolled(true);
    for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(10s);
  }

  RouterHost& create_gateway(const std::string& member) {
    return federation.create_member_router(get_alliance(*scheduler.draw_element(members)), member);
  }

  static Alliance& get_alliance(const RouterHost& router) {
    return *router.get_sides().front().alliance;
  }

  void isolate_random_host() {
    const Host* host = scheduler.draw_element(federation.network.get_hosts());
    for (const Host* other : federation.network.get_hosts())
      federation.network.cut_links.emplace(other, host);
    scheduler.call_after(scheduler.draw_duration(0s, 2s),
                         [this] { federation.network.cut_links.clear(); });
  }

  void exchange_packets() {
    for (RouterHost* member : members) {
      const Address own = get_alliance(*member)
                              .get_state()
                              .find_participant(member->participant)
                              ->prefixes.begin()
                              ->address;
      require_that(traffic.send_packet(*gateway, prefix.address, own, *member) == member,
                   "a packet to {} is lost", member->name);
      const RouterHost* receiver = traffic.send_packet(*member, own, prefix.address, *gateway);
      require_that(receiver != nullptr && std::ranges::count(members, receiver) == 0,
                   "a packet from {} is lost", member->name);
      require_that(!is_enforced || !traffic.accepts_untagged(*member, prefix.address, own),
                   "{} accepts an untagged packet", member->name);
    }
  }

  /// Exchanges packets until `change` is complete.
  void complete_change(Alliance& alliance, const Change& change) {
    const std::string key = federation.generate_name("request");
    commands.begin_request(key, alliance, change);
    ChangeReply reply{ChangeStatus::kSaved};
    alliance.administrator.send_request(ChangeRequest{key, {change}}, [&](const Message& message) {
      reply = std::get<ChangeReply>(message);
      if (reply.status != ChangeStatus::kSaved) commands.end_request(key, reply.status);
      return reply.status != ChangeStatus::kSaved;
    });
    const Duration deadline = scheduler.get_time() + 60s;
    while (reply.status == ChangeStatus::kSaved && scheduler.get_time() < deadline) {
      if (federation.network.cut_links.empty() && scheduler.draw_boolean(10)) isolate_random_host();
      scheduler.run_for(30ms);
      exchange_packets();
    }
    require_that(reply.status == ChangeStatus::kComplete, "{}: {}", describe_changes({change}),
                 reply.detail);
  }

  /// Makes the change for each alliance above `alliance` that lacks the prefix, from the top down.
  void delegate_prefix(const Alliance& alliance, PrefixAction action) {
    if (alliance.parent == nullptr || alliance.get_state().delegation->ranges.contains(prefix))
      return;
    delegate_prefix(*alliance.parent, action);
    complete_change(*alliance.parent,
                    UpdatePrefixes{alliance.descriptor.name, action, {prefix}, {.is_trial = true}});
  }

  EventCounts event_counts;
  Scheduler scheduler{static_cast<std::uint64_t>(GetParam()), false, event_counts};
  Federation federation{scheduler};
  Traffic traffic{federation};
  CommandChecker commands{federation};
  const Prefix prefix = parse_prefix("198.51.100.0/24");
  std::vector<RouterHost*> members;
  /// The router through which the network routes its traffic.
  RouterHost* gateway;
  bool is_enforced = false;
};

TEST_P(LifeCycleTest, NetworkJoinsMovesAndLeavesWithoutLoss) {
  Alliance& origin = get_alliance(*gateway);
  delegate_prefix(origin, PrefixAction::kAdd);
  complete_change(
      origin,
      AddParticipant{"first", {prefix}, {gateway->get_descriptor()}, {}, {.is_trial = true}});
  gateway->set_passes_until_enrolled(false);
  scheduler.run_for(10s);
  complete_change(origin, SetStage{"first", {prefix}, Stage::kEnforced});
  is_enforced = true;
  EXPECT_TRUE(origin.history.suspended_ranges.empty());

  RouterHost& successor = create_gateway("second");
  Alliance& target = get_alliance(successor);
  successor.set_enabled(true);
  complete_change(target, AddParticipant{"second", {}, {successor.get_descriptor()}});
  delegate_prefix(target, PrefixAction::kTransfer);
  complete_change(target, UpdatePrefixes{"second", PrefixAction::kPrepareTransfer, {prefix}});
  scheduler.run_for(10s);
  gateway = &successor;
  complete_change(target, UpdatePrefixes{"second", PrefixAction::kTransfer, {prefix}});
  EXPECT_TRUE(origin.get_state().find_participant("first")->sendable.empty());
  complete_change(origin, RemoveParticipant{"first"});

  is_enforced = false;
  complete_change(target, StartDeparture{.name = "second"});
  for (const Alliance* child = &target; child->parent != nullptr; child = child->parent)
    complete_change(*child->parent,
                    UpdatePrefixes{child->descriptor.name, PrefixAction::kRemove, {prefix}});
  complete_change(federation.alliances[0], ReleasePrefix{prefix});
  EXPECT_FALSE(origin.get_state().protected_ranges.contains(prefix));
}

#ifdef __SANITIZE_ADDRESS__
constexpr int kRandomSeedCount = 2;
#else
constexpr int kRandomSeedCount = 50;
#endif
INSTANTIATE_TEST_SUITE_P(RandomSeeds, LifeCycleTest, testing::Range(0, kRandomSeedCount));

}  // namespace
}  // namespace zanmere::simulation
