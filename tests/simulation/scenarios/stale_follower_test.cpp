// A faulty leader withholds a change from one follower, which still reaches the other follower.

#include "registry/consensus/peer_messages.h"
#include "simulation/scenarios/registry_fixture.h"

namespace zanmere::simulation {
namespace {

class StaleFollowerTest : public RegistryFixture {
 protected:
  StaleFollowerTest() {
    scheduler.run_for(5s);
    leader = &find_replica(/*is_leader=*/true);
    stale_follower = &find_replica(/*is_leader=*/false);
    for (ReplicaHost* host : root.replicas) {
      if (host != leader && host != stale_follower) other_follower = host;
    }
  }

  /// Lets `alter` change each message, or discard it by returning false.
  void filter_messages(const std::function<bool(const Host&, const Host&, Message&)>& alter) {
    federation.network.filter_message = [alter](const Host& sender, const Host& receiver,
                                                const Bytes& bytes) {
      Message message = decode_message(bytes);
      return alter(sender, receiver, message) ? std::vector<Bytes>{encode_message(message)}
                                              : std::vector<Bytes>();
    };
  }

  /// Returns a router of the root that then reaches only the leader and the stale follower.
  const RouterHost& isolate_router() {
    const RouterHost& router =
        *std::ranges::find(federation.routers, &root,
                           [](const RouterHost& host) { return host.get_sides()[0].alliance; });
    std::vector<const Host*> hosts{other_follower};
    for (const RouterHost& other : federation.routers) hosts.push_back(&other);
    for (const Host* host : hosts)
      federation.network.cut_links.insert({{&router, host}, {host, &router}});
    return router;
  }

  /// Makes the other follower's hellos show `version` with another digest, signed by `signers`.
  void forge_hellos(Version version, const std::vector<const Host*>& signers) {
    filter_messages([=, this](const Host& sender, const Host& receiver, Message& message) {
      auto* hello = std::get_if<ReplicaHello>(&message);
      if (hello == nullptr || &sender != other_follower || &receiver != stale_follower) return true;
      StateCertificate& certificate = hello->chain.newest;
      certificate.version = version;
      certificate.digest = {1};
      certificate.signatures.clear();
      for (const Host* signer : signers) add_signature(certificate, signer->key);
      return true;
    });
    scheduler.run_for(3s);
  }

  ReplicaHost* leader = nullptr;
  ReplicaHost* stale_follower = nullptr;
  ReplicaHost* other_follower = nullptr;
};

TEST_F(StaleFollowerTest, SupportsNoLeaseOnAVersionOlderThanACertificate) {
  const RouterHost& router = isolate_router();
  // The leader drops the router as a witness, which is a revision too.
  scheduler.run_for(kLeaseDuration);
  ASSERT_TRUE(router.has_lease());
  const Version old_version = router.get_sides()[0].get_state().version;
  // The followers exchange their certificates every 2 s. A renewal before that is a known limit,
  // which the simulation's invariants would report.
  const Duration hello_time = scheduler.get_time() + 3s;
  filter_messages([&](const Host& sender, const Host& receiver, Message& message) {
    auto* reply = std::get_if<LeaseReply>(&message);
    if (reply != nullptr && &sender == stale_follower && scheduler.get_time() < hello_time)
      reply->applied_version.reset();
    if (&sender != leader) return true;
    if (&receiver == &router) {
      if (reply != nullptr) reply->version = old_version;
      return reply != nullptr;
    }
    if (&receiver != stale_follower) return true;
    if (auto* hello = std::get_if<ReplicaHello>(&message)) hello->chain = {};
    if (auto* envelope = std::get_if<ConsensusMessage>(&message)) {
      consensus::PeerMessage peer_message = consensus::decode_peer_message(envelope->payload);
      if (auto* request = std::get_if<consensus::AppendRequest>(&peer_message.body))
        request->entries.clear();
      envelope->payload = encode_peer_message(peer_message);
    }
    return true;
  });

  EXPECT_TRUE(complete_change(root, AddAdministrator{{"second", scheduler.draw_secret()}}));

  ASSERT_TRUE(stale_follower->get_replica().is_ready());
  ASSERT_EQ(stale_follower->get_replica().get_ledger().state.version, old_version);
  ASSERT_EQ(router.get_sides()[0].get_state().version, old_version);
  EXPECT_FALSE(router.has_lease());
}

TEST_F(StaleFollowerTest, SignsNothingOnceAnOlderCertificateContradictsItsHistory) {
  const Version forked_version = root.get_state().version;
  ASSERT_TRUE(complete_change(root, AddAdministrator{{"second", scheduler.draw_secret()}}));
  const Replica& replica = stale_follower->get_replica();

  forge_hellos(forked_version, {other_follower});
  EXPECT_EQ(replica.get_status().unready_reason, "");
  forge_hellos(forked_version, {other_follower, leader});
  EXPECT_TRUE(replica.get_status().unready_reason.ends_with("`registry recover`"));

  const Version signed_version = replica.get_certifier().get_endorsement().version;
  ASSERT_TRUE(complete_change(root, AddAdministrator{{"third", scheduler.draw_secret()}}));
  EXPECT_EQ(replica.get_certifier().get_endorsement().version, signed_version);
  const RouterHost& router = isolate_router();
  scheduler.run_for(kLeaseDuration);
  EXPECT_FALSE(router.has_lease());
}

}  // namespace
}  // namespace zanmere::simulation
