#include <gtest/gtest.h>

#include "rules/rules.h"
#include "simulation/federation.h"

namespace zanmere::simulation {
namespace {

/// A prefix moves between random members while nodes briefly lose their control connections. Copies
/// of each packet follow the routers' current rules for 2 s, through random borders.
class TransferTest : public testing::TestWithParam<int> {
 protected:
  struct Packet {
    RouterHost* sender;
    Bytes bytes;
    Stamp stamp;
    Duration send_time;
    OwnerIndex first_owner = kNoOwner;
    const RouterHost* receiver = nullptr;
  };

  TransferTest() {
    federation.network.max_delay = 60ms;
    for (RouterHost& router : federation.routers) {
      if (!router.is_border()) members.push_back(&router);
    }
    for (Alliance& alliance : federation.alliances)
      scheduler.draw_element(alliance.replicas)->clock_step = scheduler.draw_duration(-60s, 60s);
    for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(10s);
  }

  static Alliance& get_alliance(const RouterHost& router) {
    return *router.get_sides().front().alliance;
  }

  Rules make_rules(const RouterHost& router) {
    StatesBySide states;
    for (const RouterSide& side : router.get_sides()) states[side.side] = side.states.back();
    std::unique_ptr<AddressTable>& table = tables[&router];
    if (!table || table->get_states() != states) {
      table = std::make_unique<AddressTable>(router.key.public_key, router.is_border(), states,
                                             RuleOptions{}, table.get());
    }
    const Instant now = router.read_clock();
    return {*table, {BootTime::max(), now.get_wall_offset()}, now};
  }

  /// Returns a random router of `participant`. Like a sender, it avoids a border that is unready.
  const RouterHost* select_router(const Participant& participant) {
    std::vector<const RouterHost*> ready_routers;
    for (const Router& router : participant.routers) {
      const RouterHost& host = federation.get_router(router.descriptor.outside);
      if (host.has_lease() &&
          host.get_lease_end_time() - scheduler.get_time() > kLeaseDuration - kBorderRenewalTimeout)
        ready_routers.push_back(&host);
    }
    return ready_routers.empty() ? &federation.get_router(participant.routers[0].descriptor.outside)
                                 : scheduler.draw_element(ready_routers);
  }

  /// Returns the router that delivers a copy of `packet`. Only the sender remembers the original.
  const RouterHost* follow_copy(Packet& packet) {
    const RouterHost* router = packet.sender;
    Verdict verdict = make_rules(*router).classify_retained_packet(
        packet.first_owner, /*was_tagged=*/false, packet.bytes, packet.stamp);
    packet.first_owner = verdict.next_owner;
    while (verdict.action == Action::kTag) {
      const Participant& next = *tables[router]->get_owners()[verdict.next_owner].participant;
      const PublicKey& sender_key = router->key.public_key;
      router = select_router(next);
      const Rules rules = make_rules(*router);
      const AddressTable& table = *tables[router];
      const auto sender = std::ranges::find_if(table.get_owners(), [&](const Owner& owner) {
        return std::ranges::any_of(owner.participant->routers, [&](const Router& candidate) {
          return candidate.descriptor.signing_key == sender_key;
        });
      });
      verdict = rules.classify_tagged_packet(sender - table.get_owners().begin(), packet.bytes,
                                             table.find_labels(packet.bytes), packet.stamp);
    }
    require_that(verdict.action == Action::kDeliver, "{} drops a packet from {}", router->name,
                 packet.sender->name);
    return router;
  }

  void send_packets() {
    RouterHost* sender = scheduler.draw_element(members);
    const Participant* member =
        get_alliance(*sender).get_state().find_participant(sender->participant);
    Bytes bytes{0x45, 0, 0, 20, 0, 0, 0, 0, 64, 253};
    bytes.resize(kIpv4HeaderSize);
    store_address(member->prefixes.begin()->address, &bytes[12]);
    store_address(prefix.address, &bytes[16]);
    packets.push_back({sender, bytes,
                       Stamp::make_stamp(compute_time_slot(sender->read_clock().wall), 0, 0),
                       scheduler.get_time()});
    while (packets.front().send_time < scheduler.get_time() - 2s) packets.pop_front();
    for (Packet& packet : packets) {
      const RouterHost* receiver = follow_copy(packet);
      if (packet.receiver == nullptr) packet.receiver = receiver;
      require_that(receiver == packet.receiver, "{} and {} both deliver a packet from {}",
                   packet.receiver->name, receiver->name, packet.sender->name);
    }
  }

  void complete_change(Alliance& alliance, const Change& change, bool has_traffic) {
    ChangeReply reply{ChangeStatus::kSaved};
    alliance.administrator.send_request(
        ChangeRequest{federation.generate_name("request"), {change}}, [&](const Message& message) {
          reply = std::get<ChangeReply>(message);
          return reply.status != ChangeStatus::kSaved;
        });
    const Duration deadline = scheduler.get_time() + 60s;
    Network& network = federation.network;
    while (reply.status == ChangeStatus::kSaved && scheduler.get_time() < deadline) {
      scheduler.run_for(50ms);
      if (!has_traffic) continue;
      send_packets();
      if (!network.cut_links.empty()) continue;
      const Host* router = &scheduler.draw_element(federation.routers);
      for (const Host* other : network.get_hosts()) network.cut_links.emplace(other, router);
      scheduler.call_after(scheduler.draw_duration(0s, 2s),
                           [&network] { network.cut_links.clear(); });
    }
    require_that(reply.status == ChangeStatus::kComplete, "{}: {}", describe_changes({change}),
                 reply.detail);
  }

  /// Gives the prefix to `participant`, after doing so in each alliance above that lacks it.
  void assign_prefix(Alliance& alliance, const std::string& participant, PrefixAction action) {
    if (alliance.parent != nullptr && !alliance.get_state().delegation->ranges.contains(prefix))
      assign_prefix(*alliance.parent, alliance.descriptor.name, action);
    complete_change(alliance, UpdatePrefixes{participant, action, {prefix}},
                    action == PrefixAction::kTransfer);
  }

  EventCounts event_counts;
  Scheduler scheduler{static_cast<std::uint64_t>(GetParam()), false, event_counts};
  Federation federation{scheduler, /*min_border_count=*/2};
  const Prefix prefix = parse_prefix("198.51.100.0/24");
  std::vector<RouterHost*> members;
  std::map<const RouterHost*, std::unique_ptr<AddressTable>> tables;
  std::deque<Packet> packets;
};

TEST_P(TransferTest, EveryCopyOfAPacketReachesTheSameOwner) {
  std::vector<RouterHost*> owners;
  for (const char* name : {"first", "second"}) {
    Alliance& alliance = get_alliance(*scheduler.draw_element(members));
    owners.push_back(&federation.create_member_router(alliance, name));
    owners.back()->set_enabled(true);
    complete_change(alliance, AddParticipant{name, {}, {owners.back()->get_descriptor()}},
                    /*has_traffic=*/false);
  }
  assign_prefix(get_alliance(*owners[0]), "first", PrefixAction::kAdd);
  scheduler.run_for(10s);
  for (const RouterHost* owner : {owners[1], owners[0]}) {
    assign_prefix(get_alliance(*owner), owner->participant, PrefixAction::kTransfer);
    for (const Packet& packet : packets) EXPECT_EQ(packet.receiver, owner);
  }
}

#ifdef __SANITIZE_ADDRESS__
constexpr int kRandomSeedCount = 2;
#else
constexpr int kRandomSeedCount = 30;
#endif
INSTANTIATE_TEST_SUITE_P(RandomSeeds, TransferTest, testing::Range(0, kRandomSeedCount));

}  // namespace
}  // namespace zanmere::simulation
