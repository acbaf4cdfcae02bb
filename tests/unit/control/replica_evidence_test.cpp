#include "control/replica_evidence.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr PublicKey kLeader{1};
constexpr PublicKey kFollower{2};
constexpr PublicKey kOtherFollower{3};

TEST(ReplicaEvidenceTest, LeaseStartsAtTheOlderOfALeadersAndAnotherReplicasReply) {
  ReplicaEvidence evidence;
  evidence.record_reply(kLeader, BootTime(1s), /*is_read=*/true);
  evidence.record_reply(kLeader, BootTime(2s), /*is_read=*/false);
  EXPECT_FALSE(evidence.get_read_time());
  evidence.record_reply(kFollower, BootTime(3s), /*is_read=*/false);
  evidence.record_reply(kOtherFollower, BootTime(4s), /*is_read=*/false);
  EXPECT_EQ(evidence.get_read_time(), BootTime(1s));
  evidence.record_reply(kLeader, BootTime(9s), /*is_read=*/true);
  EXPECT_EQ(evidence.get_read_time(), BootTime(4s));
}

TEST(ReplicaEvidenceTest, ReplacedReplicaCountsForNothing) {
  ReplicaEvidence evidence;
  evidence.record_reply(kFollower, BootTime(1s), /*is_read=*/false);
  evidence.retain_replicas({{{kLeader}, {kOtherFollower}}});
  evidence.record_reply(kLeader, BootTime(1s), /*is_read=*/true);
  EXPECT_FALSE(evidence.get_read_time());
}

TEST(ReplicaEvidenceTest, RevocationAndItsEndEachNeedTwoReplicas) {
  ReplicaEvidence evidence;
  const Revocation departure{{1, 5}, /*is_participant_removed=*/true, /*has_left=*/true};
  evidence.record_reply(kOtherFollower, BootTime(1s), /*is_read=*/false);
  evidence.record_revocation(kLeader, departure);
  evidence.record_revocation(kLeader, departure);
  EXPECT_FALSE(evidence.get_revocation());

  evidence.record_revocation(kFollower, {{1, 5}, /*is_participant_removed=*/true});
  ASSERT_TRUE(evidence.get_revocation());
  EXPECT_TRUE(evidence.get_revocation()->is_participant_removed);
  EXPECT_FALSE(evidence.get_revocation()->has_left);

  evidence.record_reply(kLeader, BootTime(2s), /*is_read=*/true);
  EXPECT_TRUE(evidence.get_revocation());
  evidence.record_reply(kFollower, BootTime(2s), /*is_read=*/false);
  EXPECT_FALSE(evidence.get_revocation());
}

TEST(ReplicaEvidenceTest, ThirdReplicasOlderRevocationDoesNotCancelADeparture) {
  ReplicaEvidence evidence;
  evidence.record_revocation(kLeader, {{1, 3}});
  for (const PublicKey& replica : {kFollower, kOtherFollower})
    evidence.record_revocation(replica,
                               {{1, 5}, /*is_participant_removed=*/true, /*has_left=*/true});
  ASSERT_TRUE(evidence.get_revocation());
  EXPECT_TRUE(evidence.get_revocation()->has_left);
}

TEST(ReplicaEvidenceTest, OneReplicaCannotRevokeARouterThatWasAddedAgain) {
  ReplicaEvidence evidence;
  evidence.record_revocation(kOtherFollower, {{1, 3}});
  evidence.discard_revocations_before({1, 4});
  evidence.record_revocation(kLeader, {{1, 5}});
  EXPECT_FALSE(evidence.get_revocation());
}

}  // namespace
}  // namespace zanmere
