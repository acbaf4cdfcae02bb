# A seed expired while a router with a lease still used it

**Found by.** The developers (models) had recorded it as a cost. An independent tester (a model) of recorded histories
reproduced it.

**Symptom.** One router was down during a seed change, and another was cut off shortly before the activation. The second
lost about 1,300 packets while its lease ran.

**Cause.** The leader deleted the old seed 18 s after the change, whether or not the activation was settled. That limit
dates from when a dead router delayed every settlement.

**Fix.** The old seed is deleted only 1.5 s after the activation is settled. A dead router has no lease by then, so it
still delays the expiry by one lease only.

**Regression.** A router with a lease from witnesses acknowledged nothing to the leader. Each of the two settlements then
took a lease, so the old seed lasted about 32 s, beyond the timeout of `router rotate-key`. Such a router now
[acknowledges through the witnesses](join-waits-for-cut-off-borders.md).

**Cost.** A second router that fails during the change delays the expiry until its own lease has ended.

**After an election.** A new leader assumed that its predecessor had just renewed the failed router's lease, which delayed the
expiry by up to a lease. A lease from the registry needs the replies of two replicas, so the last replies of any two bound it. A
follower now reports its own to a new leader (`LeaseReporter`). A router can combine the old leader's reply with a later one from
that follower, so a report holds only for the revisions before the follower's. For the same reason a restarted follower supports no
lease until it has applied an entry of its current term. A start or a replacement counts as a reply to every router. The report
needs protocol version 4, because a replica of 0.3.0 lacks the rule for restarts. It costs one message per revision for 15 s after
an election.

**Tests.** `ProgressTest.OldSeedOutlivesTheLeaseOfARouterThatMissesTheActivation`,
`test_old_seed_expires_while_a_router_has_its_lease_from_witnesses` in `tests/failures/test_relayed_changes.py`,
`tests/failures/test_seed_expiry_after_election.py` and `AvailabilityTest.RouterWithoutALeaseDelaysNoSettlementAfterAnElection`.
`AvailabilityTest.SettlementWaitsForALeaseFromThePreviousLeaderAndAnyFollower` fails on 4 of 9 seeds if the leader ignores the
report's times, and on 4 if a start does not count.
`AvailabilityTest.RestartedFollowerSupportsNoLeaseUntilItHasCaughtUp` fails on all 9 without the rule for a restarted follower.
