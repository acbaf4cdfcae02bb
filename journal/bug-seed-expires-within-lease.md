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
[acknowledges through the witnesses](bug-join-waits-for-cut-off-borders.md).

**Cost.** A second router that fails during the change delays the expiry until its own lease has ended.

**Still open.** A new leader does not know its predecessor's grants, and assumes that the failed router has just renewed its
lease. An election during the change therefore delays the expiry by up to a lease. The two remaining replicas' request times
do not bound that lease, because a router combines the old leader's reply with any later one from a follower.

**Tests.** `ProgressTest.OldSeedOutlivesTheLeaseOfARouterThatMissesTheActivation`, and
`test_old_seed_expires_while_a_router_has_its_lease_from_witnesses` in `tests/failures/test_relayed_changes.py`.
`tests/failures/test_seed_expiry_after_election.py` is expected to fail.
