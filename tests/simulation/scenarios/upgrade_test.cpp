#include <gmock/gmock.h>

#include "simulation/invariants.h"
#include "simulation/next_release.h"
#include "simulation/traffic.h"

namespace zanmere::simulation {
namespace {

using testing::HasSubstr;

class UpgradeTest : public testing::Test {
 protected:
  /// Starts every host, all but `present_hosts` with the next release.
  void start_hosts(const std::set<const Host*>& present_hosts) {
    for (Host* host : federation_.network.get_hosts()) {
      install_release(*host, !present_hosts.contains(host));
      host->set_enabled(true);
    }
    scheduler_.run_for(10s);
  }

  ChangeReply submit_change(Alliance& alliance, const Change& change) {
    reply_ = {};
    alliance.administrator.send_request(
        ChangeRequest{federation_.generate_name("request"), {change}},
        [this](const Message& message) {
          reply_ = std::get<ChangeReply>(message);
          return reply_.status != ChangeStatus::kSaved;
        });
    for (Duration time{}; time < 60s && !alliance.administrator.is_idle(); time += 1s)
      scheduler_.run_for(1s);
    return reply_;
  }

  ChangeReply activate_version(Alliance& alliance) {
    return submit_change(alliance, ActivateVersion{kNextVersion});
  }

  /// Later tests must not run as the release of a destroyed host.
  void TearDown() override {
    router_.has_next_release = false;
    select_release(router_);
  }

  ChangeReply reply_;
  EventCounts event_counts_;
  Scheduler scheduler_{0, false, event_counts_};
  Federation federation_{scheduler_, /*min_border_count=*/3};
  RouterHost& router_ = federation_.routers.back();
  Alliance& region_ = *router_.get_sides().front().alliance;
  ReplicaHost& replica_ = *region_.replicas[2];
};

TEST_F(UpgradeTest, RefusalNamesEachNodeAndChildThatIsTooOld) {
  start_hosts({&router_, &replica_});

  const std::string cause = activate_version(region_).detail;
  EXPECT_THAT(cause, HasSubstr("replica 2 at"));
  EXPECT_THAT(cause, HasSubstr("router " + router_.name + " has release 8.0.0"));
  EXPECT_THAT(activate_version(*region_.parent).detail,
              HasSubstr("child alliance " + region_.descriptor.name));
  EXPECT_EQ(region_.get_state().active_version, kNewestVersion);
  EXPECT_EQ(region_.parent->get_state().active_version, kNewestVersion);
}

TEST_F(UpgradeTest, UnknownMessagesCloseNoConnection) {
  start_hosts({&router_, &replica_});
  std::size_t watch_count = 0;
  federation_.network.filter_message = [&](const Host&, const Host&, const Bytes& bytes) {
    const std::optional<Message> message = decode_known_message(bytes);
    watch_count += message && std::holds_alternative<Watch>(*message);
    return std::vector<Bytes>{bytes};
  };
  scheduler_.run_for(10s);
  watch_count = 0;
  scheduler_.run_for(20s);
  EXPECT_EQ(watch_count, 0);
  check_registry_leases(federation_);
}

TEST_F(UpgradeTest, PacketsBehindAnUnknownRecordAreDelivered) {
  start_hosts({&router_});
  Traffic(federation_).check_connectivity();
  EXPECT_GT(event_counts_["datagrams with a new record"], 0);
}

TEST_F(UpgradeTest, PresentParentVerifiesReportsWithANewField) {
  start_hosts({region_.parent->replicas.begin(), region_.parent->replicas.end()});
  ASSERT_EQ(activate_version(region_).status, ChangeStatus::kComplete);

  const Prefix prefix = region_.get_state().find_participant(router_.participant)->prefixes.front();
  const UpdatePrefixes exclusion{
      router_.participant, PrefixAction::kExclude, {make_prefix(prefix.address, 28)}};
  EXPECT_EQ(submit_change(region_, exclusion).status, ChangeStatus::kComplete);
}

TEST_F(UpgradeTest, ReturningNodesTakeNoPartUntilTheyAreUpgraded) {
  start_hosts({});
  replica_.stop_process();
  router_.stop_process();
  ASSERT_EQ(activate_version(region_).status, ChangeStatus::kComplete);
  for (Host* host : std::array<Host*, 2>{&replica_, &router_}) {
    install_release(*host, false);
    host->start_process();
  }
  scheduler_.run_for(10s);

  EXPECT_EQ(submit_change(region_, RotateSeed{}).status, ChangeStatus::kComplete);
  EXPECT_TRUE(replica_.get_replica().get_status().consensus.is_gated);
  EXPECT_FALSE(router_.has_lease());
  EXPECT_THAT(router_.get_status().front().last_error, HasSubstr("upgrade this program"));

  install_release(replica_, true);
  install_release(router_, true);
  scheduler_.run_for(20s);
  check_convergence(federation_);
  Traffic(federation_).check_connectivity();
}

TEST_F(UpgradeTest, ReplicaHaltsAtTheActivationOfAVersionThatItLacks) {
  start_hosts({});
  ReplicaHost& follower =
      replica_.get_replica().get_status().consensus.is_leader ? *region_.replicas[0] : replica_;
  // The leader has an outdated release, as if the follower went back just after the leader's check.
  federation_.network.filter_message = [&](const Host& sender, const Host&, const Bytes& bytes) {
    if (&sender != &follower || follower.has_next_release) return std::vector<Bytes>{bytes};
    Message message = decode_message(bytes);
    if (auto* hello = std::get_if<ReplicaHello>(&message))
      hello->release.supported_version = kNextVersion;
    return std::vector<Bytes>{encode_message(message)};
  };
  install_release(follower, false);
  scheduler_.run_for(5s);
  // A restart causes an election. A leader knows its own release, and refuses the activation.
  const auto is_leader = [&] { return follower.get_replica().get_status().consensus.is_leader; };
  for (int attempt = 0; attempt < 10 && is_leader(); ++attempt) {
    follower.set_paused(true);
    scheduler_.run_for(5s);
    follower.set_paused(false);
    scheduler_.run_for(5s);
  }
  ASSERT_FALSE(is_leader());

  const Revision revision = activate_version(region_).revision;
  ASSERT_NE(revision, 0) << reply_.detail;
  ASSERT_EQ(submit_change(region_, RotateSeed{}).status, ChangeStatus::kComplete);
  EXPECT_THAT(follower.get_replica().get_status().unready_reason,
              HasSubstr("upgrade this program"));
  EXPECT_EQ(follower.get_replica().get_ledger().state.version.revision, revision - 1);

  install_release(follower, true);
  scheduler_.run_for(10s);
  EXPECT_EQ(follower.get_replica().get_ledger().state, region_.get_state());
}

}  // namespace
}  // namespace zanmere::simulation
